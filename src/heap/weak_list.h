// Items that each hold a Value weakly, as `value`, and go when it does. A minor collection pays only for the
// young ones. Its owner is a Roots. Not thread-safe.
#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "heap/collector.h"

namespace lazuli::heap {

template <typename Item>
class WeakList {
 public:
  void add(Item item) { young_.push_back(std::move(item)); }
  [[nodiscard]] size_t size() const { return old_.size() + young_.size(); }
  [[nodiscard]] bool empty() const { return size() == 0; }

  // Goes on round the list from where it last stopped, while `may_go_on`, and at most once. It drops the
  // items for which `is_done` holds. That may call add(). Returns whether it went all the way.
  template <typename MayGoOn, typename IsDone>
  bool visit(const MayGoOn& may_go_on, const IsDone& is_done) {
    for (; next_ < old_.size(); ++next_) {
      if (!may_go_on()) return false;
      if (is_done(old_[next_])) continue;
      if (kept_++ != next_) old_[kept_ - 1] = std::move(old_[next_]);
    }
    rewind();
    bool is_whole = true;
    for (Item& item : std::exchange(young_, {})) {
      is_whole = is_whole && may_go_on();
      if (!is_whole || !is_done(item)) young_.push_back(std::move(item));
    }
    return is_whole;
  }

  // The next visit begins at the start.
  void rewind() {
    close_gap();
    next_ = kept_ = 0;
  }

  // Those that this collection may move.
  template <typename Visit>
  void visit_condemned(const Collector& collector, const Visit& visit) {
    for (Item& item : young_) visit(item);
    if (!collector.is_major()) return;
    close_gap();
    for (Item& item : old_) visit(item);
  }

  void sweep(const Collector& collector) {
    std::vector<Item> items = std::exchange(young_, {});
    if (collector.is_major()) {
      rewind();
      for (Item& item : std::exchange(old_, {})) place(collector, item);
    }
    for (Item& item : items) place(collector, item);
  }

 private:
  void close_gap() {
    old_.erase(old_.begin() + static_cast<ptrdiff_t>(kept_), old_.begin() + static_cast<ptrdiff_t>(next_));
    next_ = kept_;
  }
  void place(const Collector& collector, Item& item) {
    if (collector.survives(item.value))
      (collector.is_young(item.value) ? young_ : old_).push_back(std::move(item));
  }

  std::vector<Item> young_;
  std::vector<Item> old_;  // Those from kept_ up to next_ have been dropped or moved.
  size_t kept_ = 0;
  size_t next_ = 0;
};

}  // namespace lazuli::heap
