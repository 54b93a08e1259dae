// From a WebAssembly module to a block, which kernel/abi.h describes. Thread-safe.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "code/executable.h"
#include "codegen/cache.h"

namespace lazuli::wasm {

// The bytes depend on neither the number of threads, of which 0 chooses, nor the cache. Throws Error if the
// module is refused.
code::NamedBlock compile(const std::string& name, std::string_view module, size_t threads,
                         const codegen::Cache& cache);

}  // namespace lazuli::wasm
