#include "graph/fetching/whole_results.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace lazuli::graph {
namespace {

constexpr size_t kMissesToConfirm = 6;
// A reader that goes round more results than this, as down a column, leaves the rest of each to others.
constexpr uint64_t kMaxInterleaved = 3;
// A spine that leaves more placeholders is that of a list, whose reader is passing over the elements.
constexpr size_t kMaxBesideTreeSpine = 32;
constexpr size_t kMaxResultBytes = size_t{8} << 20;
constexpr size_t kMaxGuessedBytes = size_t{4} << 20;  // For all the guesses that one result earns.
constexpr size_t kFirstGuesses = 4;
constexpr size_t kMaxGuesses = 256;
constexpr size_t kMaxUnread = 4096;
constexpr size_t kMaxExtras = size_t{16} << 10;
// What it costs to look at a placeholder and ask for it, even in vain.
constexpr size_t kBytesPerMissing = 4;
constexpr size_t kBytesPerReference = 128;  // So many bytes of copies cost as much.

bool is_idle(const Placeholder& record) {
  return record.asked == kNoPeer && record.failures == 0 && record.role == Placeholder::Role::Value &&
         !record.is_relayed;
}

}  // namespace

void WholeResults::on_packet(const Placeholder& asked, Frontier& frontier, size_t bytes) {
  if (asked.role == Placeholder::Role::Spark) {
    if (frontier.members.empty()) return;
    frontier.reading = std::make_shared<Reading>(
        Reading{.code = asked.code, .spine = frontier.spine, .missing = frontier.members});
    Habit& habit = habits_[asked.code];
    if (habit.unread.size() == kMaxUnread) habit.unread.pop_front();
    habit.unread.push_back(frontier.reading);
    return guess(habit);
  }
  if (!asked.frontier || !asked.frontier->reading) return;
  Reading& reading = *asked.frontier->reading;
  const bool skips_elements = frontier.order == Order::Spine && frontier.members.size() > kMaxBesideTreeSpine;
  if (skips_elements) {
    reading.bytes = kMaxResultBytes;
    reading.missing = {};
    if (reading.is_guess) return;
    habits_[reading.code].bytes = bytes;
    return earn_guesses(habits_[reading.code], true, frontier.members.size() * kBytesPerReference);
  }
  reading.bytes += bytes;
  if (reading.bytes >= kMaxResultBytes) {
    reading.missing = {};
    if (!habits_[reading.code].is_for_spines) habits_.erase(reading.code);
    return;
  }
  frontier.reading = asked.frontier->reading;
  reading.missing.insert(reading.missing.end(), frontier.members.begin(), frontier.members.end());
  if (reading.allowance_bytes == 0 && reading.misses > 1) due_.push_back(frontier.reading);
  if (reading.allowance_bytes > 0 && bytes >= kLargePacketBytes) due_.push_back(frontier.reading);
  if (reading.allowance_bytes > 0 && !reading.is_guess) habits_[reading.code].bytes = reading.bytes;
}

void WholeResults::on_miss(const Placeholder& record) {
  if (!record.frontier || !record.frontier->reading) return;
  Reading& reading = *record.frontier->reading;
  if (reading.turn != turn_) ++turn_;
  if (turn_ - std::exchange(reading.turn, turn_) > kMaxInterleaved) reading.misses = 0;
  const bool is_open = reading.allowance_bytes < kMaxResultBytes && reading.bytes < kMaxResultBytes;
  if (++reading.misses >= kMissesToConfirm && is_open) confirm(reading);
}

void WholeResults::confirm(Reading& reading) {
  spdlog::trace("a result of code {} is read whole, after {} bytes", reading.code, reading.bytes);
  reading.allowance_bytes = kMaxResultBytes;
  reading.is_guess = false;
  Habit& habit = habits_[reading.code];
  habit.bytes = std::max(habit.bytes / 2, reading.bytes);
  earn_guesses(habit, false, habit.bytes);
}

