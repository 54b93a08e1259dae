// Which blobs a node's files hold, so that its next file need not hold them again. A plain value.
//
// Note [Bases]
// A part names all of its blobs, but its file has only the new ones. The rest are in its *bases*: files that
// the last committed snapshot names too. The node has written those itself, or has restored its heap from
// them. A base is given up once under half of it is of use.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <span>

#include "base/bytes.h"
#include "blob/id.h"

namespace lazuli::blob {

// A file's number is the epoch in which this run wrote it. Those that were restored count from here, in the
// order in which they were read.
inline constexpr uint32_t kFirstRestoredFile = uint32_t{1} << 31;

struct Catalogue {
  struct Place {
    uint32_t file = 0;
    uint32_t bytes = 0;
  };

  void write(ByteWriter& out) const;
  static Catalogue read(ByteReader& in);

  // Keeps only these blobs, and only in the files that are worth it.
  void narrow_to(std::span<const Id> used, uint32_t newest_file);

  Key key = Key::random();
  absl::flat_hash_map<Id, Place> blobs;
  std::map<uint32_t, uint64_t> file_bytes;
};

}  // namespace lazuli::blob
