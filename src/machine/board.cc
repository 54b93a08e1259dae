#include "machine/board.h"

#include <algorithm>
#include <mutex>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace lazuli::machine {
namespace {

// Only a search's own node learns of its end. Elsewhere it is forgotten once it is among the least used.
constexpr size_t kMaxSearches = 4096;

constexpr size_t kWordBytes = sizeof(int64_t);

// The first of those that Lazuli.Search.Board has packed.
int64_t word_of(std::string_view words) {
  uint64_t bits = 0;
  for (const char byte : words.substr(0, kWordBytes)) bits = bits << 8 | static_cast<uint8_t>(byte);
  return static_cast<int64_t>(bits) ^ INT64_MIN;
}

std::optional<std::string> text_of(std::string_view shown) {
  for (size_t at = kWordBytes; at + kWordBytes <= shown.size(); at += kWordBytes) {
    if (word_of(shown.substr(at)) != INT64_MIN) continue;
    const std::string_view text = shown.substr(at + kWordBytes);
    return std::string(text.substr(0, text.find('\xff')));
  }
  return std::nullopt;
}

}  // namespace

Board::Board(Options options) : options_(std::move(options)) {}

Board::Search& Board::find(uint64_t id) {
  if (searches_.size() >= kMaxSearches) {
    std::vector<uint64_t> uses;
    for (const auto& [other, search] : searches_) uses.push_back(search.last_use);
    const auto middle = uses.begin() + kMaxSearches / 2;
    std::ranges::nth_element(uses, middle);
    absl::erase_if(searches_, [&](const auto& entry) {
      return entry.first != kFinds && entry.first != watched_ && entry.second.last_use < *middle;
    });
  }
  Search& search = searches_[id];
  search.last_use = ++uses_;
  return search;
}

void Board::announce(Search& search) {
  if (!search.is_shared) return;
  search.is_news = true;
  if (!has_news_.exchange(true) && options_.on_news) options_.on_news();
}

uint64_t Board::open() {
  if (options_.is_in_order) return 0;
  const std::scoped_lock guard(lock_);
  const uint64_t id = ids_.next();
  find(id).is_shared = false;
  return id;
}

bool Board::has_been_used() {
  const std::scoped_lock guard(lock_);
  return uses_ > 0;
}

// A search in order has no board of its own.
void Board::close(uint64_t id) {
  if (id == kFinds) return;
  const std::scoped_lock guard(lock_);
  searches_.erase(id);
}

bool Board::is_shared(uint64_t id) {
  const std::scoped_lock guard(lock_);
  return find(id).is_shared;
}

bool Board::improve(std::string& best, std::string_view key) {
  if (key.empty() || (!best.empty() && best <= key)) return false;
  best = key;
  return true;
}

// A doubtful key, which ends in -1, is no solution.
bool Board::take_key(Search& search, std::string_view key) {
  if (key.size() > kWordBytes && word_of(key.substr(key.size() - kWordBytes)) >= 0)
    search.best_cost = std::min(search.best_cost.value_or(INT64_MAX), word_of(key));
  return improve(search.best, key);
}

// A search that comes from elsewhere is announced, which tells its own node that others want its news.
std::string Board::offer(uint64_t id, std::string_view key) {
  const std::scoped_lock guard(lock_);
  const bool is_new = !searches_.contains(id);
  Search& search = find(id);
  if (take_key(search, key) || is_new) announce(search);
  return search.best;
}

Duration Board::share_turn(uint64_t id, uint64_t turn, Duration left) {
  const Time now = options_.clock();
  const std::scoped_lock guard(lock_);
  Search& search = find(id);
  if (turn < search.turn) return {};
  search.turn_ends =
      std::min(std::exchange(search.turn, turn) == turn ? search.turn_ends : kNever, now + left);
  if (search.turn_ends > now) return search.turn_ends - now;
  ++search.turn;
  search.turn_ends = kNever;
  announce(search);
  return {};
}

