#include "store/backup.h"

#include <algorithm>

#include "store/limits.h"
#include "store/records/catalog.h"

namespace lazuli::store {
namespace {

constexpr Duration kListTimeout = 5s;
constexpr Duration kCopyTimeout = 20s;
// For enough replicas to answer.
constexpr Duration kPatience = 3s;
constexpr Duration kRetryDelay = 100ms;

class Copier {
 public:
  Copier(Rpc& rpc, const std::vector<net::Address>& replicas, Table& table, Transact transact)
      : rpc_(rpc), table_(table), transact_(std::move(transact)) {
    for (const net::Address& replica : replicas) sources_.push_back({net::Peer::any_at(replica)});
  }

  Task<Epoch> run() {
    for (std::optional<Time> stuck_since;;) {
      co_await read_round();
      if (count(State::kBehind) > 0) continue;
      if (count(State::kSureAtEnd) >= kMajority || count(State::kAway) == 0) co_return epoch_.value();
      const Time now = rpc_.executor().now();
      if (!stuck_since) stuck_since = now;
      if (now - *stuck_since >= kPatience)
        unavailable("{}", count(State::kAway) == 1 ? kUncertainMessage : reason_);
      co_await rpc_.executor().sleep(kRetryDelay);
      for (Source& source : sources_) source.state = State::kBehind;
    }
  }

 private:
  // One that is away is asked again only if the others do not suffice.
  enum class State : uint8_t { kBehind, kAway, kAtEnd, kSureAtEnd };
  struct Source {
    net::Peer peer;
    LogPosition reached;
    State state = State::kBehind;
  };

  [[nodiscard]] size_t count(State state) const {
    return std::ranges::count(sources_, state, &Source::state);
  }

  Task<> read_round() {
    std::vector<std::pair<Source*, Future<Reply>>> pages;
    for (Source& source : sources_) {
      Request request;
      *request.mutable_back_up()->mutable_after() = source.reached;
      if (source.state != State::kAway)
        pages.emplace_back(&source, rpc_.call(source.peer, request, kListTimeout));
    }
    for (const auto& [source, page] : pages) source->state = co_await take(*source, co_await page);
  }

  bool is_usable(const Reply& reply) {
    if (failed(reply)) {
      if (!error_of(reply).worth_retrying()) throw error_of(reply);
      // What a replica said tells more than that another is unreachable.
      if (reason_.empty() || error_of(reply).kind() != StoreError::Kind::kUnknown) reason_ = reply.error();
      return false;
    }
    if (!epoch_) epoch_ = reply.epoch();
    if (epoch_->id() != reply.epoch().id()) refuse("the store was restored while it was being backed up");
    return true;
  }

  Task<State> take(Source& source, Reply page) {
    if (!is_usable(page)) co_return State::kAway;
    std::vector<std::string> keys;
    for (const Record& summary : page.records()) {
      if (is_news(table_, summary)) keys.push_back(summary.key());
    }
    for (auto next = keys.begin(); next != keys.end();) {
      Request request;
      request.mutable_back_up()->mutable_copy()->mutable_keys()->Assign(next, keys.end());
      const Reply reply = co_await rpc_.call(source.peer, request, kCopyTimeout);
      if (!is_usable(reply)) co_return State::kAway;
      if (reply.standing().life() != page.reached().life()) co_return State::kBehind;
      store(reply);
      next = reply.more() ? std::find(next, keys.end(), reply.records().rbegin()->key()) + 1 : keys.end();
    }
    const bool is_new_life = std::exchange(source.reached, page.reached()).life() != page.reached().life();
    const auto was_deleted = [this](const std::string& key) { return !table_.summary(key); };
    if (is_new_life || page.more() || std::ranges::any_of(keys, was_deleted)) co_return State::kBehind;
    co_return page.standing().merged() ? State::kSureAtEnd : State::kAtEnd;
  }

  void store(const Reply& reply) {
    if (!std::ranges::all_of(reply.records(), is_intact)) unavailable("a record was damaged on its way");
    transact_([&](Table& table) {
      for (const Record& record : reply.records()) {
        if (!merge_into(table, record) || kind_of(record.key()) != Kind::kTombstone) continue;
        for (const Kind kind : kBuriedKinds) table.erase(prefix_with_rows(kind, folder_of(record.key())));
      }
    });
  }

  Rpc& rpc_;
  Table& table_;
  const Transact transact_;
  std::vector<Source> sources_;
  std::optional<Epoch> epoch_;
  std::string reason_;
};

}  // namespace

Task<Epoch> copy_store(Rpc& rpc, std::vector<net::Address> replicas, Table& table, Transact transact) {
  Copier copier(rpc, replicas, table, std::move(transact));
  co_return co_await copier.run();
}

}  // namespace lazuli::store
