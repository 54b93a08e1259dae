#include "machine/board.h"

#include <algorithm>
#include <mutex>
#include <random>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace lazuli::machine {
namespace {

// Only a search's own node learns of its end. Elsewhere it is forgotten once it is among the least used.
constexpr size_t kMaxSearches = 4096;

uint64_t random_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

Board::Board(Options options)
    : options_(std::move(options)), next_id_(options_.seed ? *options_.seed : random_seed()) {}

Board::Search& Board::find(uint64_t id) {
  if (searches_.size() >= kMaxSearches) {
    std::vector<uint64_t> uses;
    for (const auto& [other, search] : searches_) uses.push_back(search.last_use);
    const auto middle = uses.begin() + kMaxSearches / 2;
    std::ranges::nth_element(uses, middle);
    absl::erase_if(searches_, [&](const auto& entry) { return entry.second.last_use < *middle; });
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
  if (++next_id_ == 0) ++next_id_;
  find(next_id_).is_shared = false;
  return next_id_;
}

bool Board::has_been_used() {
  const std::scoped_lock guard(lock_);
  return uses_ > 0;
}

void Board::close(uint64_t id) {
  const std::scoped_lock guard(lock_);
  searches_.erase(id);
}

bool Board::improve(Search& search, std::string_view key) {
  if (key.empty() || (!search.best.empty() && search.best <= key)) return false;
  search.best = key;
  return true;
}

// A search that comes from elsewhere is announced, which tells its own node that others want its news.
std::string Board::offer(uint64_t id, std::string_view key) {
  const std::scoped_lock guard(lock_);
  const bool is_new = !searches_.contains(id);
  Search& search = find(id);
  if (improve(search, key) || is_new) announce(search);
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

std::string Board::take_news() {
  const std::scoped_lock guard(lock_);
  has_news_ = false;
  std::vector<uint64_t> ids;
  for (auto& [id, search] : searches_) {
    if (std::exchange(search.is_news, false)) ids.push_back(id);
  }
  return encode(std::move(ids));
}

// In a fixed order, so that simulations repeat.
std::string Board::encode(std::vector<uint64_t> ids) {
  std::ranges::sort(ids);
  ByteWriter out;
  for (const uint64_t id : ids) {
    out.varint(id);
    out.varint(searches_[id].turn);
    out.sized(searches_[id].best);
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
    if (improve(search, key) || is_later || is_new || !was_shared) announce(search);
  }
}

}  // namespace lazuli::machine