void Board::bound(uint64_t id, int64_t lowest) {
  const std::scoped_lock guard(lock_);
  find(id).lowest = lowest;
}

void Board::show(uint64_t id, std::string_view shown) {
  const std::scoped_lock guard(lock_);
  Search& search = find(id);
  if (improve(search.shown, shown)) announce(search);
}

bool Board::spend_on_showing(Duration time) {
  constexpr Duration kFree = 100ms;
  constexpr int kTimeParts = 100;
  const Time now = options_.clock();
  const std::scoped_lock guard(lock_);
  first_shown_ = first_shown_.value_or(now);
  showing_ += time;
  return showing_ < kFree + (now - *first_shown_) / kTimeParts;
}

Board::Outlook Board::outlook(uint64_t id) {
  const std::scoped_lock guard(lock_);
  const Search& search = find(watched_ = id);
  Outlook outlook{.best_cost = search.best_cost};
  if (const int64_t lowest = search.lowest.value_or(INT64_MIN); lowest != INT64_MIN)
    outlook.lower_bound = std::min(lowest, search.best_cost.value_or(INT64_MAX));
  outlook.best = search.text_of_best();
  return outlook;
}

// A find's cost is minus its number.
Board::Find Board::last_find() {
  const std::scoped_lock guard(lock_);
  const auto finds = searches_.find(kFinds);
  if (finds == searches_.end()) return {};
  return {static_cast<uint64_t>(-finds->second.best_cost.value_or(0)), finds->second.text_of_best()};
}

std::optional<std::string> Board::Search::text_of_best() const {
  return !shown.empty() && word_of(shown) == best_cost ? text_of(shown) : std::nullopt;
}

std::string Board::take_news(size_t most_bytes) {
  const std::scoped_lock guard(lock_);
  std::vector<uint64_t> ids;
  for (const auto& [id, search] : searches_) {
    if (search.is_news) ids.push_back(id);
  }
  std::ranges::sort(ids, std::greater{}, [&](uint64_t id) { return searches_[id].last_use; });
  size_t count = 0;
  for (size_t bytes = 0; count < ids.size(); ++count) {
    Search& search = searches_[ids[count]];
    bytes += search.bytes() <= most_bytes ? search.bytes() : kFixedNewsBytes;
    if (bytes > most_bytes) break;
    search.is_news = false;
  }
  has_news_ = count < ids.size();
  ids.resize(count);
  return encode(std::move(ids), /*with_bounds=*/false, most_bytes);
}

// In a fixed order, so that simulations repeat.
std::string Board::encode(std::vector<uint64_t> ids, bool with_bounds, size_t most_bytes) {
  std::ranges::sort(ids);
  ByteWriter out;
  for (const uint64_t id : ids) {
    out.varint(id);
    const Search& search = searches_[id];
    out.varint(search.turn);
    const bool fits = search.bytes() <= most_bytes;
    out.sized(fits ? search.best : std::string_view());
    out.sized(fits ? search.shown : std::string_view());
    const std::optional<int64_t> lowest = with_bounds ? search.lowest : std::nullopt;
    out.varint(lowest ? 1 : 0);
    if (lowest) out.varint(static_cast<uint64_t>(*lowest));
  }
  return std::string(out.view());
}

void Board::hear(std::string_view news) {
  const std::scoped_lock guard(lock_);
  for (ByteReader in(news); !in.done();) {
    const uint64_t id = in.varint();
    const uint64_t turn = in.varint();
    const std::string_view key = in.sized();
    const bool is_new = !searches_.contains(id);
    Search& search = find(id);
    const bool was_shared = std::exchange(search.is_shared, true);
    const bool is_later = turn > search.turn;
    if (is_later) search.turn_ends = kNever;
    search.turn = std::max(search.turn, turn);
    const bool shows_better = improve(search.shown, in.sized());
    if (in.varint() != 0) search.lowest = static_cast<int64_t>(in.varint());
    if (take_key(search, key) || shows_better || is_later || is_new || !was_shared) announce(search);
  }
}

}  // namespace lazuli::machine
