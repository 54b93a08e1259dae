find_library(ZSTD_LIBRARY zstd REQUIRED)
lazuli_component(graph lazuli_machine lazuli_net lazuli_policy absl::flat_hash_map absl::inlined_vector spdlog::spdlog ${ZSTD_LIBRARY})

if(BUILD_TESTING)
  add_test(NAME unit.graph_without_regions COMMAND graph_test --gtest_filter=-*Region*:*Outboxes*:Relay*:Purses*)
  set_tests_properties(unit.graph_without_regions PROPERTIES LABELS unit ENVIRONMENT LAZULI_TEST_WITHOUT_REGIONS=1)
endif()
