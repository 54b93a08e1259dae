# Each NAME_fuzz.cc is a libFuzzer program. They exist only in a build with AddressSanitizer.
if(NOT LAZULI_SANITIZE MATCHES address)
  return()
endif()

add_library(fuzz_driver STATIC driver.cc samples.cc)
target_include_directories(fuzz_driver PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_driver PUBLIC simulation lazuli_compiler GTest::gtest)
target_link_options(fuzz_driver INTERFACE -fsanitize=fuzzer)
add_custom_target(fuzzers)

# The test tries every seed and then a fixed series of blind mutations, `runs` inputs in all.
function(lazuli_fuzzer name runs)
  add_executable(${name}_fuzz ${name}_fuzz.cc)
  target_link_libraries(${name}_fuzz PRIVATE fuzz_driver)
  add_dependencies(${name}_fuzz lazuli-compile)
  add_dependencies(fuzzers ${name}_fuzz)
  lazuli_test(fuzz.${name} COMMAND ${name}_fuzz -seed=1 -runs=${runs} -keep_seed=1 -reload=0 -use_cmp=0
                                   -use_memmem=0 -verbosity=0 -detect_leaks=0)
endfunction()
set_source_files_properties(driver.cc PROPERTIES COMPILE_OPTIONS -fsanitize=fuzzer-no-link)

lazuli_fuzzer(parser 20000)
lazuli_fuzzer(checker 400)
lazuli_fuzzer(block 20000)
lazuli_fuzzer(frame 20000)
lazuli_fuzzer(packet 2000)
lazuli_fuzzer(region 2000)
lazuli_fuzzer(node 800)
lazuli_fuzzer(store 2000)
