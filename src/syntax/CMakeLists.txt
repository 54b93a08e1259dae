find_library(UTF8PROC_LIBRARY utf8proc REQUIRED)
find_library(MCPP_LIBRARY mcpp REQUIRED)
lazuli_component(syntax lazuli_base ${UTF8PROC_LIBRARY} ${MCPP_LIBRARY})
