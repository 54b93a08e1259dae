#include "graph/hints/placement/hands.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "graph/codec/packet.h"
#include "graph/names/tables.h"
#include "heap/collector.h"
#include "policy/inputs.h"

namespace lazuli::graph {
namespace {

bool is_cell(Value value) {
  return value.is_evaluated() && !value.is_immediate() &&
         value.header().unmarked() == Header::make(Kind::Constructor, 1, 2);
}

}  // namespace

// A thunk that holds only numbers is smaller than its list.
bool is_hand(Value input) {
  if (!is_cell(input)) return false;
  for (int cells = 0; cells < policy::kMostBegunCells && is_cell(input); ++cells)
    input = follow_selectors(input.pointer(1));
  return !input.is_evaluated() && input.header().is_thunk() &&
         !std::ranges::all_of(input.pointers(), [](Value variable) { return is_leaf(follow(variable)); });
}

class Hands::Walker : public machine::Goals {
 public:
  Walker(Duration time, size_t most_cells, size_t bytes)
      : time_left_(time), cells_left_(most_cells), most_bytes_(bytes) {}

  std::optional<Value> next_goal() override {
    while (!cells.empty() && !is_spent()) {
      const Value rest = is_cell(cells.back()) ? follow(cells.back().pointer(1)) : Value{};
      if (!rest.is_evaluated()) return rest;
      if (is_cell(rest)) {
        cells.back() = rest;
        --cells_left_;
      } else {
        cells.pop_back();
      }
    }
    return std::nullopt;
  }

  bool may_allocate(size_t bytes) override {
    return bytes <= most_bytes_ || std::exchange(cells_left_, 0) == 0;
  }

  bool should_sleep(Duration took, size_t made_bytes) override {
    if ((time_left_ -= took) < Duration{} || made_bytes > most_bytes_) stop();
    return is_spent();
  }

  void stop() { cells_left_ = 0; }
  [[nodiscard]] bool is_spent() const { return cells_left_ == 0; }

  std::vector<Value> cells;  // Weak. The last that it has come to in each hand. The next hand is last.

 private:
  Duration time_left_;
  size_t cells_left_;
  const size_t most_bytes_;
};

Hands::Hands(Tables& tables) : tables_(tables), inputs_(tables.heap) { tables_.heap.add_roots(this); }

Hands::~Hands() { tables_.heap.remove_roots(this); }

bool Hands::has_hand(Value spark, Value sibling) {
  return std::ranges::any_of(inputs_.of(spark, sibling), is_hand);
}

bool Hands::are_due(Value spark, Value sibling) {
  if (!policy::kHands || tables_.heap.old_bytes() > tables_.heap.limit_bytes() / 2 ||
      !has_hand(spark, sibling))
    return false;
  Deals& deals = deals_[spark.header().low()];
  deals.in_vain = deals.last == nullptr || deals.last->cells.empty() ? 1 : deals.in_vain + 1;
  return std::has_single_bit(deals.in_vain);
}

void Hands::deal(std::span<const Value> sparks, Duration each) {
  constexpr size_t kLimitPerDeal = 64;
  const size_t limit_bytes = tables_.heap.limit_bytes();
  if (each == Duration{}) each = policy::kUntimedSpark;
  const Duration time = std::min(policy::kLeastDealTime + each * std::ssize(sparks) / policy::kWorkPerDeal,
                                 policy::kMostDealTime);
  const size_t cells = sparks.size() * (each / policy::kWorkPerCell);
  Deals& deals = deals_[sparks.front().header().low()];
  if (deals.last != nullptr) deals.last->stop();
  deals.last = std::make_shared<Walker>(time, std::min(cells, limit_bytes / policy::kLimitBytesPerCell),
                                        limit_bytes / kLimitPerDeal);
  deals.overdue_at = tables_.host.now() + policy::kDealPatienceTimes * time;
  for (const Value spark : std::views::reverse(sparks))
    std::ranges::copy_if(inputs_.of(spark, {}), std::back_inserter(deals.last->cells), is_hand);
  spdlog::trace("{} hands are dealt at {:.6f}", deals.last->cells.size(),
                seconds(tables_.host.now().time_since_epoch()));
  if (const std::optional<Value> goal = deals.last->next_goal()) tables_.host.prepare(*goal, deals.last);
}

// The task owns the walker too, until it ends.
bool Hands::are_being_dealt(uint32_t code) const {
  const auto found = deals_.find(code);
  if (found == deals_.end()) return false;
  const Deals& deals = found->second;
  return deals.last.use_count() > 1 && !deals.last->cells.empty() && !deals.last->is_spent() &&
         tables_.host.now() < deals.overdue_at;
}

void Hands::sweep(heap::Collector& collector) {
  for (const auto& [code, deals] : deals_) {
    if (deals.last == nullptr || deals.last->is_spent()) continue;
    for (Value& cell : deals.last->cells) {
      if (!cell.is_immediate() && !collector.survives(cell)) cell = {};
    }
  }
}

}  // namespace lazuli::graph
