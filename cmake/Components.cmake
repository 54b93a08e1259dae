find_package(Threads REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(absl REQUIRED)
find_package(Protobuf REQUIRED)
find_package(nlohmann_json REQUIRED)
if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  include(${CMAKE_CURRENT_LIST_DIR}/Tests.cmake)
endif()

# The headers that the build writes, which clang-tidy needs.
add_custom_target(generated_headers)

# Shortens the builds with sanitizers. The plain build does without, so that it notices a missing include.
function(lazuli_precompile target)
  if(LAZULI_SANITIZE)
    target_precompile_headers(${target} PRIVATE $<$<COMPILE_LANGUAGE:CXX>:${PROJECT_SOURCE_DIR}/cmake/precompiled.h> ${ARGN})
  endif()
endfunction()

# lazuli_component(NAME [LIBRARY...]) builds the current folder as the library lazuli_NAME, and
# tests/unit/NAME as the test program NAME_test. Files named *main.cc are left to their own executables.
function(lazuli_component name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.S)
  list(FILTER sources EXCLUDE REGEX "main\\.cc$")
  add_library(lazuli_${name} STATIC ${sources})
  target_include_directories(lazuli_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(lazuli_${name} PUBLIC ${ARGN})
  lazuli_precompile(lazuli_${name})

  file(GLOB protos CONFIGURE_DEPENDS *.proto)
  if(protos)
    file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated)
    target_include_directories(lazuli_${name} SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/generated)
    target_link_libraries(lazuli_${name} PUBLIC protobuf::libprotobuf-lite)
  endif()
  foreach(proto ${protos})
    cmake_path(GET proto STEM stem)
    set(generated ${PROJECT_BINARY_DIR}/generated/${name}/${stem}.pb)
    add_custom_command(
      OUTPUT ${generated}.cc ${generated}.h
      COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=lite:${PROJECT_BINARY_DIR}/generated ${proto}
      DEPENDS ${proto})
    target_sources(lazuli_${name} PRIVATE ${generated}.cc)
    add_custom_target(${name}_${stem}_header DEPENDS ${generated}.h)
    add_dependencies(generated_headers ${name}_${stem}_header)
  endforeach()

  file(GLOB tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cc)
  if(BUILD_TESTING AND tests)
    add_executable(${name}_test ${tests})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_compile_definitions(${name}_test PRIVATE LAZULI_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    target_link_libraries(${name}_test PRIVATE lazuli_${name} GTest::gmock GTest::gtest_main)
    lazuli_precompile(${name}_test <gmock/gmock.h>)
    lazuli_unit_test(${name})
  endif()
endfunction()
