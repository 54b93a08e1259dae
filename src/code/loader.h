// Checks blocks and maps them at abi::kBlocksAddress. There is one loader in a process.
//
// Thread-safe, also while other threads run generated code, except for clear(). No page is ever writable and
// executable at once, so each call of add() starts on a fresh page.
//
//   unknown --add, if the hash matches--> held --its dependencies are mapped, and there is room--> mapped
//
// A block stays for as long as the process does, which is one run of one job.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "code/abi.h"
#include "code/block.h"
#include "code/executable.h"
#include "code/object.h"

namespace lazuli::code {

struct MappedEntry {
  EntryName name;
  Header header;
  bool is_constant = false;
  bool is_cheap = false;  // A constant that costs less to evaluate than to fetch.
  uint32_t slot = 0;      // A constant's place in abi::Registers::constants.
};

struct CodeLocation {
  Hash block;
  uint32_t offset = 0;
};

using BlockView = std::pair<Hash, std::string_view>;

class Loader {
 public:
  // Throws Error if the processor is older than x86-64-v3, or if the addresses cannot be reserved.
  static Loader& instance();

  Loader(const Loader&) = delete;
  Loader& operator=(const Loader&) = delete;

  // Holds a block, and maps it and whatever waited for it as soon as possible.
  // Throws Error, and keeps nothing, if the hash does not match or the block is malformed.
  void add(const Hash& hash, std::string_view bytes);
  // The same for many, at a fraction of the cost. If it throws, it has kept none.
  void add(std::span<const BlockView> blocks);
  // Adds every block and returns the entry's header. If LAZULI_PERF_MAP is set, also names the functions in
  // /tmp/perf-PID.map. Throws Error.
  Header load(const Executable& executable);

  [[nodiscard]] bool is_held(const Hash& block) const;  // Mapped or not.
  [[nodiscard]] bool is_mapped(const Hash& block) const;
  // Whether any block waits for addresses or slots.
  [[nodiscard]] bool is_full() const;
  // What must still be added, as far as is known, before `block` is mapped: itself, if it is not held.
  [[nodiscard]] std::vector<Hash> missing(const Hash& block) const;
  // Both are empty unless the block is held.
  [[nodiscard]] std::string_view bytes(const Hash& block) const;
  [[nodiscard]] std::span<const Hash> dependencies(const Hash& block) const;

  // Null unless the block is mapped and has that entry.
  [[nodiscard]] const MappedEntry* find(const EntryName& name) const;
  // The address of a block that is mapped, and its first slot.
  [[nodiscard]] std::pair<uint32_t, uint32_t> place_of(const Hash& block) const;
  // Empty unless the block is mapped, and is a kernel.
  [[nodiscard]] std::string_view kernel_name(const Hash& block) const;
  // Where any address of code or constant data lies.
  [[nodiscard]] std::optional<CodeLocation> locate(uint32_t address) const;

  [[nodiscard]] size_t mapped_bytes() const;
  // Forgets every block. No heap or stack that refers to one may be used again.
  void clear();

 private:
  struct Held {
    Hash hash;
    std::string bytes;
    std::vector<Hash> dependencies;
    size_t unmapped_dependencies = 0;
    uint32_t address = 0;  // 0 until it is mapped.
    uint32_t size = 0;
    uint32_t first_slot = 0;
    std::vector<MappedEntry> entries;
    std::string kernel_name;
  };

  Loader();
  void hold(const Hash& hash, std::string_view bytes, std::vector<Hash> dependencies);
  void map_ready();
  // Returns whether there was room.
  bool map(Held& held);
  void relocate(Block& block, const Held& held) const;
  void publish();
  void write_perf_map(const Executable& executable) const;

  mutable std::recursive_mutex mutex_;
  absl::node_hash_map<Hash, Held> blocks_;
  absl::flat_hash_map<Hash, std::vector<Held*>> waiting_for_;
  std::vector<Held*> ready_;  // They lack nothing but room.
  std::map<uint32_t, const Held*> by_address_;
  uint32_t next_page_ = abi::kBlocksAddress;
  uint32_t next_slot_ = 0;
  std::string unpublished_;  // Images that are not there yet, from the next page on.
};

}  // namespace lazuli::code
