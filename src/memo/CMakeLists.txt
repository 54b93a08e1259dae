lazuli_component(memo lazuli_heap absl::flat_hash_map absl::inlined_vector)
