// One part, while it is being written and taken away. For one thread.
//
// It is written into memory in a pause, or else a forked child writes it from the heap as it was at the fork,
// while the evaluators go on. The two share only a ring of bytes, so the child never gets far ahead of
// whoever stores them.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "blob/stream.h"
#include "snapshot/snapshot.pb.h"

namespace lazuli::snapshot {

class Writing {
 public:
  // It may throw Error, which becomes the summary's obstacle.
  using Write = std::function<wire::Summary(const blob::Sink&)>;

  // Both need the evaluators stopped. The first gives null if the part comes to more than `most_bytes`.
  static std::unique_ptr<Writing> at_once(const Write& write, size_t most_bytes = SIZE_MAX);
  static std::unique_ptr<Writing> in_child(const Write& write);

  // One that has not ended is given up.
  virtual ~Writing() = default;

  // So many bytes, or the last of them, or none if it is too soon.
  virtual std::string take(size_t bytes) = 0;
  // Once all have been taken.
  virtual std::optional<wire::Summary> summary() = 0;

  // Of the disk, for a child that reads it.
  std::shared_ptr<void> freeze;
};

}  // namespace lazuli::snapshot
