#include "graph/hints/memo/shared_tables.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "policy/copying.h"

namespace lazuli::graph {

SharedTables::SharedTables(Tables& tables) : tables_(tables), service_(tables.machine.memo()) {
  service_.set_origin(tables.options.self.bytes(), tables.host.now());
}

void SharedTables::set_nodes(std::vector<net::Peer> nodes) {
  std::ranges::sort(nodes);
  for (const net::Peer& node : std::exchange(nodes_, std::move(nodes))) {
    if (!std::ranges::binary_search(nodes_, node)) forget(node);
  }
}

SharedTables::Shared& SharedTables::share(std::string_view name) {
  const uint64_t number = memo::number_in(name);
  const net::Peer maker = net::Peer::from_bytes(memo::maker_in(name));
  Shared& shared = shared_[number];
  if (shared.table != nullptr && shared.table->is_shared) return shared;
  shared.exchange.reset();
  shared.table = service_.share(name);
  shared.costed_at = tables_.host.now();
  ByteWriter heading;
  heading.byte(static_cast<uint8_t>(Letter::kMemoTable));
  heading.sized(name);
  shared.exchange =
      std::make_unique<EntryExchange>(tables_.options, tables_.host, tables_.counters, shared.table->entries,
                                      heading.take(), /*is_maker=*/maker == tables_.options.self);
  shared.exchange->set_restored(shared.table->restored_shards);
  // The maker cannot tell that its function has left it.
  if (tables_.options.self == tables_.options.root && maker != tables_.options.self &&
      std::ranges::binary_search(nodes_, maker))
    shared.exchange->welcome(maker);
  return shared;
}

void SharedTables::on_letter(const net::Peer& from, std::string_view letter) {
  ByteReader in(letter.substr(1));
  const std::string_view name = in.sized();
  if (has(memo::number_in(name)) || EntryExchange::is_invitation(in.rest()))
    share(name).exchange->on_letter(from, in.rest());
}

void SharedTables::forget(const net::Peer& peer) {
  for (const auto& [number, shared] : shared_) shared.exchange->on_peer_lost(peer);
}

void SharedTables::empty_outboxes(Shared& shared, Time now) {
  int64_t made = 0;
  int64_t read = 0;
  for (memo::MemoTable::Outbox& outbox : shared.table->outboxes) {
    read += static_cast<int64_t>(outbox.news_read.exchange(0));
    const std::scoped_lock lock(outbox.lock);
    made += static_cast<int64_t>(std::exchange(outbox.made, 0));
    shared.exchange->publish(outbox.batch.view());
    outbox.batch.clear();
  }
  if (made > 0)
    shared.cost = (now - std::exchange(shared.costed_at, now)) * std::ssize(shared.table->outboxes) / made;
  shared.exchange->note_use(made > 0 ? 1 : 0, shared.cost * read);
  tables_.counters.memo_entries_read += read;
}

Time SharedTables::push(Time now) {
  for (const memo::Service::TablePointer& table : service_.take_newcomers()) share(table->name);
  if (shared_.empty()) return kNever;
  if (now < push_at_) return has_sent_ ? push_at_ : kNever;
  // They share the link, so their intervals add up.
  push_at_ = now;
  for (auto& [number, shared] : shared_) {
    empty_outboxes(shared, now);
    shared.exchange->set_use(shared.table->is_held);
    if (const Time next = shared.exchange->push(now); next != kNever) push_at_ += next - now;
    shared.table->shards_to_save = shared.exchange->shards_to_save();
  }
  has_sent_ = push_at_ != now;
  push_at_ += policy::kRestPerTable * (std::ssize(shared_) - 1);
  return has_sent_ ? push_at_ : kNever;
}

void SharedTables::drop_unheld() {
  if (shared_.empty() || tables_.host.now() < drop_at_) return;
  drop_at_ = tables_.host.now() + policy::kRestPerTable * std::ssize(shared_);
  absl::erase_if(shared_, [&](const auto& each) {
    const Shared& shared = each.second;
    const bool is_dropped = !shared.table->is_shared;
    if (!is_dropped && (shared.table->is_held || shared.exchange->is_used_elsewhere())) return false;
    shared.exchange->leave();
    if (!is_dropped) service_.unshare(*shared.table);
    return true;
  });
}

}  // namespace lazuli::graph
