// What a node's earlier files hold, so that its next part need not hold it again. A plain value.
//
// Note [Bases]
// A heap is written as frames, each of which goes by the hash of its words. A part names all of its frames,
// but its file has only the new ones. The rest are in its *bases*: files of the same node and run, which the
// last committed snapshot names too. A base is given up once under half of it is of use.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace lazuli::snapshot {

using FrameId = std::array<uint64_t, 2>;

struct Catalogue {
  struct Place {
    uint32_t epoch = 0;  // Of its file.
    uint32_t bytes = 0;
  };

  // These two take it from a forked writer to its parent.
  [[nodiscard]] std::string save() const;
  static Catalogue parse(std::string_view bytes);

  // Keeps only these frames, and only in the files that are worth it.
  void narrow_to(const std::vector<FrameId>& used, uint32_t newest_epoch);

  absl::flat_hash_map<FrameId, Place> frames;
  std::map<uint32_t, uint64_t> file_bytes;  // By epoch.
  std::vector<uint64_t> tracts;             // As in Slabs.
};

}  // namespace lazuli::snapshot
