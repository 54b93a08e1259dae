// Numbers the objects of a region that is being sealed as a graph, in the order in which they are written.
// Its sealer traces it. Not thread-safe.
#pragma once

#include <optional>
#include <vector>

#include "graph/names/marks.h"
#include "graph/names/object_index.h"
#include "graph/names/scratch.h"
#include "heap/heap.h"

namespace lazuli::graph {

class Vertices {
 public:
  // It is being written, so a pointer to it closes a cycle.
  static constexpr uint32_t kOpen = UINT32_MAX;

  // A pointer that closes a cycle.
  struct Knot {
    uint32_t from = 0;  // These two are places.
    uint32_t to = 0;
    uint32_t field = 0;
  };

  explicit Vertices(const heap::Heap& heap) : heap_(heap) { met_.push() = {}; }

  // Places count objects as they are first met. Gives 0 for one that has not been.
  [[nodiscard]] uint32_t place_of(Value object) const {
    const uint32_t place = places_.find(object);
    return met_[place].object == object ? place : 0;
  }
  [[nodiscard]] uint32_t number_at(uint32_t place) const { return met_[place].number; }
  uint32_t open(Value object, Header header) {
    const auto place = static_cast<uint32_t>(met_.size());
    places_.set(object, place);
    met_.push() = {object};
    if (heap_.is_young(object)) young_.push_back(place);
    words_ += header.words();
    if (!can_mark(object)) return place;
    has_mark(header, Mark::Sent) ? static_cast<void>(++sent_) : add_hint(object, Mark::Sent);
    return place;
  }
  void close(uint32_t place) { met_[place].number = numbered_++; }
  // For an object that is written wherever it occurs.
  void skip() { ++numbered_; }
  // How many have been numbered since.
  uint32_t repeat(uint32_t place) {
    ++repeats_;
    return numbered_ - 1 - number_at(place);
  }

  [[nodiscard]] size_t size() const { return met_.size() - 1; }
  [[nodiscard]] size_t heap_bytes() const { return words_ * sizeof(Value); }
  [[nodiscard]] size_t sent_before() const { return sent_; }
  [[nodiscard]] size_t repeats() const { return repeats_ + knots.size(); }

  void trace(heap::Collector& collector) {
    const auto keep = [&](uint32_t place) {
      Value& object = met_[place].object;
      collector.trace(object);
      places_.set(object, place);
      if (collector.is_young(object)) young_.push_back(place);
    };
    const std::vector<uint32_t> young = std::exchange(young_, {});
    if (!collector.is_major()) return static_cast<void>(std::ranges::for_each(young, keep));
    for (uint32_t place = 1; place < met_.size(); ++place) keep(place);
  }

  std::vector<Knot> knots;

 private:
  struct Met {
    Value object;
    uint32_t number = kOpen;
  };

  const heap::Heap& heap_;
  Scratch<Met> met_;
  ObjectIndex places_;  // What has moved stays in it, so it is checked.
  std::vector<uint32_t> young_;
  uint32_t numbered_ = 0;
  size_t words_ = 0;
  size_t sent_ = 0;
  size_t repeats_ = 0;
};

}  // namespace lazuli::graph
