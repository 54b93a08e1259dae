// Memory for frames while they wait to be stored or loaded. For one thread, but any may use its room. A block
// goes back to the system once nothing in it is held.
//
// The pages are small: a virtual machine can take 2.5 s to get a gigabyte of huge ones.
#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

namespace lazuli::blob {

// Fills room that a Pile has given, without a fault on each page.
void copy_to_pile(std::string_view bytes, char* room);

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
