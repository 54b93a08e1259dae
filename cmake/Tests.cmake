# lazuli_test(NAME [OPTION...] COMMAND WORD...) adds a test for ctest.
#
#   CORES N            it keeps so many cores busy, and ctest leaves it those. The default is one
#   PARTS N            a GoogleTest program runs as so many tests, NAME.0 and so on, side by side
#   COST N             the tests with the highest start first. Give it to those that take minutes
#   ENVIRONMENT A=B... variables to set
#   LABELS ...         quick       `make check` runs it
#                      real_time   it waits on a real clock. The others run at a low priority, so as not to crowd it
#                      targets     it measures figures for bench/targets.py
function(lazuli_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" "CORES;PARTS;COST" "ENVIRONMENT;LABELS;COMMAND")
  if(test_PARTS)
    math(EXPR last "${test_PARTS} - 1")
    foreach(part RANGE ${last})
      lazuli_test(${name}.${part} CORES ${test_CORES} COST ${test_COST} LABELS ${test_LABELS}
                  ENVIRONMENT ${test_ENVIRONMENT} GTEST_TOTAL_SHARDS=${test_PARTS} GTEST_SHARD_INDEX=${part}
                  COMMAND ${test_COMMAND})
    endforeach()
    return()
  endif()
  if(NOT real_time IN_LIST test_LABELS)
    list(POP_FRONT test_COMMAND program)
    if(TARGET ${program})
      set(program $<TARGET_FILE:${program}>)
    endif()
    list(PREPEND test_COMMAND nice -n 10 ${program})
  endif()
  add_test(NAME ${name} COMMAND ${test_COMMAND})
  set_tests_properties(${name} PROPERTIES LABELS "${test_LABELS}" ENVIRONMENT "${test_ENVIRONMENT}")
  if(test_CORES)
    set_tests_properties(${name} PROPERTIES PROCESSORS ${test_CORES})
  endif()
  if(test_COST)
    set_tests_properties(${name} PROPERTIES COST ${test_COST})
  endif()
endfunction()

# lazuli_pytest(NAME SHARE PERCENT CORES_PER_WORKER N [OPTION...] ARGUMENTS WORD...) runs pytest on that share of the
# machine's cores. The other options are lazuli_test's.
function(lazuli_pytest name)
  cmake_parse_arguments(PARSE_ARGV 1 suite "" "SHARE;CORES_PER_WORKER;COST" "LABELS;ARGUMENTS")
  cmake_host_system_information(RESULT all QUERY NUMBER_OF_LOGICAL_CORES)
  math(EXPR workers "(${all} * ${suite_SHARE} / 100 + ${suite_CORES_PER_WORKER} - 1) / ${suite_CORES_PER_WORKER}")
  if(workers EQUAL 0)
    set(workers 1)
  endif()
  math(EXPR cores "${workers} * ${suite_CORES_PER_WORKER}")
  lazuli_test(${name} CORES ${cores} COST ${suite_COST} LABELS real_time ${suite_LABELS}
              ENVIRONMENT LAZULI=${PROJECT_BINARY_DIR}/bin/lazuli
              COMMAND /usr/bin/python3 -m pytest -q -n ${workers} -p no:cacheprovider --durations=10 ${suite_ARGUMENTS})
endfunction()

# lazuli_unit_test(COMPONENT) runs COMPONENT_test.
function(lazuli_unit_test component)
  if(component STREQUAL "store")
    set(options PARTS 8 COST 60 LABELS unit quick)
  elseif(component MATCHES "^(base|codegen|compiler|heap|machine|net|node|replica|worker)$")
    set(options CORES 2 LABELS unit quick real_time)
  else()
    set(options LABELS unit quick)
  endif()
  lazuli_test(unit.${component} ${options} COMMAND ${component}_test)
endfunction()
