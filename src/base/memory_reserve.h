// Lets a process outlive the system's refusal of memory. Protocol logic cannot be unwound from an arbitrary
// allocation, so once a reserve is kept, no `new` fails, nor any allocation of OpenSSL's. One that is refused
// draws on the reserve, which gives the process time to turn work away. When that is spent it waits for
// memory, and the others take the process for paused.
//
// Thread safety: any thread may allocate. MemoryReserve is the main thread's.
#pragma once

#include <cstddef>
#include <string>

#include "base/error.h"

namespace lazuli {

class MemoryReserve {
 public:
  // For good. It takes addresses, and hardly any pages. A process that waits exits once `should_exit` says
  // so.
  static void keep(size_t bytes, bool (*should_exit)());
  // Call it before they start. A forked child could not undo it.
  static void share_with_threads();
  // For a forked child, whose allocations then fail as usual.
  static void forgo();
  // Takes back what it can. Returns the part that is still spent, from 0 to 1.
  static double refill();
};

class NoMemory : public Error {
 public:
  using Error::Error;
};

// For a size that another process has chosen. A large one leaves the reserve alone, and throws NoMemory.
void make_room_for_message(std::string& buffer, size_t bytes);

}  // namespace lazuli
