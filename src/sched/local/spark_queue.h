// The sparks that wait with one evaluator, in two orders: earliest first and
// shallowest first (see Note [Ranks]). Siblings, which one task made at one depth, form a group.
//
// Sparks are weak: one whose thunk is garbage, or has been entered, disappears. So the live heap bounds the
// queue. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <list>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/time.h"
#include "heap/heap.h"
#include "sched/local/grains.h"
#include "sched/local/rank.h"
#include "sched/local/tasks.h"

namespace lazuli::sched {

class SparkQueue {
 public:
  struct Spark {
    Value thunk;
    uint64_t step = 0;  // The last of its rank.
    uint32_t code = 0;
  };

  // Where a group's sparks came from.
  struct Origin {
    Time made_at;
    Stamp creator;  // When it made the last of them.
    bool is_borrowed = false;
  };

  class Group {
   public:
    // No other group of this node has had it.
    [[nodiscard]] uint64_t number() const { return number_; }
    [[nodiscard]] size_t evaluator() const { return number_ % heap::kMaxEvaluators; }
    // These four are of the first spark.
    [[nodiscard]] Value thunk() const { return sparks_[head_].thunk; }
    [[nodiscard]] const Rank& rank() const { return rank_; }
    [[nodiscard]] Grains::Key key() const { return {code(), rank_.depth_words}; }
    [[nodiscard]] uint32_t code() const { return sparks_[head_].code; }
    // Another of its sparks, or an immediate. It may have been entered.
    [[nodiscard]] Value sibling() const { return size() > 1 ? sparks_.back().thunk : Value{}; }
    // These two include some that have been entered.
    [[nodiscard]] std::span<const Spark> sparks() const { return std::span(sparks_).subspan(head_); }
    [[nodiscard]] size_t size() const { return sparks_.size() - head_; }
    [[nodiscard]] bool is_borrowed() const { return origin_.is_borrowed; }
    [[nodiscard]] Time made_at() const { return origin_.made_at; }
    [[nodiscard]] const Stamp& stamp() const { return origin_.creator; }
    // How many were entered here without being taken from the queue.
    [[nodiscard]] size_t entered() const { return entered_; }
    // How many have left it in any way.
    [[nodiscard]] size_t gone() const { return added_ - size(); }

   private:
    friend class SparkQueue;

    Rank rank_;
    std::vector<Spark> sparks_;
    size_t head_ = 0;
    size_t first_young_ = 0;
    size_t added_ = 0;
    size_t entered_ = 0;
    uint64_t number_ = 0;
    std::optional<uint64_t> visited_step_;
    Origin origin_;
    bool is_young_ = true;
    std::list<Group>::iterator position_;
  };

  explicit SparkQueue(size_t evaluator) : last_number_(evaluator) {}
  SparkQueue(const SparkQueue&) = delete;
  SparkQueue& operator=(const SparkQueue&) = delete;

  static bool is_waiting(Value thunk) { return !thunk.is_evaluated() && thunk.header().is_thunk(); }

  // Adds siblings, in order. `rank` is that of any of them.
  void add(const Rank& rank, std::span<const Spark> siblings, const Origin& origin);

  // A group's first spark has not been entered. The pointer lasts until the next call or collection.
  const Group* earliest();
  // The first group that `accept` takes, among the first few.
  template <typename Accept>
  const Group* shallowest(const Accept& accept) {
    return search(by_depth_, accept);
  }
  template <typename Accept>
  const Group* earliest(const Accept& accept) {
    return search(by_rank_, accept);
  }
  // Offers the sparks of the shallowest few groups to `visit`, each group's in order, until it returns false.
  // A spark that it takes is not offered again. It may resolve the thunk, but not use the queue.
  template <typename Visit>
  void visit_new(const Visit& visit);
  // Calls `visit` with each group's rank and sparks. Some may have been entered.
  template <typename Visit>
  void for_each(const Visit& visit) const {
    for (const Group* group : by_rank_) visit(group->rank_, std::span(group->sparks_).subspan(group->head_));
  }

  // Unlike the searches, it visits all.
  template <typename Visit>
  void for_each_group(const Visit& visit) {
    for (auto next = by_depth_.begin(); next != by_depth_.end();) tidy(**next++);
    for (const Group* group : by_depth_) visit(*group);
  }

  // Takes the group's first spark and up to `count - 1` more.
  void take(const Group& group, size_t count, std::vector<Spark>& out);
  // The same, but some may have been entered: it does not touch their thunks.
  void cut(const Group& group, size_t count, std::vector<Spark>& out);
  void sweep(const heap::Collector& collector);

  [[nodiscard]] size_t size() const { return size_; }  // Includes some that have been entered.
  // About how much memory it takes. A spark that is alone in its group takes more than its thunk.
  [[nodiscard]] size_t bytes() const {
    constexpr size_t kLinksAndRankBytes = 320;
    return by_rank_.size() * (sizeof(Group) + kLinksAndRankBytes) + size_ * sizeof(Spark);
  }
  // How many sparks have become garbage without being entered.
  [[nodiscard]] uint64_t wasted() const { return wasted_; }

 private:
  struct Earlier {
    bool operator()(const Group* a, const Group* b) const;
  };
  struct Shallower {
    bool operator()(const Group* a, const Group* b) const;
  };

  static constexpr int kMaxGroupsSearched = 64;

  template <typename Order, typename Accept>
  const Group* search(const Order& groups, const Accept& accept);
  [[nodiscard]] bool extends_last(const Rank& rank, uint64_t step, bool is_borrowed) const;
  // Drops the entered sparks at the front. Returns whether there were none, so the group is as it was.
  bool tidy(Group& group);
  // Puts a group whose front has changed in its place, or removes it if it is empty.
  void reorder(Group& group);
  void sweep_group(Group& group, const heap::Collector& collector);

  std::list<Group> young_;  // These may hold young thunks.
  std::list<Group> old_;
  std::set<Group*, Earlier> by_rank_;
  std::set<Group*, Shallower> by_depth_;
  Group* last_ = nullptr;
  size_t size_ = 0;
  uint64_t last_number_;
  uint64_t wasted_ = 0;
};

template <typename Order, typename Accept>
const SparkQueue::Group* SparkQueue::search(const Order& groups, const Accept& accept) {
  auto next = groups.begin();
  for (int searched = 0; next != groups.end() && searched < kMaxGroupsSearched;) {
    Group& group = **next;
    if (!tidy(group)) {
      next = groups.begin();
      searched = 0;
      continue;
    }
    if (accept(static_cast<const Group&>(group))) return &group;
    ++next;
    ++searched;
  }
  return nullptr;
}

template <typename Visit>
void SparkQueue::visit_new(const Visit& visit) {
  shallowest([&](const Group& found) {
    Group& group = *found.position_;
    auto spark =
        std::ranges::upper_bound(group.sparks_.begin() + static_cast<ptrdiff_t>(group.head_),
                                 group.sparks_.end(), group.visited_step_, std::less{}, &Spark::step);
    for (; spark != group.sparks_.end(); ++spark) {
      if (is_waiting(spark->thunk) && !visit(found, spark->thunk)) break;
      group.visited_step_ = spark->step;
    }
    return false;
  });
}

}  // namespace lazuli::sched
