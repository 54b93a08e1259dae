#include "graph/hints/reading/forerunners.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "graph/codec/packet.h"
#include "graph/names/tables.h"
#include "policy/reading.h"

namespace lazuli::graph {
namespace {

// About what a cell takes in a packet.
size_t bytes_of(Value cell) {
  constexpr size_t kFieldBytes = 2;
  return cell.header().pointer_count() * kFieldBytes + least_bytes(cell);
}

}  // namespace

class Forerunners::Runner : public machine::Goals {
 public:
  Runner(Tables& tables, Value first, size_t cell_bytes)
      : cell(first), tables_(tables), cell_bytes_(cell_bytes) {}

  void allow(size_t bytes) {
    bytes_left_ = std::max(bytes_left_, bytes);
    time_left_ =
        std::max(time_left_, policy::kTimePerGoal + policy::kRunnerTimePerByte * static_cast<int64_t>(bytes));
  }

  std::optional<Value> next_goal() override {
    goal_time_ = {};
    while (!is_over() && !cell.is_immediate() && cell.is_evaluated()) {
      const Header header = cell.header().unmarked();
      const Value value = follow(cell.pointer(field_));
      const Header code = value.is_evaluated() ? Header{} : value.header();
      if (field_ + 1 < header.pointers()) {
        ++field_;
        if (code.is_thunk() && is_cheap(tables_.code.of(code))) return value;
        continue;
      }
      if (code.is_thunk()) return value;
      if (value.is_immediate() || value.header().unmarked() != header) break;
      bytes_left_ -= std::min(bytes_left_, cell_bytes_);
      cell = value;
      field_ = 0;
    }
    return std::nullopt;
  }

  bool may_allocate(size_t bytes) override {
    return bytes <= most_heap_bytes() / 4 || std::exchange(is_too_large_, true);
  }

  bool should_sleep(Duration took, size_t made_bytes) override {
    time_left_ -= took;
    is_too_large_ = is_too_large_ || made_bytes > most_heap_bytes();
    if ((goal_time_ += took) > policy::kTimePerGoal) bytes_left_ = 0;
    return is_too_large_ || goal_time_ > policy::kTimePerGoal;
  }

  [[nodiscard]] bool is_over() const { return bytes_left_ == 0 || time_left_ <= 0ns || is_too_large_; }

  // Its run may have ended as it updated a tail.
  [[nodiscard]] bool is_at(Value last) const {
    return !is_too_large_ && !is_leaf(cell) && cell.is_evaluated() &&
           (cell == last || follow(cell.pointers().back()) == last);
  }

  Value cell;  // Weak. The last that it has come to.

 private:
  static bool is_cheap(const CodeTable::Code& code) {
    return code.is_wanted && !code.is_sparked && code.cost < CodeTable::kTrivial;
  }
  [[nodiscard]] size_t most_heap_bytes() const {
    return tables_.heap.limit_bytes() / policy::kLimitPerRunner;
  }

  Tables& tables_;
  const size_t cell_bytes_;
  size_t field_ = 0;
  size_t bytes_left_ = 0;
  Duration time_left_{};
  Duration goal_time_{};
  bool is_too_large_ = false;
};

Forerunners::Forerunners(Tables& tables, Costs& costs) : tables_(tables), costs_(costs) {
  tables_.heap.add_roots(this);
}

Forerunners::~Forerunners() { tables_.heap.remove_roots(this); }

void Forerunners::run_ahead(Value list, size_t read_bytes) {
  const heap::Heap& heap = tables_.heap;
  if (!policy::kForerunners.applies(tables_.options.packet_bytes != 0 ||
                                    read_bytes >= policy::kLeastReadBytes) ||
      is_leaf(list) || list.kind() != Kind::Constructor || list.header().pointers() == 0 ||
      heap.old_bytes() > heap.limit_bytes() / 2)
    return;
  size_t steps = 64;
  size_t cell_bytes = bytes_of(list);
  for (const Value element : list.pointers().first(list.header().pointers() - 1)) {
    if (const Value value = follow(element); value.is_evaluated() && !value.is_immediate())
      cell_bytes += estimate_.bytes_behind(value, steps);
  }
  const size_t bytes =
      std::min(2 * read_bytes, heap.limit_bytes() / policy::kLimitPerRunner / policy::kHeapBytesPerByte);

  // A list that has been made far beyond this stretch has another reader, or its own producer.
  const Header header = list.header().unmarked();
  Value rest = follow(list.pointers().back());
  for (size_t cells = 2 * bytes / cell_bytes; rest.is_evaluated(); --cells) {
    if (cells == 0 || rest.is_immediate() || rest.header().unmarked() != header) return;
    list = std::exchange(rest, follow(rest.pointers().back()));
  }
  for (const std::weak_ptr<Runner>& one : runners_) {
    const std::shared_ptr<Runner> runner = one.lock();
    if (runner != nullptr && runner->is_at(list)) return runner->allow(bytes);
  }
  if (!rest.header().is_thunk()) return;
  const CodeTable::Code& code = tables_.code.of(rest.header());
  if (code.is_sparked || costs_.verdict(code.number).growth == Costs::Growth::Tree) return;

  const auto runner = std::make_shared<Runner>(tables_, list, cell_bytes);
  runner->allow(bytes);
  runners_.push_back(runner);
  spdlog::trace("{} runs {} bytes ahead of a reader", tables_.options.self.address.str(), bytes);
  tables_.host.speculate(rest, runner);
}

void Forerunners::sweep(heap::Collector& collector) {
  std::erase_if(runners_, [&](const std::weak_ptr<Runner>& one) {
    const std::shared_ptr<Runner> runner = one.lock();
    if (runner != nullptr && !collector.survives(runner->cell)) runner->cell = {};
    return runner == nullptr;
  });
}

}  // namespace lazuli::graph
