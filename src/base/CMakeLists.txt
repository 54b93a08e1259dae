find_library(SECCOMP_LIBRARY seccomp REQUIRED)
lazuli_component(base ${SECCOMP_LIBRARY} fmt::fmt spdlog::spdlog OpenSSL::Crypto Threads::Threads absl::flat_hash_map
                 absl::flat_hash_set absl::btree absl::inlined_vector absl::strings)
