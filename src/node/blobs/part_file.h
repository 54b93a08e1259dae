// The file of a part: a series of encrypted pieces, each after its size in eight bytes. Its hash is made from
// their tags. All of these wait for the disk, and throw Error.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/hash.h"

namespace lazuli::node {

// The file is missing or damaged. After any other Error it may be sound all the same.
class LackingFile : public Error {
 public:
  using Error::Error;
};

// How far a file has been read. It is good for every copy.
struct Bookmark {
  int64_t offset = 0;
  uint64_t pieces = 0;
  Hash hash;
};

// A portion ends with the piece that takes it to so many bytes.
inline constexpr int64_t kPortionBytes = 4 << 20;

struct Portion {
  std::vector<std::string> pieces;
  std::optional<Bookmark> next;  // Unless the file has ended.
};

// The copies of one file in one folder. There is at least one.
using Twins = std::vector<std::filesystem::path>;

bool is_file_name(std::string_view name);

// By its tags alone, so it may be damaged or unfinished all the same.
Hash hash_of_file(const std::filesystem::path& path);

// From the first in which it is sound. It is lacking only if it is in all.
Portion read_portion(const Twins& paths, const Hash& key, const Hash& hash, Bookmark at,
                     uint64_t portion_bytes);

inline constexpr uint32_t kTurnsToCheckAll = 8;
inline constexpr uint32_t kNoTurn = 0;  // Only the tags are read.
// It reads every tag, the first few MiB, and of the other pieces those whose turn it is, in each. It gives
// none.
Portion check_portion(const Twins& paths, const Hash& key, const Hash& hash, Bookmark at, uint32_t turn);
// In each turn.
size_t bytes_to_check(size_t file_bytes);

struct SealedPiece {
  std::string body;
  std::string tag;
};

// Encrypts the pieces of one file, in order, for all of its copies.
class FileSealer {
 public:
  explicit FileSealer(const Hash& key) : key_(key) {}

  SealedPiece seal(std::string piece);
  [[nodiscard]] const Hash& hash() const { return hash_; }

 private:
  Hash key_;
  uint64_t pieces_ = 0;
  Hash hash_;
};

// Whoever may write in a vault could put a link in place of a cluster's folder or a job's. These follow none,
// and do not throw.
Descriptor open_job_folder(const std::filesystem::path& folder);
void remove_job_folder(const std::filesystem::path& folder);

class PartFileWriter {
 public:
  // The file's name has the suffix until it is finished.
  PartFileWriter(std::filesystem::path path, const std::string& suffix);

  void append(const SealedPiece& piece);
  void finish();
  void remove();
  [[nodiscard]] uint64_t bytes() const { return written_bytes_; }

 private:
  void require_room() const;
  void write(std::string_view rest);

  std::filesystem::path path_;
  std::string name_;
  Descriptor folder_;
  Descriptor file_;
  off_t written_bytes_ = 0;
  off_t flushed_bytes_ = 0;
};

}  // namespace lazuli::node
