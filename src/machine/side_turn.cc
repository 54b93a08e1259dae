#include "machine/side_turn.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <utility>
#include <vector>

namespace lazuli::machine {
namespace {

// Needed work that waits asks again sooner than this.
constexpr Duration kReservation = 10ms;

}  // namespace

struct SideTurn::Table {
  [[nodiscard]] bool admits(const Request& request) const {
    if (!request.is_needed && now() < reserved_until) return false;
    size_t bytes = request.bytes;
    for (const SideTurn* turn : turns) bytes += turn->request_.bytes;
    return turns.empty() || (turns.size() < most_at_once(request.evaluators) && bytes <= request.room_bytes);
  }

  void on_waited(const Request& request, Duration time) {
    if (request.is_needed) reserved_until = now() + kReservation;
    for (SideTurn* turn : turns) {
      turn->unwatched_ += time / request.evaluators;
      if (request.is_needed && !turn->request_.is_needed) turn->in_the_way_ += time;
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
  Time reserved_until;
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
  request_.is_needed = is_needed;
  unwatched_ = {};
  if (is_needed) in_the_way_ = {};
}

}  // namespace lazuli::machine
