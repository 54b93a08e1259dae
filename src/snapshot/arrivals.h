// The parts that a node is to restore, from when their first bytes come until they are loaded. On the loop's
// thread.
#pragma once

#include <deque>
#include <exception>
#include <optional>

#include "snapshot/part.h"

namespace lazuli::snapshot {

class Arrivals {
 public:
  explicit Arrivals(const Run& run) : run_(run) {}

  [[nodiscard]] bool empty() const { return parts_.empty(); }
  void add(const wire::Piece& piece);
  // Returns whether that was the second for its part.
  bool split(const wire::Split& split);
  // Once all pieces have come: the files of stored data that load() needs.
  Files files();
  // Gives all their logs, and the recollection of the order's `base_part`. Otherwise it is like PartLoader.
  LoadedPart load(const wire::Begin& order, graph::CrossingsJoiner& joiner, Time now);

 private:
  struct Part {
    blob::Stock stock;
    bool is_split = false;
    bool is_annexed = false;  // Another node is its host.
    std::optional<PartLoader> loader;
  };

  Part& numbered(size_t number);

  const Run& run_;
  std::deque<Part> parts_;
  std::exception_ptr failure_;  // Of a survey.
};

}  // namespace lazuli::snapshot
