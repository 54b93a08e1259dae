#include "graph/global_heap.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "graph/codec/packets/packer.h"
#include "graph/codec/packets/unpacker.h"
#include "graph/collection/census.h"
#include "graph/collection/collection.h"
#include "graph/hints/copies/overruns.h"
#include "graph/hints/memo/entry_claims.h"
#include "graph/hints/placement/gifts.h"
#include "graph/hints/placement/placement.h"
#include "graph/hints/reading/forcing.h"
#include "graph/hints/reading/own_results.h"
#include "graph/names/compression.h"
#include "graph/names/tables.h"
#include "graph/protocol/cycles.h"
#include "graph/protocol/demands.h"
#include "graph/protocol/deposits.h"
#include "graph/protocol/fetcher.h"
#include "graph/protocol/regions/exchange.h"
#include "graph/repair/severances.h"
#include "graph/snapshots/crossings.h"
#include "machine/spill/baler.h"
#include "policy/sowing.h"

namespace lazuli::graph {
namespace {

constexpr size_t kBytesPerSpark = 256;
constexpr size_t kWholeBytesPerSpark = size_t{32} << 10;
constexpr Duration kForgetInterval = 100ms;

void check_version(ByteReader& in) {
  const uint8_t version = in.byte();
  if (version != kWireVersion) {
    throw Error("a peer sent graph data of version {}, and this node reads version {}", version,
                kWireVersion);
  }
}

}  // namespace

struct GlobalHeap::Parts {
  Parts(Options options, machine::Machine& machine, Host& host)
      : tables(add<Tables>(std::move(options), machine, host)) {}
  ~Parts() {
    constants.clear();
    while (!components.empty()) components.pop_back();
  }

  template <std::derived_from<Component> Part, typename... Arguments>
  Part& add(Arguments&&... arguments) {
    return static_cast<Part&>(
        *components.emplace_back(std::make_unique<Part>(std::forward<Arguments>(arguments)...)));
  }

  // For a loan, either way, and for the first message.
  void meet(PeerId peer);
  void read_message(PeerId from, std::string_view bytes);
  // Returns whether a step is due.
  bool read_letter(const net::Peer& from, std::string_view letter);
  void read_item(ByteReader& in, PeerId from);
  void on_fetch(PeerId from, Fetch fetch);
  Value constant(const CodeTable::Code& code);
  // Returns whether a recipe has been used since the last call.
  bool renew_lapsed_waits();

