// Which part of an arena's native stack may be touched. For one thread at a time.
//
// It is opened in steps as a call goes deeper, and whatever is closed holds no memory. So the open part
// bounds what the stack takes, also when the call has come back from its deepest point.
#pragma once

#include <cstddef>

namespace lazuli::kernel {

class Stack {
 public:
  // It ends at `top`, and is all closed.
  explicit Stack(char* top) : top_(top) {}

  [[nodiscard]] size_t open_bytes() const { return open_bytes_; }
  // Whether it is in the closed part, and not in the guard.
  [[nodiscard]] bool can_open(const void* address) const;
  // Down to there. Returns false if the system refuses. Safe in a signal handler.
  [[nodiscard]] bool open(const void* address);
  // Gives back what lies well below there, and says whether there was any.
  bool close_below(const void* address);

 private:
  [[nodiscard]] size_t bytes_down_to(const void* address) const;

  char* top_;
  size_t open_bytes_ = 0;
};

}  // namespace lazuli::kernel
