// The right to have one piece of SideWork under way in this process. Such work lies outside the heap, and has
// a thread or a process, so turns bound both its memory and its number. Thread-safe.
//
// Work that nothing demands must not keep needed work out. So the last turns are for needed work, which
// shares its room only with work that was needed when it began. And a turn whose work can be stopped is taken
// away once others have waited out its patience, while nobody looked for its result or only they were needed.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "base/time.h"

namespace lazuli::machine {

class SideTurn {
 public:
  struct Request {
    size_t bytes = 0;
    size_t room_bytes = 0;  // For large turns together, and again for small ones. A lone one may pass it.
    size_t evaluators = 1;
    bool is_needed = true;  // It is known that the job waits for it.
    Duration patience{};
  };

  static constexpr size_t most_at_once(size_t evaluators) { return evaluators + 3; }

  // Null unless one comes within the limit.
  static std::unique_ptr<SideTurn> take(const Request& request, Duration limit);
  SideTurn(const SideTurn&) = delete;
  SideTurn& operator=(const SideTurn&) = delete;
  ~SideTurn();

  // Any thread may then call `stop`, once, until the object has gone. The work must have ended when it
  // returns.
  void let_stop(std::function<void()> stop);
  // Its task has looked for the result.
  void on_awaited(bool is_needed);

 private:
  struct Table;

  explicit SideTurn(const Request& request) : request_(request), is_needed_(request.is_needed) {}
  static Table& table();

  const Request request_;
  bool is_needed_;
  std::function<void()> stop_;
  Duration unwatched_{};   // How long others have waited since on_awaited().
  Duration in_the_way_{};  // How long needed ones have waited while this was not needed.
};

}  // namespace lazuli::machine
