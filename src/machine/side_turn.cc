#include "machine/side_turn.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <utility>
#include <vector>

namespace lazuli::machine {
namespace {

constexpr size_t kTurnsForNeeded = 2;

// As many as there are turns would fit.
bool is_small(const SideTurn::Request& request) {
  return request.bytes * SideTurn::most_at_once(request.evaluators) <= request.room_bytes;
}

}  // namespace

struct SideTurn::Table {
  [[nodiscard]] bool admits(const Request& request) const {
    if (turns.size() + (request.is_needed ? 0 : kTurnsForNeeded) >= most_at_once(request.evaluators))
      return false;
    if (is_small(request)) return true;
    size_t taken_bytes = 0;
    for (const SideTurn* turn : turns) {
      const Request& other = turn->request_;
      if (!is_small(other) && (other.is_needed || !request.is_needed)) taken_bytes += other.bytes;
    }
    return taken_bytes == 0 || taken_bytes + request.bytes <= request.room_bytes;
  }

  void on_waited(const Request& request, Duration time) {
    for (SideTurn* turn : turns) {
      turn->unwatched_ += time / request.evaluators;
      if (request.is_needed && !turn->is_needed_) turn->in_the_way_ += time;
    }
    // The youngest has least to lose.
    const auto overdue = std::find_if(turns.rbegin(), turns.rend(), [](const SideTurn* turn) {
      return turn->stop_ && std::max(turn->unwatched_, turn->in_the_way_) > turn->request_.patience;
    });
    if (overdue == turns.rend()) return;
    (*overdue)->stop_();
    turns.erase(std::next(overdue).base());
  }

  std::mutex mutex;
  std::condition_variable has_room;
  std::vector<SideTurn*> turns;
};

// Detached threads may outlive all that is static.
SideTurn::Table& SideTurn::table() {
  static Table& instance = *new Table;
  return instance;
}

std::unique_ptr<SideTurn> SideTurn::take(const Request& request, Duration limit) {
  Table& all = table();
  std::unique_lock lock(all.mutex);
  if (!all.has_room.wait_for(lock, limit, [&] { return all.admits(request); })) {
    all.on_waited(request, limit);
    if (!all.admits(request)) return nullptr;
  }
  std::unique_ptr<SideTurn> turn(new SideTurn(request));
  all.turns.push_back(turn.get());
  return turn;
}

SideTurn::~SideTurn() {
  const std::scoped_lock lock(table().mutex);
  std::erase(table().turns, this);
  table().has_room.notify_one();
}

void SideTurn::let_stop(std::function<void()> stop) {
  const std::scoped_lock lock(table().mutex);
  stop_ = std::move(stop);
}

void SideTurn::on_awaited(bool is_needed) {
  const std::scoped_lock lock(table().mutex);
  is_needed_ = is_needed;
  unwatched_ = {};
  if (is_needed) in_the_way_ = {};
}

}  // namespace lazuli::machine
