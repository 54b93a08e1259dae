#pragma once

#include <cstdint>
#include <string>

namespace lazuli::worker {

// Why a node can do no more for a run.
struct Ending {
  enum class Kind : uint8_t {
    kFinished,      // The rest of the output is all there is.
    kProgramError,  // These two happen only at the root.
    kLost,
    kClusterError,
    kOutOfMemory,
  };
  Kind kind = Kind::kFinished;
  std::string message;
  bool was_crawling = false;  // With kOutOfMemory: see Note [Crawling].
};

}  // namespace lazuli::worker
