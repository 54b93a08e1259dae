// Gives each memo table that several nodes use an EntryExchange, for as long as any of them holds it. It is
// the loop's.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "graph/hints/entries/entry_exchange.h"
#include "memo/service.h"

namespace lazuli::graph {

class SharedTables {
 public:
  SharedTables(const Options& options, Host& host, Counters& counters, memo::Service& service);

  // The job's nodes.
  void set_nodes(std::vector<net::Peer> nodes);
  [[nodiscard]] const std::vector<net::Peer>& nodes() const { return nodes_; }
  [[nodiscard]] bool has(uint64_t table) const { return shared_.contains(table); }
  [[nodiscard]] bool is_used() const { return !shared_.empty() || service_.has_newcomers(); }

  // After its first byte, a letter has the table's name. Throws Error on malformed input.
  void on_letter(const net::Peer& from, std::string_view letter);
  void on_peer_lost(const net::Peer& peer);
  // As in EntryExchange.
  Time push(Time now);
  // In a pause.
  void drop_unheld();

 private:
  struct Shared {
    memo::Service::TablePointer table;
    std::unique_ptr<EntryExchange> exchange;
    Duration cost{};  // Of an entry, if this node did nothing else.
    Time costed_at{};
  };

  Shared& share(std::string_view name);
  void empty_outboxes(Shared& shared, Time now);

  const Options& options_;
  Host& host_;
  Counters& counters_;
  memo::Service& service_;
  std::vector<net::Peer> nodes_;
  absl::btree_map<uint64_t, Shared> shared_;
  Time push_at_{};
  bool has_sent_ = false;  // At the last visit.
  Time drop_at_{};
};

}  // namespace lazuli::graph
