// The frames of one part, from when they come until they are loaded. They wait on the run's disk if memory is
// short, since a part with spilled data can be larger than its node.
#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <string>

#include "base/disk.h"
#include "base/error.h"
#include "blob/catalogue.h"
#include "blob/frames.h"
#include "blob/pile.h"

namespace lazuli::blob {

class Stock {
 public:
  // It says nothing against the snapshot.
  class DiskFailure : public Error {
   public:
    using Error::Error;
  };

  struct Frame {
    // Any threads may call it, `uses` times in all. Throws Error if it is malformed.
    Words use(Expander& expander);
    void drop();

    std::shared_ptr<char> bytes;  // Null if it has been left out.
    size_t size = 0;
    std::optional<Disk::Extent> extent;  // In their place.
    Id id{};
    uint32_t file = 0;
    std::atomic<size_t> uses = 0;
  };

  // Which frames it keeps of those that come.
  enum class Sieve : uint8_t { kAll, kAllButOpaque, kOpaqueInUse };
  // The last is for files that come a second time.
  void set_sieve(Sieve sieve) { sieve_ = sieve; }

  // The newest file must come last.
  void begin_file();
  // The frames that these bytes complete go to the disk, unless that is null or full.
  void add(std::string_view bytes, Disk* disk);

  // Both throw Error if there is none.
  Frame& last();
  Frame& find(const Id& id);
  void drop_unused();
  // All that it has kept in memory, even if it has been dropped since.
  [[nodiscard]] size_t bytes() const { return bytes_; }
  // Of all that has come, with the numbers of restored files.
  [[nodiscard]] Catalogue catalogue(const Key& key) const;

 private:
  // Null if it is not to be kept.
  Frame* admit(const FrameHead& head);

  Sieve sieve_ = Sieve::kAll;
  size_t bytes_ = 0;
  uint32_t files_ = 0;
  Pile pile_;
  // These three are of the frame that is coming.
  std::string head_;
  size_t come_bytes_ = 0;  // Once its head is whole.
  Frame* coming_ = nullptr;
  std::deque<Frame> frames_;
  absl::flat_hash_map<Id, Frame*> by_id_;
  Frame* last_ = nullptr;
};

}  // namespace lazuli::blob
