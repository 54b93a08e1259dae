// Gives each memo table that several nodes use an EntryExchange, for as long as any of them holds it. It is
// the loop's.
//
// A message begins with the byte 0xfe, or 0xfd and a memo table's name. Each change in it is a key, and then
// 0 for a withdrawn claim, 1 for a claim, or 2 plus the length of the value that follows.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "graph/hints/entries/entry_exchange.h"
#include "graph/names/component.h"
#include "graph/names/tables.h"
#include "memo/service.h"

namespace lazuli::graph {

class SharedTables final : public Component {
 public:
  explicit SharedTables(Tables& tables);

  // The job's nodes.
  void set_nodes(std::vector<net::Peer> nodes);
  [[nodiscard]] const std::vector<net::Peer>& nodes() const { return nodes_; }
  [[nodiscard]] bool has(uint64_t table) const { return shared_.contains(table); }
  [[nodiscard]] bool is_used() const { return !shared_.empty() || service_.has_newcomers(); }

  // After its first byte, a letter has the table's name. Throws Error on malformed input.
  void on_letter(const net::Peer& from, std::string_view letter);
  // As in EntryExchange.
  Time push(Time now);
  // In a pause.
  void drop_unheld();

  void on_peer_lost(PeerId peer) override { forget(tables_.links.peer(peer)); }
  void shed() override {}
  void save(Exports& /*exports*/) override {}

 private:
  struct Shared {
    memo::Service::TablePointer table;
    std::unique_ptr<EntryExchange> exchange;
    Duration cost{};  // Of an entry, if this node did nothing else.
    Time costed_at{};
  };

  void forget(const net::Peer& peer);
  Shared& share(std::string_view name);
  void empty_outboxes(Shared& shared, Time now);

  Tables& tables_;
  memo::Service& service_;
  std::vector<net::Peer> nodes_;
  absl::btree_map<uint64_t, Shared> shared_;
  Time push_at_{};
  bool has_sent_ = false;  // At the last visit.
  Time drop_at_{};
};

}  // namespace lazuli::graph
