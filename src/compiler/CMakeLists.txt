find_package(CLI11 REQUIRED)

# Each module of lib/ becomes a line of library.inc, and the assembler includes its text.
file(GLOB_RECURSE modules CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/lib ${PROJECT_SOURCE_DIR}/lib/*.hs)
set(lines "")
foreach(path ${modules})
  string(REGEX REPLACE "\\.hs$" "" name ${path})
  string(REPLACE "/" "." name ${name})
  string(APPEND lines "module \"${name}\", \"${PROJECT_SOURCE_DIR}/lib/${path}\"\n")
endforeach()
file(GENERATE OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/library.inc CONTENT "${lines}")
list(TRANSFORM modules PREPEND ${PROJECT_SOURCE_DIR}/lib/)
list(APPEND modules ${CMAKE_CURRENT_BINARY_DIR}/library.inc)
set_source_files_properties(library_text.S PROPERTIES OBJECT_DEPENDS "${modules}"
                            INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR})

lazuli_component(compiler lazuli_desugar lazuli_codegen lazuli_wasm)

add_executable(precompile precompile_main.cc)
target_link_libraries(precompile PRIVATE lazuli_compiler)
set_target_properties(precompile PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
set(precompiled ${CMAKE_CURRENT_BINARY_DIR}/precompiled.bin)
add_custom_command(OUTPUT ${precompiled} COMMAND precompile ${CMAKE_CURRENT_SOURCE_DIR}/Common.hs ${precompiled}
                   DEPENDS precompile Common.hs)
configure_file(precompiled.S.in precompiled.S @ONLY)
set_source_files_properties(${CMAKE_CURRENT_BINARY_DIR}/precompiled.S PROPERTIES OBJECT_DEPENDS ${precompiled})

add_executable(lazuli-compile main.cc ${CMAKE_CURRENT_BINARY_DIR}/precompiled.S)
target_link_libraries(lazuli-compile PRIVATE lazuli_compiler lazuli_machine CLI11::CLI11)
# Replicas tell one compiler from another by it.
target_link_options(lazuli-compile PRIVATE LINKER:--build-id=sha1)
if(TARGET compiler_test)
  target_link_libraries(compiler_test PRIVATE lazuli_machine)
  add_dependencies(compiler_test lazuli-compile)
endif()
