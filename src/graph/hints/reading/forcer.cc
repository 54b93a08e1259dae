#include "graph/hints/reading/forcer.h"

#include <algorithm>
#include <deque>
#include <iterator>
#include <utility>

#include "graph/codec/packet.h"
#include "graph/codec/regions/scout.h"
#include "graph/names/marks.h"
#include "graph/names/placeholders.h"
#include "graph/names/varying.h"
#include "machine/registers.h"
#include "machine/stored_data.h"

namespace lazuli::graph {
namespace {

constexpr int64_t kStepsPerRun = 8192;
constexpr uint64_t kMostClosures = 3;

Value field_of(Value object, size_t index) {
  const Value value = load_field(object, index);
  return value.is_evaluated() ? value : Tripwire::past(follow_selectors(value));
}

std::optional<Snapshot> thunk_at(Value array, size_t index) {
  const Value element = follow(load_field(array, index));
  return element.is_evaluated() ? std::nullopt : Snapshot::of(element, element.header());
}

}  // namespace

bool is_lazy_table(Value object) {
  constexpr size_t kSamples = 16;
  const Header header = object.header();
  if (header.kind() != Kind::Array || header.low() < kLeastLazyArrayLength) return false;
  const auto is_alike = [](Value a, Value b) { return follow(a) == follow(b) || is_leaf(follow(a)); };
  for (size_t index = header.low() / kSamples / 2; index + 1 < header.low();
       index += header.low() / kSamples) {
    const std::optional<Snapshot> first = thunk_at(object, index);
    const std::optional<Snapshot> second = thunk_at(object, index + 1);
    // One thunk that fills the unused room makes no table.
    if (first && second && load_field(object, index) != load_field(object, index + 1) &&
        std::ranges::equal(first->pointers(), second->pointers(), is_alike))
      return true;
  }
  return false;
}

bool is_unwalked(Value object) {
  const Header header = object.header();
  if (header.kind() == Kind::Bytes || header.pointer_count() == 0 || is_far(header)) return false;
  if (!header.has_marks()) return true;
  return can_mark(object) && !has_mark(header, Mark::Forced) &&
         (!has_mark(header, Mark::Piece) || has_mark(header, Mark::Loose));
}

bool may_be_forced(Value object, Header header, const Tables& tables) {
  return header.is_thunk() && !tables.code.of(header).is_sparked && !is_varying(object, header) &&
         !tables.machine.stored_data().recipe_of(object);
}

Variables variables_of(Value thunk, Header header) {
  Variables variables;
  if (const std::optional<Snapshot> snapshot = Snapshot::of(thunk, header))
    std::ranges::transform(snapshot->pointers(), std::back_inserter(variables), follow);
  return variables;
}

void remove_variables(Variables& variables, const Variables& others) {
  const auto is_other = [&](Value variable) { return std::ranges::count(others, variable) > 0; };
  variables.erase(std::ranges::remove_if(variables, is_other).begin(), variables.end());
}

int64_t count_held(const Variables& variables, int64_t most_objects, std::vector<Value>& scratch,
                   bool marks) {
  scratch.assign(variables.begin(), variables.end());
  int64_t objects = 0;
  while (!scratch.empty() && objects < most_objects) {
    const Value object = follow(scratch.back());
    scratch.pop_back();
    if (object.is_immediate()) continue;
    ++objects;
    const Header header = object.header();
    if (object.is_evaluated()) {
      if (header.kind() != Kind::Constructor || !is_unwalked(object) || has_mark(header, Mark::Held))
        continue;
      if (marks) add_hint(object, Mark::Held);
    }
    if (const std::optional<Snapshot> fields = Snapshot::of(object, header))
      scratch.insert(scratch.end(), fields->pointers().rbegin(), fields->pointers().rend());
  }
  return objects;
}

std::optional<Walk::Frame> Chore::enter(Value object, uint64_t closures) {
  if (!is_unwalked(object) || is_lazy_table(object)) return std::nullopt;
  const Header header = object.header();
  const auto end = static_cast<uint32_t>(header.pointer_count());
  if (!header.has_marks())
    return closures < kMostClosures ? std::optional(Walk::Frame{object, 0, end, closures + 1}) : std::nullopt;
  add_hint(object, Mark::Forced);
  if (has_mark(header, Mark::Loose)) remove_hint(object, Mark::Loose);
  return Walk::Frame{object, 0, end};
}

void Chore::split(size_t parts) {
  std::deque<Walk::Frame> open(frames.begin(), frames.end());
  frames.clear();
  for (size_t steps = 8 * parts; steps > 0 && !open.empty() && open.size() < parts; --steps) {
    const Walk::Frame frame = open.front();
    open.pop_front();
    if (const uint32_t middle = frame.next + (frame.end - frame.next) / 2; middle != frame.next) {
      open.push_back({frame.object, frame.next, middle, frame.note});
      open.push_back({frame.object, middle, frame.end, frame.note});
    } else if (const Value value = field_of(frame.object, frame.next); !value.is_evaluated()) {
      frames.push_back(frame);
    } else if (const auto below = value.is_immediate() ? std::nullopt : enter(value, frame.note)) {
      open.push_back(*below);
    }
  }
  frames.insert(frames.end(), open.rbegin(), open.rend());
}

std::optional<Value> Forcer::next_goal() {
  if (is_over_) return std::nullopt;
  count_allocation();
  if (machine::registers(heap::this_evaluator()).sparks != nullptr) {
    goal_ = {};
    miss();
    return std::nullopt;
  }
  if (const Value made = follow(std::exchange(goal_, {})); made.is_evaluated() && !made.is_immediate())
    visit(made, 0, true);
  for (; steps_left_ > 0; --steps_left_) {
    if (is_below_thunk() && !has_credit()) miss();
    if (is_over_ || (frames_.empty() && !take_frame())) {
      end();
      return std::nullopt;
    }
    const bool is_new = is_below_thunk();
    if (!is_new) first_new_frame_ = SIZE_MAX;
    Walk::Frame& frame = frames_.back();
    const Value value = field_of(frame.object, frame.next);
    const uint64_t closures = frame.note;
    if (++frame.next == frame.end) frames_.pop_back();
    if (value.is_immediate()) continue;
    if (value.is_evaluated()) {
      visit(value, closures, is_new);
    } else if (const Header header = value.header(); may_be_forced(value, header, tables_)) {
      if (!is_new) begin_thunk(value, header);
      --steps_left_;
      goal_header_ = header;
      return goal_ = value;
    }
  }
  return Value{};
}

bool Forcer::take_frame() {
  const std::scoped_lock lock(chore_->mutex);
  if (chore_->frames.empty()) return false;
  frames_.push_back(chore_->frames.back());
  chore_->frames.pop_back();
  first_new_frame_ = SIZE_MAX;
  return true;
}

void Forcer::visit(Value object, uint64_t closures, bool is_new) {
  const std::optional<Walk::Frame> frame = Chore::enter(object, closures);
  if (frame) frames_.push_back(*frame);
  if (!is_new) {
    time_left_ += 2 * policy::kUnitTime;  // It may have missed the cache.
    return;
  }
  // What has been walked before is not new, and a thunk has made no more than was allocated.
  const Header header = object.header();
  if (!frame && header.kind() != Kind::Bytes && header.pointer_count() > 0) return;
  const size_t bytes = std::min(header.words() * sizeof(Value), allocated_bytes_);
  allocated_bytes_ -= bytes;
  --objects_left_;
  if ((uncharged_bytes_ += bytes) > bytes_.stride_bytes())
    bytes_.charge(object, std::exchange(uncharged_bytes_, 0));
}

void Forcer::begin_thunk(Value thunk, Header header) {
  first_new_frame_ = frames_.size();
  old_thunk_ = thunk;
  old_code_ = tables_.code.of(header).number;
  allocated_bytes_ = 0;
  ++thunks_;
  const Variables variables = variables_of(thunk, header);
  Variables own = variables;
  remove_variables(own, last_variables_);
  remove_variables(own, chore_->shared_variables);
  last_variables_ = variables;
  const int64_t held =
      count_held(own, std::min(policy::kMostHeldObjects, chore_->holdable_objects - held_objects_), held_,
                 /*marks=*/true);
  held_objects_ += held;
  steps_left_ -= held;
  const int64_t units = policy::credit_units(held);
  objects_left_ = std::min(objects_left_, policy::kMostSavedObjects) + units;
  most_time_ = policy::kMostSavedTime + policy::credit_time(held);
  time_left_ += policy::credit_time(held);
}

void Forcer::count_allocation() {
  const uint64_t* const top = tables_.heap.top();
  allocated_bytes_ += (top - std::exchange(top_, top)) * sizeof *top;
}

bool Forcer::has_credit() const { return objects_left_ > 0 && time_left_ > Duration{} && has_room(0); }

// One miss must leave room for the rest.
bool Forcer::has_room(size_t bytes) const {
  constexpr size_t kRoomPerThunk = 4;
  const size_t room_bytes = bytes_.room_bytes() / kRoomPerThunk;
  return allocated_bytes_ < room_bytes && bytes < room_bytes - allocated_bytes_;
}

bool Forcer::may_allocate(size_t bytes) {
  constexpr size_t kBytesPerObject = 24;
  constexpr size_t kSmallBytes = size_t{32} << 10;
  if (is_over_) return bytes <= kSmallBytes;
  count_allocation();
  objects_left_ -= static_cast<int64_t>(bytes / kBytesPerObject);
  if (objects_left_ <= 0 || !has_room(bytes)) return may_show();
  allocated_bytes_ += bytes;
  return true;
}

// A task that is over may have been roused for an inner thunk alone, so it yields then too.
bool Forcer::may_show() {
  if (is_over_) return false;
  count_allocation();
  miss();
  return false;
}

void Forcer::before_run() {
  top_ = tables_.heap.top();
  steps_left_ = kStepsPerRun;
  if (has_slept_) return;
  tables_.machine.set_yields_at_spark(true);
  scout_ = tables_.machine.sparks().scout().value_or(Value{});
}

// No budget could follow a spark. The task has stopped at its first, and makes the rest if it is needed.
bool Forcer::drop_sparks() {
  machine::SparkPool& sparks = tables_.machine.sparks();
  sparks.set_scout(scout_);
  if (sparks.size() == 0) return false;
  sparks.clear();
  sparks.take_list();
  const std::scoped_lock lock(chore_->mutex);
  if (!goal_.is_immediate()) chore_->sparking_codes.push_back(goal_header_);
  return true;
}

void Forcer::after_run(machine::Outcome::Kind kind) {
  const bool has_sparked = !has_slept_ && drop_sparks();
  if (is_over_) return;
  count_allocation();
  ++chore_->runs;
  chore_->holdable_objects -= std::exchange(held_objects_, 0);
  chore_->thunks += std::exchange(thunks_, 0);
  if (kind != machine::Outcome::Kind::Yielded || has_sparked) miss();
}

bool Forcer::should_sleep(Duration took, size_t /*made_bytes*/) {
  const Duration most = policy::kMostChargedTime / (policy::kForcing.is_forced() ? 16 : 1);
  time_left_ = std::min(time_left_ - std::min(took, most), most_time_);
  if (!is_over_ && !has_credit()) miss();
  return has_slept_ = is_over_ && is_in_thunk_;
}

// What the old thunk has allocated may all be live, on the stack or in the thunks that are left.
void Forcer::miss() {
  if (!old_thunk_.is_immediate()) bytes_.charge(old_thunk_, allocated_bytes_);
  frames_.resize(std::min(frames_.size(), first_new_frame_));
  const std::scoped_lock lock(chore_->mutex);
  chore_->missed_codes.push_back(old_code_);
  chore_->frames.insert(chore_->frames.end(), frames_.begin(), frames_.end());
  end();
}

void Forcer::stop() {
  if (is_over_) return;
  if (!goal_.is_immediate()) bytes_.charge(old_thunk_, allocated_bytes_);
  end();
}

void Forcer::end() {
  if (std::exchange(is_over_, true)) return;
  chore_->thunks += std::exchange(thunks_, 0);
  is_in_thunk_ = !goal_.is_immediate();
  goal_ = old_thunk_ = {};
  frames_ = {};
  last_variables_ = {};
  held_ = {};
}

void Forcer::trace(heap::Collector& collector) {
  for (Walk::Frame& frame : frames_) collector.trace(frame.object);
  for (Value& variable : last_variables_) collector.trace(variable);
  collector.trace(goal_);
  collector.trace(old_thunk_);
}

}  // namespace lazuli::graph
