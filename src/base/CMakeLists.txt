find_library(SECCOMP_LIBRARY seccomp REQUIRED)
find_library(XXHASH_LIBRARY xxhash REQUIRED)
lazuli_component(base ${SECCOMP_LIBRARY} ${XXHASH_LIBRARY} fmt::fmt spdlog::spdlog OpenSSL::Crypto Threads::Threads absl::flat_hash_map
                 absl::flat_hash_set absl::btree absl::inlined_vector absl::strings)
