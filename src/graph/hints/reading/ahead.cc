#include "graph/hints/reading/ahead.h"

#include <algorithm>
#include <utility>

#include "graph/names/varying.h"
#include "policy/reading.h"

namespace lazuli::graph {

Ahead::Ahead(Tables& tables, Copying& copying, Guesses& guesses, Plan plan, Value root,
             std::vector<Address> extras)
    : tables_(tables),
      copying_(copying),
      guesses_(guesses),
      plan_(plan),
      time_left_(policy::kPacketTime + (plan_.goes_on ? plan_.budget_bytes : 0) * policy::kTimePerByte +
                 std::min(extras.size(), plan_.sure_extras) * CodeTable::kTrivial),
      extras_(std::move(extras)) {
  walk_.start(plan_.order);
  root_ = root;
  tables_.heap.add_roots(this);
}

Ahead::~Ahead() {
  if (task_) park();
  const size_t unearned_bytes = bytes_ - std::min(bytes_, earned_bytes());
  guesses_.note_sent(std::min(charged_bytes_, unearned_bytes * policy::kHeapBytesPerByte));
  tables_.heap.remove_roots(this);
}

bool Ahead::run() {
  using Outcome = machine::Outcome::Kind;
  for (;;) {
    if (tables_.heap.needs_collection()) tables_.heap.collect();
    if (task_) {
      attempt_.since = tables_.host.now();
    } else if (const std::optional<Value> goal = next_goal()) {
      task_ = tables_.machine.spawn(*goal);
    } else {
      return true;
    }
    const Time start = tables_.host.now();
    tables_.machine.safe_point();
    charged_top_ = tables_.heap.top();
    const auto [outcome, awaited] = tables_.machine.run_slice(*task_, this);
    charge_nursery();
    charged_top_ = nullptr;
    tables_.counters.ahead_time += tables_.host.now() - start;
    stop_clock();
    const bool has_yielded = outcome == Outcome::Yielded;
    const bool has_overrun =
        has_yielded && (attempt_.is_too_large || attempt_.spent > attempt_.limit ||
                        ++attempt_.yields > policy::kMaxYields * (attempt_.limit / policy::kThunkTime));
    if (!has_yielded || has_overrun) {
      if (outcome != Outcome::Finished && outcome != Outcome::Failed) park();
      task_.reset();
      // One that waits for data says nothing of its cost, and one that waits for work is not cheap.
      const bool is_blocked = outcome == Outcome::Blocked;
      const bool awaits_work = is_blocked && !is_data(awaited);
      if (is_blocked && !awaits_work) attempt_.spent = {};
      if (attempt_.code != nullptr) {
        if (awaits_work) note_pinned();
        end_attempt(has_overrun || (awaits_work && waits_often()));
      }
    }
    if (tables_.machine.was_interrupted()) return false;
  }
}

std::optional<Value> Ahead::next_goal() {
  if (charged_top_ != nullptr) charge_nursery();
  if (attempt_.code != nullptr) end_attempt(false);
  while (const std::optional<Value> next = take()) {
    const Value value = look(tables_.machine, *next);
    if (!value.is_evaluated() && value.header().is_thunk() && begin_attempt(value)) return value;
    visit(value);
  }
  return std::nullopt;
}

bool Ahead::may_allocate(size_t bytes) {
  charge_nursery();
  attempt_.is_too_large =
      bytes > std::max({guesses_.room_bytes(), earned_bytes(), policy::kSmallObjectBytes});
  if (!attempt_.is_too_large) charge(bytes);
  return !attempt_.is_too_large;
}

// A reader waits for the first root.
bool Ahead::may_show() {
  attempt_.is_too_large = !is_at_root_ || extras_taken_ > 0;
  return !attempt_.is_too_large;
}

void Ahead::charge(size_t bytes) {
  charged_bytes_ += bytes;
  guesses_.charge(bytes);
}

void Ahead::charge_nursery() {
  const uint64_t* top = tables_.heap.top();
  charge((top - std::exchange(charged_top_, top)) * sizeof *top);
}

size_t Ahead::earned_bytes() const {
  return policy::kFewCellsBytes + policy::kBytesPerByteRead * plan_.read_bytes + earned_by_extras_bytes_;
}

// In a half-full heap there is no allowance, and only a fetch's neighbours are free. A scan still goes on by
// what its reader has read, or it would take a round trip for each cell.
bool Ahead::may_guess() {
  const bool is_earned = bytes_ < earned_bytes();
  const size_t limit_bytes = tables_.heap.limit_bytes();
  const size_t free_bytes = limit_bytes - std::min(limit_bytes, tables_.heap.old_bytes());
  if (free_bytes >= limit_bytes / 2) return is_earned || guesses_.room_bytes() > 0;
  if (is_at_root_) return is_earned;
  return bytes_ < policy::kBytesPerByteRead * plan_.read_bytes &&
         charged_bytes_ < std::max(free_bytes / policy::kFreeBytesPerGuess, policy::kSmallObjectBytes);
}

inline std::optional<Value> Ahead::take() {
  if (root_ || ((walk_.empty() || bytes_ >= limit_bytes_) && take_extra())) return std::exchange(root_, {});
  if (walk_.empty() || bytes_ >= limit_bytes_) return std::nullopt;
  Walk::Frame& frame = walk_.top();
  for (; frame.slot().is_immediate() && !frame.is_last(); ++frame.next) ++bytes_;
  const Value value = frame.slot();
  is_in_array_ = frame.end >= kLeastLazyArrayLength;
  nesting_ = frame.note + (frame.is_last() || value.is_evaluated() || is_stream(value) ? 0 : 1);
  walk_.advance();
  return value;
}

// Whichever field holds it, the rest of a stream is its spine.
bool Ahead::is_stream(Value value) const {
  value = follow(value);
  const Header header = value.is_evaluated() ? Header{} : value.header();
  return header.kind() == Kind::Thunk &&
         copying_.costs.verdict(tables_.code.of(header).number).growth == Costs::Growth::Stream;
}

bool Ahead::begin_attempt(Value thunk) {
  if (!policy::kEvaluatingAhead || is_varying(thunk, thunk.header())) return false;
  if ((!is_at_root_ || extras_taken_ > 0) && !may_guess()) return false;
  if (!is_at_root_ && nesting_ > policy::kMaxNesting) time_left_ = 0ns;
  CodeTable::Code& code = tables_.code.of(thunk.header());
  if (is_at_root_ && extras_taken_ == 0) ++code.asked;
  if (!should_try(thunk, code)) return false;
  if (is_at_root_ && extras_taken_ > 0) --code.left;
  if (!plan_.is_result) tables_.code.note_wanted(code);
  attempt_ = {thunk, &code, tables_.machine.sparks().created()};
  attempt_.is_dear = is_scanned_by_root(code);
  dear_attempts_ += attempt_.is_dear ? 1 : 0;
  const bool is_judged = copying_.costs.verdict(code.number).is_judged;
  attempt_.limit = is_judged && !attempt_.is_dear ? policy::kThunkTime : 2 * copying_.costs.cheap();
  has_evaluated_ = true;
  ++code.runs;
  if (code.runs % policy::kTimedOneIn == 0 || code.runs < policy::kTimedOneIn ||
      code.cost >= CodeTable::kTrivial / 2) {
    attempt_.since = tables_.host.now();
  }
  return true;
}

bool Ahead::should_try(Value thunk, CodeTable::Code& code) {
  const Costs::Verdict& verdict = copying_.costs.verdict(code.number);
  const bool is_tree = verdict.growth == Costs::Growth::Tree;
  if (plan_.is_result && (!code.is_wanted || is_tree)) return false;
  const bool may_be_lent = plan_.lends && !is_at_root_ && code.is_lendable();
  if (!verdict.is_judged && (!code.is_sparked || is_in_array_) && code.runs < policy::kJudgingRuns &&
      code.cost < CodeTable::kLong && !may_be_lent) {
    if (!copying_.sampler.insist() && task_) tables_.machine.request_yield();
    return true;
  }
  const bool may_be_copied =
      !plan_.is_result && (!is_at_root_ || plan_.copies_root || plan_.budget_bytes > 0);
  if (may_be_copied && (is_tree || verdict.elapsed >= CodeTable::kTrivial) &&
      copying_.thunks.suits(thunk, code.header, plan_.reader))
    return false;
  // A tree may have no end, so its readers must first show that they want more than one way down.
  if (is_tree && !is_scan_ && !code.is_read_whole() && !(is_at_root_ && extras_taken_ == 0)) return false;
  if (is_scanned_by_root(code)) return code.should_try(copying_.costs.cheap());
  return time_left_ > 0ns && code.should_try(may_be_lent ? CodeTable::kTrivial : CodeTable::kCheap);
}

// The root is lent nothing, so it would pay a round trip for each dear cell of a list. Once it has asked for
// many, it gets those that cost less than a round trip, in proportion to what it has just read.
bool Ahead::is_scanned_by_root(const CodeTable::Code& code) const {
  return code.cost >= CodeTable::kCheap / 2 && code.asked >= policy::kAsksOfScan && code.is_read_whole() &&
         dear_attempts_ < plan_.read_bytes / policy::kBytesReadPerDearAttempt &&
         nesting_ <= policy::kMaxNesting &&
         dear_time_ < policy::kRoundTripsPerPacket * copying_.costs.cheap() && plan_.reader != kSelf &&
         tables_.links.peer(plan_.reader) == tables_.options.root;
}

void Ahead::stop_clock() {
  if (attempt_.since) attempt_.spent += std::max<Duration>(tables_.host.now() - *attempt_.since, 1ns);
  attempt_.since.reset();
}

void Ahead::end_attempt(bool has_overrun) {
  stop_clock();
  CodeTable::Code& code = *std::exchange(attempt_.code, nullptr);

  // A code that has long been cheap is forgiven a few overruns: the process may have been set aside.
  const bool is_forgiven = has_overrun && code.waits < 0;
  if (is_forgiven) code.waits += policy::kWaitsPerOverrun;
  if (!is_forgiven && (attempt_.spent > 0ns || has_overrun)) code.measure(attempt_.spent, has_overrun);
  if (attempt_.is_dear) dear_time_ += attempt_.spent;
  time_left_ -= attempt_.spent > 0ns ? attempt_.spent : code.cost;
  const Value value = look(tables_.machine, std::exchange(attempt_.thunk, {}));
  if (value.is_evaluated())
    code.waits = std::max(std::min<int64_t>(code.waits, 0) - 1, -policy::kMaxWaitCredit);
  visit(value);
}

// A parked thunk can no longer be lent, and what it has yet to do is unknown. Cheap thunks of its code say
// nothing of that, so a packet stops guessing after a few.
void Ahead::note_pinned() {
  if (++pinned_ > policy::kMostPinned) time_left_ = 0ns;
}

// A cheap thunk may chance upon a task that has not had its turn. One that makes sparks is surely work.
bool Ahead::waits_often() {
  CodeTable::Code& code = *attempt_.code;
  return tables_.machine.sparks().created() != attempt_.sparks_before ||
         ++code.waits > policy::kFreeWaitsForWork;
}

bool Ahead::take_extra() {
  const Directory& directory = tables_.directory;
  if (extras_taken_ == 0) root_bytes_ = bytes_;
  // What an extra leaves of its share goes to no other. The last is often the tail of an endless list.
  earned_by_extras_bytes_ -= share_ends_ - std::min(share_ends_, bytes_);
  share_ends_ = 0;
  while (extras_taken_ < extras_.size() && bytes_ < plan_.end_of_extra(extras_taken_)) {
    const Entry entry = directory.find(extras_[extras_taken_++]);
    if (plan_.skips(directory, entry)) continue;
    if (extras_taken_ <= plan_.sure_extras) {
      earned_by_extras_bytes_ += policy::kBytesPerSureExtra;
      share_ends_ = bytes_ + policy::kBytesPerSureExtra;
    }
    is_at_root_ = true;
    limit_bytes_ = plan_.goes_on ? plan_.total_bytes : bytes_ + plan_.extra_bytes(root_bytes_);
    walk_.start(plan_.order);
    root_ = directory.value(entry);
    return true;
  }
  return false;
}

bool Ahead::is_known(Value value) const {
  const Entry entry = tables_.directory.find(value);
  return entry != kNoEntry && !plan_.resends && tables_.directory.is_reader(entry, plan_.reader);
}

inline void Ahead::visit(Value value) {
  const bool is_root = std::exchange(is_at_root_, false);
  if (!value.is_evaluated() || value.is_immediate() || copying_.trees.has_recipe(value)) {
    ++bytes_;
    return;
  }
  const size_t count = value.header().pointer_count();
  // A cell in a chain has no byte of its own, and a packet must not end at a thunk for want of a byte.
  const bool is_cell = count == 2 && is_leaf(follow(value.pointer(0)));
  bytes_ += least_bytes(value) + (is_cell ? 0 : 1);
  if (count == 0 || copying_.arrays.is_ready(value)) return;
  if (is_root && extras_taken_ == 0) is_scan_ = plan_.goes_on;
  const bool is_markable = can_mark(value);
  if (!is_root && ((is_markable && has_mark(value.header(), Mark::Surveyed)) || is_known(value))) return;
  const size_t first = plan_.order == Order::Spine ? count - 1 : 0;
  if (is_markable && first == 0) set_mark(value, Mark::Surveyed);
  bytes_ += first;
  // The sampler must get to see an array's thunks, however many values come before them.
  if (is_root && copying_.arrays.is_unjudged(value))
    limit_bytes_ += std::ranges::find_if(value.pointers(),
                                         [](Value element) { return !follow(element).is_evaluated(); }) -
                    value.pointers().begin();
  walk_.push(value, first, count, is_root ? 0 : nesting_);
}

// Whether it waits only for a fetch, perhaps through other tasks.
bool Ahead::is_data(Value awaited) const {
  constexpr int kMaxWaits = 256;
  for (int waits = 0; waits < kMaxWaits; ++waits) {
    awaited = tables_.machine.inspect(awaited);
    if (awaited.is_evaluated() || !awaited.header().is_blackhole()) break;
    const machine::Task& task = tables_.machine.task(awaited.header().task());
    if (task.state != machine::Task::State::Blocked) return false;
    awaited = task.value;
  }
  const Placeholder* record = tables_.placeholders.of(awaited);
  // A parked task whose own wait is over has work left, and no fetch will do that.
  return record == nullptr ? !awaited.is_evaluated() && awaited.kind() == Kind::Remote : !record->is_lent();
}

void Ahead::park() {
  tables_.machine.set_weak(*task_, true);
  tables_.host.park(*task_);
}

void Ahead::trace(heap::Collector& collector) {
  collector.trace(attempt_.thunk);
  if (root_) collector.trace(*root_);
  for (Walk::Frame& frame : walk_.frames()) collector.trace(frame.object);
}

}  // namespace lazuli::graph
