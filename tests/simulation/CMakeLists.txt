add_library(simulation STATIC cluster.cc hint_trial.cc observer.cc program.cc scenario.cc shapes.cc sim_node.cc
                              sim_worker.cc)
target_include_directories(simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(simulation PUBLIC LAZULI_SOURCE_DIR="${PROJECT_SOURCE_DIR}"
                                              LAZULI_COMPILER_CACHE="${CMAKE_CURRENT_BINARY_DIR}/cache")
target_link_libraries(simulation PUBLIC lazuli_cli)

foreach(program simulate predict)
  add_executable(${program} ${program}_main.cc)
  target_link_libraries(${program} PRIVATE simulation)
  add_dependencies(${program} lazuli-compile)
endforeach()
target_link_libraries(simulate PRIVATE absl::symbolize)

add_test(NAME simulation COMMAND simulate --seeds 600)
add_test(NAME simulation_idioms COMMAND simulate --seeds 360 --shapes idioms)
# A major collection comes while the task for a request waits for a claim on its very goal.
add_test(NAME simulation_claimed_goals COMMAND simulate --first 41000310 --seeds 2 --shapes idioms)
# A known bug, which must show: one node finds no home for a thunk that overruns, and finishes it too.
add_test(NAME simulation_overrun_without_a_home COMMAND simulate --first 62079544 --seeds 1)
set_tests_properties(simulation_overrun_without_a_home PROPERTIES PASS_REGULAR_EXPRESSION
                                                                  "'once costly' was logged twice")
add_test(NAME simulation_rollbacks COMMAND simulate --seeds 300 --faults rollbacks)
add_test(NAME simulation_rollbacks_and_faults COMMAND simulate --seeds 300 --faults rollbacks-and-any)
add_test(NAME simulation_rollbacks_of_idioms COMMAND simulate --seeds 120 --faults rollbacks --shapes idioms)
add_test(NAME simulation_rollbacks_of_selectors COMMAND simulate --seeds 500 --faults rollbacks --shapes
                                                        "idioms selectors")
# Parts that lack values come together with the root's.
add_test(NAME simulation_rollbacks_of_chains COMMAND simulate --seeds 400 --faults rollbacks --shapes
                                                     "idioms chains map")
add_test(NAME simulation_regions COMMAND simulate --seeds 460 --shapes regions)
add_test(NAME simulation_lost_spills COMMAND simulate --seeds 900 --faults lost-spills --shapes losses)
add_test(NAME simulation_repeats COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/seeds_repeat.sh $<TARGET_FILE:simulate>)
add_test(NAME simulation_tables COMMAND simulate --seeds 280 --shapes tables)
add_test(NAME simulation_memos COMMAND simulate --seeds 144 --shapes memos)
add_test(NAME simulation_alikes COMMAND simulate --seeds 140 --shapes alikes)
# A memo table's name is spilled while an entry is under way.
add_test(NAME simulation_spilled_table_names COMMAND simulate --first 52000083 --seeds 1 --faults lost-spills --shapes
                                                     alikes)
add_test(NAME simulation_eager COMMAND simulate --first 3000 --seeds 150)
add_test(NAME simulation_eager_alikes COMMAND simulate --first 1000 --seeds 210 --shapes alikes)
add_test(NAME simulation_eager_rollbacks COMMAND simulate --seeds 70 --faults rollbacks-and-any --shapes alikes)
add_test(NAME simulation_eager_idioms COMMAND simulate --seeds 120 --shapes idioms)
add_test(NAME simulation_eager_memos COMMAND simulate --seeds 72 --shapes memos)
set_tests_properties(simulation_eager simulation_eager_alikes simulation_eager_rollbacks simulation_eager_idioms
                     simulation_eager_memos PROPERTIES ENVIRONMENT LAZULI_SWITCHES=+eager,+audit)
add_test(NAME simulation_overflow COMMAND simulate --seeds 70 --faults rollbacks)
set_tests_properties(simulation_overflow PROPERTIES ENVIRONMENT LAZULI_SWITCHES=+overflow)
add_test(NAME simulation_streams COMMAND simulate --seeds 110 --shapes streams)
add_test(NAME simulation_charts COMMAND simulate --seeds 80 --shapes charts)
add_test(NAME simulation_costly_cell COMMAND simulate --seeds 1000 --faults none --shapes "charts hot")
add_test(NAME simulation_minimise COMMAND simulate --seeds 120 --faults rollbacks-and-any --shapes minimise)
add_test(NAME simulation_policies_off COMMAND simulate --first 1000 --seeds 100 --policies off)
add_test(NAME simulation_policies_random COMMAND simulate --first 2000 --seeds 200 --policies random)
add_test(NAME simulation_each_hint COMMAND simulate --first 4000 --seeds 400 --hints each)
add_test(NAME simulation_random_hints COMMAND simulate --first 5000 --seeds 200 --hints random)
add_test(NAME simulation_random_hints_tables COMMAND simulate --seeds 100 --hints random --shapes tables)

foreach(subject rollback scheduling memory spill memo laziness delivery search lone_node worker_death tables)
  add_executable(${subject}_test ${subject}_test.cc)
  target_link_libraries(${subject}_test PRIVATE simulation GTest::gmock GTest::gtest_main)
  add_dependencies(${subject}_test lazuli-compile)
  add_test(NAME ${subject} COMMAND ${subject}_test)
endforeach()

target_sources(memory_test PRIVATE shared_graph_test.cc unequal_nodes_test.cc)
target_sources(rollback_test PRIVATE epochs_test.cc)
target_sources(memo_test PRIVATE numbers_test.cc overruns_test.cc)

# These two take as long as the rest of it.
set(long_rollbacks *OutliveTwoRoots:*ARootThatDrains*)
add_test(NAME rollback_long COMMAND rollback_test --gtest_filter=${long_rollbacks})
set_tests_properties(rollback PROPERTIES ENVIRONMENT GTEST_FILTER=-${long_rollbacks})

add_executable(progress_test closure_test.cc progress_test.cc progress_seeds_test.cc)
target_link_libraries(progress_test PRIVATE simulation GTest::gmock GTest::gtest_main)
add_dependencies(progress_test lazuli-compile)
add_test(NAME progress COMMAND progress_test)
