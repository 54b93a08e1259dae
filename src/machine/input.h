// Names the pieces of a job's input. Plain values.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace lazuli::machine {

struct InputPiece {
  explicit InputPiece(uint64_t number) : file(number >> 32), index(static_cast<uint32_t>(number)) {}

  // The last index gives the size that an attached file is expected to have, as a word.
  [[nodiscard]] bool is_size() const { return index == UINT32_MAX; }
  // The one before gives all of a file, if the node has a copy to map, and otherwise nothing.
  [[nodiscard]] bool is_whole() const { return index == UINT32_MAX - 1; }
  static uint64_t size_of(uint64_t file) { return file << 32 | UINT32_MAX; }
  static std::string_view of_size(const uint64_t& bytes) {
    return {reinterpret_cast<const char*>(&bytes), sizeof bytes};
  }

  uint64_t file;  // 0 is standard input, and then come the attached files.
  uint64_t index;
};

// The spelling under which an attached file is known.
inline std::string attached_name(std::string_view path) {
  return std::filesystem::path(path).lexically_normal();
}

}  // namespace lazuli::machine
