find_library(UTF8PROC_LIBRARY utf8proc REQUIRED)
lazuli_component(syntax lazuli_base ${UTF8PROC_LIBRARY})
