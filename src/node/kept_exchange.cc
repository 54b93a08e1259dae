#include "node/kept_exchange.h"

#include <algorithm>
#include <utility>

namespace lazuli::node {
namespace {

// Records wait for this part of the job's age, within bounds. A younger job loses little by starting again.
constexpr int kSavingsPerAge = 128;
constexpr Duration kLeastSavingInterval = 8ms;
constexpr Duration kLongestSavingInterval = 5s;
constexpr Duration kLeastAge = 100ms;

constexpr Duration kFloodTime = 3s;
constexpr Duration kFloodInterval = 2ms;
constexpr Duration kQuietTime = 12ms;

}  // namespace

Time first_saving(const JobTree& tree) { return tree.start() + kLeastAge; }

Time next_saving(const JobTree& tree, Time now) {
  return now +
         std::clamp((now - tree.start()) / kSavingsPerAge, kLeastSavingInterval, kLongestSavingInterval);
}

std::optional<net::Peer> partner_in(const JobTree& tree) {
  const sched::Roster& roster = tree.roster();
  for (size_t step = roster.size() / 2; step < roster.size() / 2 + roster.size(); ++step) {
    const size_t place = (tree.place() + step) % roster.size();
    if (place != tree.place() && roster.is_present(place)) return roster.at(place);
  }
  return std::nullopt;
}

KeptExchange::KeptExchange(std::shared_ptr<KeptFile> file, const JobTree& tree, bool is_restart, Send send)
    : file_(std::move(file)),
      tree_(tree),
      send_(std::move(send)),
      is_restart_(is_restart),
      next_saving_(first_saving(tree)),
      last_arrival_(tree.start()) {}

KeptExchange::~KeptExchange() {
  if (tree_.is_for_good()) file_->remove();
  file_->save();
}

void KeptExchange::on_records(std::string_view records, Time now) {
  const size_t before = work().records().size();
  work().merge(records, work().capacity_bytes() / 2);  // The rest is for its own.
  if (work().records().size() > before) last_arrival_ = now;
}

Time KeptExchange::settles_at() const { return last_arrival_ + kQuietTime; }

Time KeptExchange::step(Time now) {
  const sched::Roster& roster = tree_.roster();
  if (std::exchange(roster_version_, roster.version()) != roster.version() &&
      (is_restart_ || roster.has_absent()))
    floods_until_ = now + kFloodTime;
  Time next = kNever;
  if (now < floods_until_ && now >= next_flood_) {
    next_flood_ = now + std::max(kFloodInterval, (now - (floods_until_ - kFloodTime)) / 8);
    flood();
  }
  if (now < floods_until_) next = next_flood_;
  if (file_->is_saved()) return next;
  if (now < next_saving_) return std::min(next, next_saving_);
  next_saving_ = next_saving(tree_, now);
  file_->save();
  tell_partner();
  return next;
}

void KeptExchange::tell_partner() {
  const std::string records = work().take_own();
  if (records.empty() || !tree_.has_spread()) return;
  if (const std::optional<net::Peer> partner = partner_in(tree_)) send_(*partner, records);
}

void KeptExchange::flood() {
  const std::string_view records = work().records();
  for (const net::Peer& peer : tree_.relatives()) {
    const std::string_view news = records.substr(std::exchange(flooded_bytes_[peer], records.size()));
    if (!news.empty()) send_(peer, news);
  }
}

}  // namespace lazuli::node
