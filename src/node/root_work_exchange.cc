#include "node/root_work_exchange.h"

#include <algorithm>
#include <utility>

#include "node/kept_exchange.h"

namespace lazuli::node {
namespace {

constexpr size_t kMessageBytes = size_t{1} << 20;
// With no word of any copy, the root waits for this part of the time that one could save.
constexpr int kWaitParts = 32;
constexpr Duration kLeastWait = 20ms;

}  // namespace

RootWorkExchange::RootWorkExchange(std::shared_ptr<KeptFile> file, const JobTree& tree, bool is_restart,
                                   Send send)
    : file_(std::move(file)),
      tree_(tree),
      send_(std::move(send)),
      owes_length_(is_restart && !tree.is_root() && work().size() > 0),
      next_saving_(first_saving(tree)) {}

RootWorkExchange::~RootWorkExchange() {
  if (tree_.is_for_good()) file_->remove();
  file_->save();
}

void RootWorkExchange::on_message(const net::Peer& from, const wire::RootWork& message) {
  if (message.has_wanted_from()) return send_records(from, message.wanted_from());
  if (message.asks_length()) return tell_length();
  work().merge(message.records(), sched::KeptWork::kMaxBytes);
  if (!tree_.is_root() || !message.has_length()) return;
  lengths_[from] = message.length();
  if (source_ == from) {
    source_.reset();
    lengths_[from] = std::min<uint64_t>(message.length(), work().size());
  }
  ask_longest();
}

void RootWorkExchange::on_peer_lost(const net::Peer& peer) {
  lengths_.erase(peer);
  if (source_ == peer) source_.reset();
  ask_longest();
}

void RootWorkExchange::tell_length() {
  wire::RootWork message;
  message.set_length(work().size());
  send_(tree_.roster().root(), message);
}

void RootWorkExchange::send_records(const net::Peer& to, uint64_t from) {
  while (from < work().size()) {
    wire::RootWork message;
    const std::string_view records = work().records(from, kMessageBytes);
    message.set_records(records.data(), records.size());
    send_(to, message);
  }
  if (!tree_.is_root()) tell_length();
}

void RootWorkExchange::ask_longest() {
  const auto longest = std::ranges::max_element(lengths_, {}, [](const auto& entry) { return entry.second; });
  if (source_ || longest == lengths_.end() || longest->second <= work().size()) return;
  source_ = longest->first;
  wire::RootWork message;
  message.set_wanted_from(work().size());
  send_(*source_, message);
}

void RootWorkExchange::tell_partner() {
  const auto longest = std::ranges::max_element(lengths_, {}, [](const auto& entry) { return entry.second; });
  if (longest != lengths_.end()) {
    if (!source_) send_records(longest->first, std::exchange(longest->second, work().size()));
  } else if (const std::optional<net::Peer> partner = partner_in(tree_)) {
    wire::RootWork message;
    message.set_asks_length(true);
    send_(*partner, message);
  }
}

Time RootWorkExchange::step(Time now) {
  if (std::exchange(owes_length_, false)) tell_length();
  // It watches none of them, so the roster may be the first to know.
  for (auto entry = lengths_.begin(); entry != lengths_.end();) {
    const net::Peer peer = (entry++)->first;
    const std::optional<size_t> place = tree_.roster().place_of(peer);
    if (place && !tree_.roster().is_present(*place)) on_peer_lost(peer);
  }
  const auto has_all = [&](const auto& entry) { return entry.second >= work().size(); };
  const bool owes_partner = tree_.is_root() && work().size() > 0 && tree_.has_spread() &&
                            std::ranges::none_of(lengths_, has_all) && partner_in(tree_);
  if (file_->is_saved() && !owes_partner) return kNever;
  if (now < next_saving_) return next_saving_;
  next_saving_ = next_saving(tree_, now);
  file_->save();
  if (owes_partner) tell_partner();
  return next_saving_;
}

Time RootWorkExchange::settles_at(Duration lost) const {
  if (source_) return kNever;
  const bool has_copy = file_->work().size() > 0 || !lengths_.empty();
  return tree_.start() + (has_copy ? Duration{} : kLeastWait + lost / kWaitParts);
}

}  // namespace lazuli::node
