// Memory for frames while they wait to be stored or loaded. For one thread, but any may let go of its room.
//
// All but the first block are in huge pages, since faults on small ones cost more than the rest of the copy.
// A block goes back to the system once nothing in it is held.
#pragma once

#include <cstddef>
#include <memory>

namespace lazuli::blob {

class Pile {
 public:
  // Throws std::bad_alloc.
  std::shared_ptr<char> take(size_t bytes);

 private:
  std::shared_ptr<char> block_;
  char* top_ = nullptr;
  size_t room_bytes_ = 0;
};

}  // namespace lazuli::blob
