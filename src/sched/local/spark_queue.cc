#include "sched/local/spark_queue.h"

#include <algorithm>
#include <tuple>

namespace lazuli::sched {

bool SparkQueue::Earlier::operator()(const Group* a, const Group* b) const {
  return a->rank_.steps == b->rank_.steps ? a->number_ < b->number_ : a->rank_.is_before(b->rank_);
}

bool SparkQueue::Shallower::operator()(const Group* a, const Group* b) const {
  return std::tie(a->rank_.depth_words, a->number_) < std::tie(b->rank_.depth_words, b->number_);
}

bool SparkQueue::extends_last(const Rank& rank, uint64_t step, bool is_borrowed) const {
  if (last_ == nullptr || last_->is_borrowed() != is_borrowed) return false;
  const Rank& first = last_->rank_;
  return first.depth_words == rank.depth_words && last_->sparks_.back().step < step &&
         std::equal(first.steps.begin(), first.steps.end() - 1, rank.steps.begin(), rank.steps.end() - 1);
}

void SparkQueue::add(const Rank& rank, std::span<const Spark> siblings, const Origin& origin) {
  if (siblings.empty()) return;
  if (!extends_last(rank, siblings.front().step, origin.is_borrowed)) {
    last_ = &young_.emplace_back();
    last_->position_ = std::prev(young_.end());
    last_->rank_ = rank;
    last_->rank_.steps.back() = siblings.front().step;
    last_->number_ = last_number_ += heap::kMaxEvaluators;
    last_->origin_ = origin;
    by_rank_.insert(last_);
    by_depth_.insert(last_);
  } else if (!last_->is_young_) {
    last_->is_young_ = true;
    young_.splice(young_.end(), old_, last_->position_);
  }
  last_->sparks_.insert(last_->sparks_.end(), siblings.begin(), siblings.end());
  last_->rank_.weight = rank.weight;
  last_->added_ += siblings.size();
  last_->origin_.creator = origin.creator;
  size_ += siblings.size();
}

const SparkQueue::Group* SparkQueue::earliest() {
  while (!by_rank_.empty()) {
    if (tidy(**by_rank_.begin())) return *by_rank_.begin();
  }
  return nullptr;
}

void SparkQueue::take(const Group& group, size_t count, std::vector<Spark>& out) {
  Group& source = *group.position_;
  for (; count > 0 && source.size() > 0; ++source.head_, --size_) {
    const Spark& spark = source.sparks_[source.head_];
    if (!is_waiting(spark.thunk)) continue;
    out.push_back(spark);
    --count;
  }
  reorder(source);
}

void SparkQueue::cut(const Group& group, size_t count, std::vector<Spark>& out) {
  Group& source = *group.position_;
  const auto part = std::span(source.sparks_).subspan(source.head_, std::min(count, source.size()));
  out.insert(out.end(), part.begin(), part.end());
  source.head_ += part.size();
  size_ -= part.size();
  reorder(source);
}

bool SparkQueue::tidy(Group& group) {
  const size_t head = group.head_;
  while (group.size() > 0 && !is_waiting(group.sparks_[group.head_].thunk)) ++group.head_;
  if (group.head_ == head) return true;
  size_ -= group.head_ - head;
  group.entered_ += group.head_ - head;
  reorder(group);
  return false;
}

void SparkQueue::reorder(Group& group) {
  auto node = by_rank_.extract(&group);
  if (group.size() > 0) {
    group.rank_.steps.back() = group.sparks_[group.head_].step;
    by_rank_.insert(std::move(node));
    return;
  }
  by_depth_.erase(&group);
  if (last_ == &group) last_ = nullptr;
  (group.is_young_ ? young_ : old_).erase(group.position_);
}

void SparkQueue::sweep(const heap::Collector& collector) {
  if (collector.is_major()) {
    for (Group& group : old_) group.is_young_ = true;
    young_.splice(young_.end(), old_);
  }
  for (auto next = young_.begin(); next != young_.end();) sweep_group(*next++, collector);
}

void SparkQueue::sweep_group(Group& group, const heap::Collector& collector) {
  std::vector<Spark>& sparks = group.sparks_;
  const size_t start = collector.is_major() ? group.head_ : std::max(group.head_, group.first_young_);
  size_ -= group.size();
  if (collector.is_major()) group.head_ = 0;
  size_t kept = collector.is_major() ? 0 : start;
  group.first_young_ = SIZE_MAX;
  for (size_t i = start; i < sparks.size(); ++i) {
    Spark spark = sparks[i];
    const bool was_entered = spark.thunk.kind() != Kind::Forwarded && !is_waiting(spark.thunk);
    if (was_entered || !collector.survives(spark.thunk)) {
      ++(was_entered ? group.entered_ : wasted_);
    } else if (is_waiting(spark.thunk)) {
      if (collector.is_young(spark.thunk)) group.first_young_ = std::min(group.first_young_, kept);
      sparks[kept++] = spark;
    } else {
      ++group.entered_;
    }
  }
  sparks.resize(kept);
  size_ += group.size();
  if (group.first_young_ == SIZE_MAX) {
    group.first_young_ = kept;
    group.is_young_ = false;
    old_.splice(old_.end(), young_, group.position_);
  }
  if (group.size() == 0 || sparks[group.head_].step != group.rank_.steps.back()) reorder(group);
}

}  // namespace lazuli::sched