  std::vector<std::unique_ptr<Component>> components;
  Tables& tables;
  Severances& severances = add<Severances>(tables);
  Copying& copying = add<Copying>(tables);
  Regions& regions = add<Regions>(tables);
  // These six are no components: they wait for no peer, and keep no value alive.
  Reruns reruns;
  DroppedInputs dropped_inputs;
  Guesses guesses{tables.heap};
  Packer packer{tables, regions, copying};
  Unpacker unpacker{tables, regions, copying, dropped_inputs};
  Placement placement{tables, regions};
  OwnResults& own_results = add<OwnResults>(tables, regions, copying.trees);
  Forcing& forcing = add<Forcing>(tables, copying, guesses);
  RegionExchange& exchange = add<RegionExchange>(tables, regions);
  Fetcher& fetcher = add<Fetcher>(tables, reruns, unpacker, exchange.buyer());
  Demands& demands = add<Demands>(tables, regions, copying, guesses, forcing, packer, fetcher);
  Cycles& cycles = add<Cycles>(tables, fetcher, demands);
  Overruns& overruns = add<Overruns>(tables, copying.costs, copying.sampler, copying.thunks);
  SharedTables& memo_tables = add<SharedTables>(tables);
  EntryClaims& memo_claims = add<EntryClaims>(tables, copying.costs, memo_tables, overruns);
  Census& census = add<Census>(tables, regions, copying);
  Collection& collection = add<Collection>(tables, regions, copying.thunks, reruns, dropped_inputs, census);
  Deposits& deposits = add<Deposits>(tables, fetcher);
  Hands& hands = add<Hands>(tables);
  Gifts& gifts = add<Gifts>(tables, regions, copying, packer, unpacker, fetcher, census);
  absl::flat_hash_map<uint32_t, heap::Handle> constants;
  Time forget_at{};
  bool has_heard = false;
};

void GlobalHeap::Parts::meet(PeerId peer) {
  tables.links.hear(peer);
  severances.on_contact(peer);
  copying.sampler.start();
  copying.costs.set_round_trip(tables.host.estimate(tables.links.peer(peer)).round_trip);
}

void GlobalHeap::Parts::read_message(PeerId from, std::string_view bytes) {
  ByteReader in(bytes);
  check_version(in);
  tables.links.hear(from);
  severances.on_contact(from);
  if (!std::exchange(has_heard, true)) meet(from);
  std::string buffer;
  if (in.rest().starts_with(static_cast<char>(Item::Compressed)))
    in = ByteReader(expand(in.rest().substr(1), buffer));
  while (!in.done()) read_item(in, from);
}

bool GlobalHeap::Parts::read_letter(const net::Peer& from, std::string_view letter) {
  const auto sort = static_cast<Letter>(letter[0]);
  if (sort == Letter::kFindings) copying.findings.exchange().on_letter(from, letter.substr(1));
  if (sort == Letter::kMemoTable) memo_tables.on_letter(from, letter);
  return sort == Letter::kClaims && memo_claims.on_letter(from, letter);
}

void GlobalHeap::Parts::read_item(ByteReader& in, PeerId from) {
  switch (static_cast<Item>(in.byte())) {
    case Item::Fetch:
      return on_fetch(from, Fetch::read(in, tables.links, from));
    case Item::Demand:
      return demands.on_demand(from, in.varint());
    case Item::Cancel:
      if (const std::optional<Value> spark = demands.on_cancel(from, in.varint())) {
        // One that has followed its data back to its lender is no waste.
        const Placeholder* loan = tables.placeholders.of(*spark);
        if (loan == nullptr || loan->source != from) collection.note_cancelled(*spark);
      }
      return;
    case Item::Reply:
      return fetcher.on_reply(in, from);
    case Item::Redirect:
      return fetcher.on_redirect(in, from);
    case Item::Moved:
      return fetcher.on_moved(in, from);
    case Item::Decline:
      return fetcher.on_decline(in, from);
    case Item::Hold:
      if (const Entry entry = tables.directory.look_up(tables.links.read_address(in, from));
          entry != kNoEntry)
        tables.holds.add(from, entry);
      return;
    case Item::Acknowledge: {
      const uint64_t packet = in.varint();
      demands.on_acknowledged(from, packet);
      return tables.holds.acknowledge(from, packet);
    }
    case Item::Release:
      collection.note_release();
      return tables.holds.release(from, tables.links.read_address(in, from));
    case Item::Tree:
      return copying.trees.on_item(in, from);
    case Item::Deposit:
      return deposits.on_item(in, from);
    case Item::Gift:
      return gifts.on_item(in, from);
    case Item::Region:
      return exchange.on_message(from, in.raw(in.rest().size()));
    case Item::Piece:
      if (const std::optional<std::string> message = tables.links.on_piece(in, from))
        read_message(from, *message);
      return;
    case Item::PieceTaken:
      return tables.links.on_piece_taken(from);
    case Item::Severed:
      return severances.on_notice(in, from);
    case Item::SeveranceNoted:
      return severances.on_answer(in, from);
    case Item::Compressed:
      break;
    case Item::Census:
      return census.on_item(in, from);
    case Item::Probe:
      return cycles.on_probe(from, Probe::read(in, tables.links, from));
  }
  throw Error("malformed graph message: an unknown item");
}

void GlobalHeap::Parts::on_fetch(PeerId from, Fetch fetch) {
  std::optional<Value> subject;
  if (fetch.is_constant) {
    subject = constant(tables.code.at(fetch.address.slot));
  } else if (const Entry entry = tables.directory.look_up(fetch.address); entry != kNoEntry) {
    subject = tables.directory.value(entry);
  }
  demands.on_fetch(from, std::move(fetch), subject);
}

Value GlobalHeap::Parts::constant(const CodeTable::Code& code) {
  if (!code.header.is_thunk() || code.header.pointers() + code.header.raws() > 0) {
    throw Error("malformed graph message: code {} is not a constant", code.number);
  }
  heap::Handle& handle = constants[code.number];
  if (handle) return handle.get();
  const Value thunk = tables.heap.allocate(code.header);
  const PeerId home = tables.links.id_of(tables.options.root);
  const bool has_parent = tables.parent != kNoPeer && !tables.links.is_suspected(tables.parent);
  const Placeholder record{.address = {home, code.number},
                           .source = has_parent ? tables.parent : home,
                           .role = Placeholder::Role::Constant,
                           .state = Placeholder::Direct{.redirected_by = home}};
  handle = {tables.heap, home == kSelf
                             ? thunk
                             : tables.placeholders.make(record, tables.routes.from_recipe(thunk)).remote};
  return handle.get();
}

bool GlobalHeap::Parts::renew_lapsed_waits() {
  if (!tables.routes.take_use()) return false;
  for (const Id id : tables.placeholders.take_lapsed()) {
    if (const Placeholder* record = tables.placeholders.find(id)) fetcher.want(record->remote, true);
  }
  return true;
}

GlobalHeap::GlobalHeap(Options options, machine::Machine& machine, Host& host)
    : parts_(std::make_unique<Parts>(std::move(options), machine, host)) {}

GlobalHeap::~GlobalHeap() = default;

std::string GlobalHeap::lend(std::span<const Value> thunks, const net::Peer& borrower, bool is_sown) {
  Tables& tables = parts_->tables;
  const PeerId to = tables.links.id_of(borrower);
  parts_->meet(to);
  tables.links.flush(to);
  parts_->copying.findings.exchange().hurry();
  parts_->own_results.cut_finished();
  if (is_sown) parts_->placement.on_sown();
  ByteWriter out;
  out.byte(kWireVersion);
  const Packer::Result result = parts_->packer.pack(
      {.reader = to,
       .budget_bytes = kFirstPacketBytes + thunks.size() * kBytesPerSpark,
       .whole_bytes = std::min((1 + thunks.size()) * kWholeBytesPerSpark, kMaxPacketBytes / 4),
       .roots = Plan::Roots::Sparks,
       .lends = true,
       .is_sown = is_sown},
      thunks);

  out.varint(result.number);
  out.raw(result.bytes);
  for (const Id request : result.sparks) out.varint(request);
  spdlog::trace("packet at {:.6f} from {} to {}: {} of {} bytes, {} references, order 0, 0 extras, sparks",
                seconds(tables.host.now().time_since_epoch()), tables.options.self.address.str(),
                borrower.address.str(), out.size(), thunks.size(), result.references);
  // Until this node finds that it has no use for their values, the borrower must keep them.
  if (result.has_feeds) parts_->collection.hurry();
  tables.counters.loans_made += thunks.size();
  tables.counters.bytes_sent += out.size();
  return out.take();
}

std::vector<Value> GlobalHeap::borrow(const net::Peer& lender, std::string_view bytes) {
  const PeerId from = parts_->tables.links.id_of(lender);
  parts_->meet(from);
  ByteReader in(bytes);
  check_version(in);
  std::vector<Value> thunks;
  const std::span<const Value> sparks = parts_->unpacker.unpack_sparks(in, from);
  parts_->fetcher.on_loan(std::move(parts_->unpacker.last_yield().frontier));
  for (const Value thunk : sparks) {
    thunks.push_back(follow(thunk));
    const Header header = thunks.back().is_evaluated() ? Header{} : thunks.back().header();
    if (header.is_thunk()) parts_->copying.note_spark(header);
    if (const Id request = in.varint(); request != 0) parts_->demands.add_spark(from, request, thunk);
  }
  return thunks;
}

bool GlobalHeap::keeps_trees() {
  Tables& tables = parts_->tables;
  for (uint32_t code = 0; code < tables.options.code.size(); ++code) {
    if (tables.placeholders.has_dropped_loan(code) && parts_->copying.costs.verdict(code).grows_cheap_tree)
      return false;
  }
  return parts_->collection.task_bytes() >= policy::kLeastOwnBytes;
}

bool GlobalHeap::take_back(const net::Peer& borrower) {
  return parts_->fetcher.take_back(parts_->tables.links.id_of(borrower));
}

std::optional<net::Peer> GlobalHeap::place_for(Value thunk, Value sibling, const net::Peer* sender) {
  const PeerId from = sender == nullptr ? kNoPeer : parts_->tables.links.id_of(*sender);
  parts_->gifts.redirect(thunk);
  const PeerId place = parts_->placement.place(thunk, sibling, from);
  return place == kNoPeer ? std::nullopt : std::optional(parts_->tables.links.peer(place));
}

bool GlobalHeap::would_wait(Value thunk, Value sibling) {
  return parts_->placement.would_wait(thunk, sibling);
}

bool GlobalHeap::is_forcing(Value thunk, Value sibling, uint64_t list) {
  return parts_->forcing.holds_sparks(thunk, sibling, list);
}

bool GlobalHeap::suits_share(Value thunk, Value sibling) {
  return parts_->regions.heard() + parts_->regions.declared() > 0 && !parts_->hands.has_hand(thunk, sibling);
}

Hands& GlobalHeap::hands() { return parts_->hands; }

size_t GlobalHeap::give(Value thunk, Value sibling, const net::Peer& taker, size_t most_bytes) {
  return parts_->gifts.give(thunk, sibling, parts_->tables.links.id_of(taker), most_bytes);
}

size_t GlobalHeap::room_for_gift() { return parts_->gifts.room_bytes(); }

bool GlobalHeap::is_input(Value remote, Header spark) {
  const Placeholder* record = parts_->tables.placeholders.of(remote);
  if (record == nullptr) return Reference::is(remote);
  return record->role != Placeholder::Role::Spark || record->code != parts_->tables.code.of(spark).number;
}

void GlobalHeap::on_sparked(Header header) { parts_->copying.note_spark(header); }

void GlobalHeap::on_listed(Value spark, Header header) {
  parts_->own_results.watch(spark, parts_->tables.code.of(header).number);
}

bool GlobalHeap::on_blocked(Value remote, bool demanded, uint64_t task, size_t readers) {
  Buyer& buyer = parts_->exchange.buyer();
  const uint64_t column_waits = buyer.column_waits();
  buyer.expect_readers(readers);
  parts_->fetcher.enter(follow(remote), demanded, task);
  parts_->deposits.read_ahead(follow(remote));
  return buyer.column_waits() != column_waits;
}

void GlobalHeap::supply(Value remote, Value value) {
  Placeholders& placeholders = parts_->tables.placeholders;
  if (Placeholder* record = placeholders.of(remote)) placeholders.resolve(*record, value);
}

void GlobalHeap::look_at(Value remote) {
  if (Reference::is(remote)) return static_cast<void>(parts_->regions.open(remote));
  if (Tripwire::is(remote)) return parts_->tables.machine.resolve(remote, Tripwire::value(remote));
  parts_->fetcher.look_at(parts_->tables.placeholders.of(remote));
}

bool GlobalHeap::is_begun(Value remote) const {
  const Placeholder* record = parts_->tables.placeholders.of(remote);
  return record != nullptr &&
         (record->is_ready() || (record->role == Placeholder::Role::Loan && record->carrier == 0));
}

Value GlobalHeap::constant(Value thunk) {
  const std::scoped_lock lock(parts_->tables.outside_pause);
  return parts_->constant(parts_->tables.code.of(thunk.header()));
}

void GlobalHeap::set_parent(const net::Peer& parent) {
  parts_->tables.parent = parts_->tables.links.id_of(parent);
}

void GlobalHeap::on_woken(uint64_t token) { parts_->demands.on_woken(token & ~kTokenBit); }

void GlobalHeap::on_message(const net::Peer& from, std::string_view bytes) {
  if (is_letter(bytes)) return static_cast<void>(parts_->read_letter(from, bytes));
  parts_->read_message(parts_->tables.links.id_of(from), bytes);
}

bool GlobalHeap::has_entries() const {
  return parts_->copying.findings.exchange().is_used() || parts_->memo_tables.is_used();
}

Time GlobalHeap::push_entries(Time now) {
  const std::scoped_lock lock(parts_->tables.outside_pause);
  return std::min(parts_->copying.findings.exchange().push(now), parts_->memo_tables.push(now));
}

bool GlobalHeap::is_bulk(std::string_view bytes) {
  return is_letter(bytes) || (bytes.size() > 1 && static_cast<Item>(bytes[1]) == Item::Region);
}

bool GlobalHeap::on_bulk(const net::Peer& from, std::string_view bytes) {
  const std::scoped_lock lock(parts_->tables.outside_pause);
  if (is_letter(bytes)) return parts_->read_letter(from, bytes);
  ByteReader in(bytes);
  check_version(in);
  in.byte();
  const PeerId id = parts_->tables.links.id_of(from);
  parts_->tables.links.hear(id);
  parts_->exchange.on_message(id, in.rest());
  return parts_->exchange.is_step_due();
}

void GlobalHeap::on_peer_lost(const net::Peer& peer) {
  const PeerId id = parts_->tables.links.id_of(peer);
  if (id == kSelf) return;
  for (const std::unique_ptr<Component>& component : parts_->components) component->on_peer_lost(id);
}

Time GlobalHeap::step(Time now) {
  Parts& parts = *parts_;
  Links& links = parts.tables.links;
  if (links.has_own()) parts.read_message(kSelf, links.take_own());
  // Cached copies may lead to what was lost, and would fail loans that have a way to it.
  if (now >= parts.forget_at && parts.fetcher.take_loss()) {
    parts.tables.directory.forget_copies();
    parts.forget_at = now + kForgetInterval;
  }
  if (parts.demands.size() > 0) parts.own_results.cut_finished();
  Time next = parts.exchange.step(now);
  parts.forcing.step(now);
  next = std::min(next, parts.demands.step(now));
  next = std::min(next, parts.forcing.next_step(now));
  parts.overruns.step();
  next = std::min(next, parts.memo_claims.step(now));
  parts.memo_tables.drop_unheld();
  parts.copying.trees.step();
  next = std::min(next, parts.copying.findings.step(now));
  next = std::min(next, parts.cycles.step(now));
  if (parts.renew_lapsed_waits()) next = now;
  const uint64_t collections = parts.tables.heap.statistics().major_collections;
  parts.deposits.step();
  parts.gifts.step();
  next = std::min(next, parts.census.step(now));
  parts.fetcher.send_held_back();
  next = std::min(next, links.flush_all(now));
  next = std::min(next, parts.collection.step(now));
  return links.has_own() || parts.tables.heap.statistics().major_collections != collections ? now : next;
}

bool GlobalHeap::is_streaming() const { return parts_->exchange.is_streaming(); }

void GlobalHeap::on_idle() {
  if (has_seals() || !parts_->regions.has_likely()) return;
  const heap::Heap::Access access(parts_->tables.heap);
  parts_->regions.foresee_more();
}

bool GlobalHeap::has_seals() const { return parts_->exchange.seals().has_waiting(); }

bool GlobalHeap::seal() { return parts_->exchange.seals().run(); }

bool GlobalHeap::stream() {
  const std::scoped_lock lock(parts_->tables.outside_pause);
  parts_->exchange.stream();
  return parts_->exchange.is_step_due();
}

void GlobalHeap::set_nodes_per_core(int64_t count) { parts_->collection.set_nodes_per_core(count); }

void GlobalHeap::set_nodes(size_t count) {
  Tables& tables = parts_->tables;
  parts_->guesses.set_sharers(tables.options.self == tables.options.root ? 1 : count - 1);
}

void GlobalHeap::set_key_owners(std::vector<net::Peer> nodes) {
  parts_->memo_tables.set_nodes(std::move(nodes));
}

void GlobalHeap::shed(bool is_overfull) {
  const absl::Cleanup fold = [&] { parts_->tables.placeholders.fold(); };
  if (is_overfull && parts_->tables.drop_unneeded) parts_->tables.drop_unneeded();
  for (const std::unique_ptr<Component>& component : parts_->components) component->shed();
  if (!is_overfull && parts_->collection.task_bytes() > parts_->tables.heap.limit_bytes() / 2) return;
  absl::flat_hash_set<uint64_t> spared = parts_->tables.holds.known_in_flight();
  parts_->collection.remains().spare(spared);
  parts_->tables.copies.evict(spared, parts_->regions.evictions(spared));
  parts_->census.on_eviction();
}

void GlobalHeap::yield_old_recipes() { parts_->tables.routes.yield_indirect(); }

bool GlobalHeap::bale(const std::function<std::optional<machine::BalingPlan>()>& plan) {
  if (is_in_census()) return false;
  // What has a name stays. Most such objects are small and far apart.
  Tables& tables = parts_->tables;
  const size_t long_words = tables.options.packet_bytes == 0 ? 256 : 4;  // Tests fix the size of packets.
  const auto is_long = [&](Value value) {
    return value.is_evaluated() && !value.is_immediate() &&
           (value.kind() == Kind::Array || value.kind() == Kind::Bytes) &&
           value.header().words() >= long_words;
  };
  const bool has_many_names = tables.directory.bytes() > tables.heap.limit_bytes() / 16;
  absl::flat_hash_set<uint64_t> spared = tables.holds.known_in_flight();
  tables.copies.for_each([&](const Placeholder& /*record*/, Value copy) { spared.insert(copy.bits); });
  // A lazy array stays in any case, and would come again with the next thunk that mentions it.
  parts_->copying.thunks.for_each(
      [&](const ThunkCopies::Copy& copy) { spared.insert(follow(copy.value).bits); });
  tables.directory.forget_values([&](Entry entry) {
    const Value value = tables.directory.value(entry);
    return value.is_evaluated() && !value.is_immediate() &&
           (has_many_names || value.kind() == Kind::Bytes || is_long(value)) &&
           !spared.contains(value.bits) && !parts_->copying.trees.has_recipe(value);
  });
  parts_->regions.origins().forget_own();
  parts_->dropped_inputs.clear();
  // An overrun could not find its name through a bale.
  constexpr int64_t kLimitPerGrownObject = 2048;
  const auto most_objects = static_cast<int64_t>(tables.heap.limit_bytes()) / kLimitPerGrownObject;
  const std::vector<heap::Handle> grown =
      GrownNames(tables, parts_->copying.thunks, {}, most_objects).handles();
  const std::vector<Entry> boxed = tables.directory.box_values([&](Entry entry) {
    const Value value = tables.directory.value(entry);
    return is_long(value) && !spared.contains(value.bits) && !parts_->copying.trees.has_recipe(value);
  });
  const absl::Cleanup unbox = [&] { tables.directory.unbox_values(boxed); };
  machine::Baler baler(parts_->tables.machine);
  if (const std::optional<machine::BalingPlan> made = plan())
    baler.run(*made, [](Header remote, size_t field) {
      return remote == Card::kHeader && field == Card::kOriginal;
    });
  tables.placeholders.fold();
  return true;
}

void GlobalHeap::deposit(std::span<const net::Peer> candidates, bool insists) {
  std::vector<PeerId> peers;
  for (const net::Peer& peer : candidates) peers.push_back(parts_->tables.links.id_of(peer));
  parts_->deposits.start(std::move(peers), insists);
}

bool GlobalHeap::is_depositing() const { return !parts_->deposits.is_idle(); }

bool GlobalHeap::has_deposit_missed_peer() const { return parts_->deposits.has_missed_peer(); }

void GlobalHeap::accept_deposits(size_t ceiling_bytes) { parts_->deposits.set_ceiling(ceiling_bytes); }

void GlobalHeap::begin_census() { parts_->census.begin(); }

void GlobalHeap::cut_census_short() { parts_->census.cut_short(); }

bool GlobalHeap::is_census_due() const { return parts_->census.is_due(); }

bool GlobalHeap::is_in_census() const { return parts_->census.is_open(); }

void GlobalHeap::set_wait_for_turns(Duration total) { parts_->cycles.set_wait_for_turns(total); }

std::string GlobalHeap::standstill(std::optional<machine::TaskId> root) {
  return parts_->cycles.standstill(root);
}

Innards GlobalHeap::innards() {
  std::vector<Component*> components;
  for (const std::unique_ptr<Component>& component : parts_->components)
    components.push_back(component.get());
  return {
      parts_->tables,    parts_->severances,
      parts_->copying,   parts_->regions,
      parts_->demands,   std::move(components),
      parts_->constants, [this](uint32_t code) { return parts_->constant(parts_->tables.code.at(code)); }};
}

void GlobalHeap::collect() { parts_->tables.heap.collect(true); }

void GlobalHeap::drop_references(uint64_t seed, uint32_t one_in) {
  parts_->tables.holds.drop_some(seed, one_in);
}

void GlobalHeap::observe(const std::function<void(const net::Peer&, uint64_t, Value)>& see) const {
  const Tables& tables = parts_->tables;
  for (const Entry entry : tables.directory.entries()) {
    const Address address = tables.directory.address(entry);
    see(tables.links.peer(address.origin), address.slot, tables.directory.value(entry));
  }
}

Duration GlobalHeap::repeated_work() const { return parts_->overruns.blamed(); }

const Counters& GlobalHeap::counters() const { return parts_->tables.counters; }

uint64_t GlobalHeap::count_reruns() { return parts_->reruns.count() + parts_->overruns.count_duplicates(); }

size_t GlobalHeap::table_bytes() const {
  const Tables& tables = parts_->tables;
  const size_t bytes = tables.directory.bytes() + tables.placeholders.bytes() +
                       tables.copies.size() * sizeof(Placeholder) +
                       parts_->copying.thunks.size() * sizeof(ThunkCopies::Copy) + tables.holds.bytes() +
                       tables.routes.bytes() + parts_->dropped_inputs.bytes() +
                       parts_->copying.findings.bytes() + parts_->regions.bytes();
  // Even tables that are nearly empty take their first blocks.
  constexpr size_t kFixedBytes = size_t{1} << 20;
  return bytes - std::min(bytes, kFixedBytes);
}

Sizes GlobalHeap::sizes() const {
  const Tables& tables = parts_->tables;
  return {tables.directory.capacity(), tables.placeholders.size(), tables.copies.size()};
}

}  // namespace lazuli::graph
