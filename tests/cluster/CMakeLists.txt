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
