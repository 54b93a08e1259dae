find_library(ZSTD_LIBRARY zstd REQUIRED)
find_library(XXHASH_LIBRARY xxhash REQUIRED)
lazuli_component(graph lazuli_machine lazuli_net lazuli_policy absl::flat_hash_map absl::inlined_vector spdlog::spdlog ${XXHASH_LIBRARY} ${ZSTD_LIBRARY})
