#include "sched/local/weight.h"

#include <algorithm>
#include <bit>

namespace lazuli::sched {
namespace {

constexpr float kLeastCorrected = 1.0F / 256;
// Nothing below this is divided, so a deep recursion keeps few lists.
constexpr float kLeastDivided = 1e-9F;
constexpr int kMostCorrections = 64;

}  // namespace

float Weight::value() const {
  float value = guess;
  const Correction* next = correction;
  for (int step = 0; next != nullptr && step < kMostCorrections; ++step) {
    value *= next->factor.load(std::memory_order_relaxed);
    next = next->outer.load(std::memory_order_acquire);
  }
  return value;
}

Correction& Corrections::make(const Correction* outer) {
  Correction& made = all_.at(made_++ % all_.size());
  made.factor = 1;
  made.outer = outer;
  return made;
}

// A list that has grown, or has been seen whole, has no part beside its sparks.
void OpenLists::divide_anew(List& list) {
  const auto parts = static_cast<float>(list.sparks);
  const float factor = std::exchange(list.parts, parts) / parts;
  if (list.correction == nullptr) {
    list.each.guess *= factor;
  } else {
    list.correction->factor.store(list.correction->factor * factor, std::memory_order_relaxed);
  }
}

bool OpenLists::add(std::span<const machine::Spark> made, bool has_entered_any, const Weight& whole,
                    Corrections& corrections) {
  if (whole.guess < kLeastDivided) return false;
  bool is_outermost = false;
  for (size_t first = 0, end = 0; first < made.size(); first = end) {
    const uint32_t depth_words = made[first].depth_words;
    while (end < made.size() && made[end].depth_words == depth_words) ++end;
    if (!lists_.empty() && lists_.back().may_grow && lists_.back().depth_words == depth_words) {
      lists_.back().sparks += end - first;
      divide_anew(lists_.back());
      is_outermost = is_outermost || lists_.size() == 1;
      continue;
    }
    if (!lists_.empty()) lists_.back().may_grow = false;
    while (!lists_.empty() && lists_.back().depth_words >= depth_words) lists_.pop_back();
    const Weight outer = innermost(whole);
    if (outer.guess < kLeastDivided) continue;
    const bool is_last = end == made.size();
    const bool has_own_part = !is_last || has_entered_any || end - first == 1;
    const auto parts = static_cast<float>(end - first + (has_own_part ? 1 : 0));
    List list{depth_words, is_last, end - first, parts, {outer.guess / parts, outer.correction}};
    if (is_last && outer.guess >= kLeastCorrected && outer.value() >= kLeastCorrected)
      list.each.correction = list.correction = &corrections.make(outer.correction);
    is_outermost = is_outermost || lists_.empty();
    lists_.push_back(list);
  }
  return is_outermost;
}

void OpenLists::end_last(size_t length) {
  if (lists_.empty() || !std::exchange(lists_.back().may_grow, false)) return;
  if (lists_.back().sparks == length) divide_anew(lists_.back());
}

Weight OpenLists::of_spark(uint32_t depth_words) const {
  const auto list = std::ranges::lower_bound(lists_, depth_words, {}, &List::depth_words);
  return list != lists_.end() && list->depth_words == depth_words ? list->each : Weight();
}

void OpenLists::write(ByteWriter& out) const {
  out.varint(lists_.size());
  for (const List& list : lists_) {
    out.varint(list.depth_words);
    write_weight(out, list.each);
  }
}

void OpenLists::read(ByteReader& in) {
  lists_.assign(in.count(), {});
  for (List& list : lists_) {
    list.depth_words = static_cast<uint32_t>(in.varint());
    list.each = read_weight(in);
  }
}

void write_weight(ByteWriter& out, const Weight& weight) {
  out.varint(std::bit_cast<uint32_t>(weight.value()));
}

Weight read_weight(ByteReader& in) {
  return Weight::checked(std::bit_cast<float>(static_cast<uint32_t>(in.varint())));
}

}  // namespace lazuli::sched
