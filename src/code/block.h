// A block: the machine code and constant data of one recursive group. Its name is the SHA-256 of its bytes.
// Everything here is thread-safe.
//
// Note [Format of blocks]
// The bytes hold no names of functions, and depend neither on the compiler's threads nor on its cache.
// Numbers are unsigned LEB128, and a list is a count and then its items. A block is `LZBK`, the version, and
// then the fields of Block in order:
//
// - A dependency is a hash of 32 bytes. The image and the kernel's name each follow their length.
// - An entry is a header of 8 bytes, and flags: 1 for a constant, 2 if it is cheap.
// - A relocation is its offset, type and target.
// - A call site is its distance from the one before; twice the frame's words, plus 1 if it only updates; the
//   list of its roots; and which of those is the thunk, counting from 1, or 0.
//
// The jobs on one node may have 1.5 GiB of code and 4 million constants together.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "code/object.h"

namespace lazuli::code {

// Covers this format, object.h, abi.h, kernel/abi.h and the numbers of the primitives.
inline constexpr uint32_t kBlockVersion = 11;
inline constexpr size_t kMaxBlockBytes = size_t{64} << 20;
inline constexpr uint32_t kImageAlignment = 32;
inline constexpr char kTrapInstruction = '\xcc';  // For padding.

// Code that an object's header may point to.
struct Entry {
  Header header;             // In a Block, its low half is an offset in the image. Once mapped, an address.
  bool is_constant = false;  // The thunk of a top-level constant.
  bool is_cheap = false;     // A constant that costs less to evaluate than to fetch.

  bool operator==(const Entry&) const = default;
};

// The loader adds to what the image holds at `offset`.
struct Relocation {
  enum class Type : uint8_t {
    Address32,   // The address of the target's image.
    Address64,   // The same.
    Relative32,  // The target's image less this one.
    Stub32,      // abi::kStubsAddress less this image. The target is 0.
    Slot32,      // Eight times the slot of the target's first constant. The others follow it.
  };
  uint32_t offset = 0;
  Type type = Type::Address32;
  uint32_t target = 0;  // 0 is this block, and i + 1 is dependencies[i].

  bool operator==(const Relocation&) const = default;
};

// An abi::Frame, for the call that returns to `return_offset`.
struct CallSite {
  uint32_t return_offset = 0;
  uint32_t frame_words = 0;
  bool only_updates = false;
  std::vector<uint16_t> roots;  // Ascending.
  std::optional<uint16_t> thunk;

  bool operator==(const CallSite&) const = default;
};

struct Block {
  std::vector<Hash> dependencies;
  std::string image;  // Code, then constant data.
  std::vector<Entry> entries;
  std::vector<Relocation> relocations;
  std::vector<CallSite> call_sites;  // Ascending, and at least four bytes apart.
  std::string kernel_name;           // Empty unless it is a kernel, whose image kernel/abi.h describes.

  [[nodiscard]] std::string serialise() const;
  // Throws Error if the bytes are malformed or of another version, or if an offset is out of bounds.
  static Block parse(std::string_view bytes);

  bool operator==(const Block&) const = default;
};

// The blocks that a block uses. Reads only the start of it. Throws Error.
std::vector<Hash> dependencies_of(std::string_view block_bytes);

// Names an entry in every process.
struct EntryName {
  Hash block;
  uint32_t index = 0;

  auto operator<=>(const EntryName&) const = default;

  template <typename H>
  friend H AbslHashValue(H state, const EntryName& name) {
    return H::combine(std::move(state), name.block, name.index);
  }
};

}  // namespace lazuli::code
