find_library(XXHASH_LIBRARY xxhash REQUIRED)
lazuli_component(memo lazuli_heap absl::flat_hash_map absl::inlined_vector ${XXHASH_LIBRARY})
