# Only lazuli-compile links this, so no other process reads a user's WebAssembly.
find_package(wabt REQUIRED CONFIG)
find_package(LLVM 19.1 REQUIRED CONFIG HINTS /usr/lib/llvm-19/lib/cmake/llvm)
lazuli_component(wasm lazuli_codegen lazuli_kernel wabt::wabt)
target_include_directories(lazuli_wasm SYSTEM PRIVATE ${LLVM_INCLUDE_DIRS})
