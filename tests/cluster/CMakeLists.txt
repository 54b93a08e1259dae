# Each worker runs clusters of several processes, so there are fewer workers than cores.
cmake_host_system_information(RESULT cores QUERY NUMBER_OF_LOGICAL_CORES)
math(EXPR workers "(${cores} + 3) / 4")
add_test(NAME cluster COMMAND /usr/bin/python3 -m pytest -q -n ${workers} -p no:cacheprovider
                              --ignore ${CMAKE_CURRENT_SOURCE_DIR}/open ${CMAKE_CURRENT_SOURCE_DIR})
# The tests of open bugs mostly wait. They run apart, since some of them crowd the machine.
math(EXPR workers "(${cores} + 1) / 2")
add_test(NAME open_bugs COMMAND /usr/bin/python3 -m pytest -q -n ${workers} -p no:cacheprovider
                                ${CMAKE_CURRENT_SOURCE_DIR}/open)
set_tests_properties(cluster open_bugs PROPERTIES ENVIRONMENT "LAZULI=${PROJECT_BINARY_DIR}/bin/lazuli" RUN_SERIAL ON)

set(append _ZN6lazuli6worker6JobLog6appendESt17basic_string_viewIcSt11char_traitsIcEE)
set(run_worker _ZN6lazuli6worker10run_workerERNS0_12SharedMemoryERKNS_10DescriptorES3_)
add_executable(lazuli-unsafe ${PROJECT_SOURCE_DIR}/src/cli/main.cc unsafe_trace.cc)
target_compile_definitions(lazuli-unsafe PRIVATE LAZULI_VERSION="${PROJECT_VERSION}" APPEND="${append}"
                                                 RUN_WORKER="${run_worker}")
target_link_libraries(lazuli-unsafe PRIVATE lazuli_cli)
target_link_options(lazuli-unsafe PRIVATE LINKER:--wrap=${append},--wrap=${run_worker})
add_dependencies(lazuli-unsafe lazuli)
