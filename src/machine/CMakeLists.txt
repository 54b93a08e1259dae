find_library(GMP_LIBRARY gmp REQUIRED)
find_library(UTF8PROC_LIBRARY utf8proc REQUIRED)
lazuli_component(machine lazuli_table lazuli_memo lazuli_kernel lazuli_code ${GMP_LIBRARY} ${UTF8PROC_LIBRARY})