void WholeResults::earn_guesses(Habit& habit, bool is_for_spines, size_t cost_bytes) {
  // The elements of a result that this node checks itself would look like the whole of it.
  if (habit.is_for_spines && !is_for_spines) return;
  if (std::exchange(habit.is_for_spines, is_for_spines) == is_for_spines && habit.guesses > 0) return;
  const size_t most = std::min(kMaxGuessedBytes / std::max<size_t>(cost_bytes, 1), kMaxGuesses);
  // A spine is cheap, and the reader of one most often goes across all the results.
  habit.guesses = habit.granted =
      is_for_spines ? most : std::min(std::max(2 * habit.granted, kFirstGuesses), most);
  guess(habit);
}

void WholeResults::guess(Habit& habit) {
  for (; habit.guesses > 0 && !habit.unread.empty(); habit.unread.pop_front()) {
    std::shared_ptr<Reading> reading = habit.unread.front().lock();
    if (!reading || reading->bytes >= kMaxResultBytes) continue;
    const size_t bytes = 2 * habit.bytes + kFirstPacketBytes;
    if (habit.is_for_spines) {
      Placeholder* record = placeholders_.find(reading->spine);
      if (record == nullptr || !is_idle(*record)) continue;
      record->wish = {.budget_bytes = bytes, .order = Order::Spine};
      due_spines_.push_back(reading->spine);
    } else {
      if (reading->misses > 0 || reading->bytes > 0) continue;
      reading->allowance_bytes = bytes;
      due_.push_back(reading);
    }
    reading->is_guess = true;
    --habit.guesses;
  }
}

Placeholder* WholeResults::first_idle(Reading& reading) {
  std::erase_if(reading.missing, [&](Id id) { return placeholders_.find(id) == nullptr; });
  const auto found =
      std::ranges::find_if(reading.missing, [&](Id id) { return is_idle(*placeholders_.find(id)); });
  return found == reading.missing.end() ? nullptr : placeholders_.find(*found);
}

std::vector<Placeholder*> WholeResults::take_due() {
  std::vector<Placeholder*> records;
  while (!due_.empty()) {
    for (const std::shared_ptr<Reading>& reading : std::exchange(due_, {})) {
      Placeholder* record = first_idle(*reading);
      if (reading->allowance_bytes == 0 && reading->missing.empty()) confirm(*reading);
      if (record != nullptr && reading->bytes < reading->allowance_bytes) records.push_back(record);
    }
  }
  for (const Id id : std::exchange(due_spines_, {})) records.push_back(placeholders_.find(id));
  return records;
}

void WholeResults::widen(const Placeholder& record, Fetch& fetch) {
  if (!record.frontier || !record.frontier->reading || record.failures > 0 || record.is_relayed) return;
  Reading& reading = *record.frontier->reading;
  const Placeholder* last = placeholders_.find(reading.request);
  const bool is_on_its_way = last != nullptr && last != &record && last->asked != kNoPeer;
  if (reading.bytes >= reading.allowance_bytes || is_on_its_way) return;

  reading.request = Placeholders::id(record);
  first_idle(reading);
  fetch.extras.clear();
  for (const Id id : reading.missing) {
    const Placeholder& other = *placeholders_.find(id);
    if (is_idle(other) && other.source == record.source && other.was_dropped == record.was_dropped &&
        fetch.extras.size() < kMaxExtras) {
      fetch.extras.push_back(other.address);
    }
  }
  fetch.budget_bytes = std::max(fetch.budget_bytes, reading.allowance_bytes - reading.bytes);
  fetch.sure_extras = fetch.extras.size();
  fetch.order = Order::DepthFirst;
  fetch.goes_on = fetch.is_settled = true;
  reading.bytes += reading.missing.size() * kBytesPerMissing;
}

}  // namespace lazuli::graph
