// A WebAssembly module that is valid, and needs only what a kernel is offered. Once it is made, any number of
// threads may read it. Make it and destroy it on a deep stack.
#pragma once

#include <wabt/ir.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace lazuli::wasm {

class Module {
 public:
  // A place in the table. Signatures count from 1, so an empty place matches none.
  struct Slot {
    uint32_t signature = 0;
    uint32_t function = 0;
  };
  struct Data {
    uint32_t address = 0;
    std::string_view bytes;
  };
  // C keeps a stack in the memory. Unless it is linked first, it grows towards the program's data.
  struct OwnStack {
    uint32_t global = 0;
    uint32_t floor = 0;
  };

  // Throws Error, whose text follows the kernel's name. It leaves the instructions to the translator.
  explicit Module(std::string_view bytes);

  [[nodiscard]] const wabt::Module& tree() const { return tree_; }
  // For each imported function, its index in kernel::kImports.
  [[nodiscard]] const std::vector<uint32_t>& imports() const { return imports_; }
  // The functions that a call runs, in order. They take and give nothing.
  [[nodiscard]] const std::vector<uint32_t>& starts() const { return starts_; }
  [[nodiscard]] const std::vector<uint64_t>& first_globals() const { return first_globals_; }  // Their bits.
  [[nodiscard]] const std::vector<Slot>& table() const { return table_; }
  [[nodiscard]] const std::vector<Data>& data() const { return data_; }
  [[nodiscard]] const wabt::Limits& pages() const { return pages_; }
  [[nodiscard]] const std::optional<OwnStack>& own_stack() const { return own_stack_; }
  // Equal types have one number.
  [[nodiscard]] uint32_t signature(const wabt::FuncSignature& type) const;

 private:
  void read_types();
  void read_imports();
  void read_starts();
  void read_globals();
  void read_table();
  void read_memory();

  wabt::Module tree_;
  std::map<std::string, uint32_t> signatures_;
  std::vector<uint32_t> imports_;
  std::vector<uint32_t> starts_;
  std::vector<uint64_t> first_globals_;
  std::vector<Slot> table_;
  std::vector<Data> data_;
  wabt::Limits pages_{0, 0};
  std::optional<OwnStack> own_stack_;
};

// Throws Error.
[[noreturn]] void refuse_need(std::string_view what);
uint64_t bits_of(const wabt::Const& constant);

}  // namespace lazuli::wasm
