lazuli_component(code lazuli_base)
set_source_files_properties(compile.cc PROPERTIES COMPILE_DEFINITIONS LAZULI_VERSION="${PROJECT_VERSION}")
