find_library(ZSTD_LIBRARY zstd REQUIRED)
lazuli_component(graph lazuli_machine lazuli_net lazuli_policy absl::flat_hash_map absl::inlined_vector spdlog::spdlog ${ZSTD_LIBRARY})

if(BUILD_TESTING)
  lazuli_test(unit.graph_without_regions LABELS unit quick ENVIRONMENT LAZULI_TEST_WITHOUT_REGIONS=1
              COMMAND graph_test --gtest_filter=-*Region*:*Outboxes*:Relay*:Purses*)
endif()
