#include "graph/protocol/fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "graph/hints/reading/read_ahead.h"
#include "graph/hints/reading/redirects.h"
#include "graph/repair/sightings.h"

namespace lazuli::graph {

namespace {

using Direct = Placeholder::Direct;
using Repair = Placeholder::Repair;
using Interest = Placeholder::Interest;
using Relay = Placeholder::Relay;
using Role = Placeholder::Role;

constexpr size_t kEvictableBytes = 1024;
constexpr uint8_t kMaxRedirects = 12;
constexpr int64_t kMostSurplus = 4096;
constexpr uint8_t kMaxRounds = 8;

}  // namespace

void Fetcher::want(Value remote, bool demanded, uint64_t task) {
  const std::optional<RemoteKind> kind = machine::remote_kind(remote);
  if (!kind) return;
  switch (*kind) {
    case RemoteKind::Placeholder:
      return want(tables_.placeholders.of(remote), demanded, task);
    case RemoteKind::Tripwire: {
      const Value next = Tripwire::next(remote);
      tables_.machine.resolve(remote, Tripwire::value(remote));
      return fetch_ahead(tables_.placeholders.of(next), true);
    }
    case RemoteKind::Reference:
      return buyer_.want(remote, task);
    case RemoteKind::Receipt:
    case RemoteKind::BaleEntry:
      return want_spilled_(remote, demanded);
    // Their owners resolve these unasked.
    case RemoteKind::Share:
    case RemoteKind::TableWait:
    case RemoteKind::FindingWait:
    case RemoteKind::StandIn:
    case RemoteKind::Card:
      return;
  }
}

void Fetcher::want(Placeholder* record, bool demanded, uint64_t task) {
  if (record == nullptr) return;
  // Until a recipe is used, only a spark that is garbage can get there.
  if (record->hold.is_let_go && !demanded && tables_.counters.repairs == 0) return;
  if (tables_.placeholders.find(record->carrier) != nullptr) tables_.code.at(record->code).is_shared = true;
  const Interest before = record->interest;
  record->interest = std::max(before, demanded ? Interest::Demanded : Interest::Wanted);
  const bool is_new = before == Interest::None;
  if (is_new && record->role != Role::Spark && record->role != Role::Branch)
    ++tables_.counters.fetch_round_trips;
  if (demanded && before != Interest::Demanded) {
    demanded_.push_back(Placeholders::id(*record));
    if (record->is_asked()) tables_.links.add(record->request.peer, Item::Demand).varint(demanded_.back());
  }
  if (!is_new && record->is_asked()) return;
  note_miss(tables_.placeholders, *record);
  const std::vector<Placeholder*> followers = scattered_followers(tables_.placeholders, *record);
  for (Placeholder* follower : followers) fetch_ahead(follower, false);
  const auto earners = is_new ? purses_.earn(*record, task) : std::vector<std::shared_ptr<Purse>>();
  for (const std::shared_ptr<Purse>& purse : earners)
    spend(purse, may_ask_unwanted(record) ? record : nullptr);
  if (!record->is_asked()) ask(*record);
}

void Fetcher::spend(const std::shared_ptr<Purse>& purse, Placeholder* awaited) {
  for (auto& [record, fetch] : purses_.spend(purse, awaited)) send(*record, record->source, std::move(fetch));
}

void Fetcher::enter(Value remote, bool demanded, uint64_t task) {
  Placeholder* record = tables_.placeholders.of(remote);
  if (record != nullptr) record->reading.is_entered = true;
  want(remote, demanded, task);
}

bool Fetcher::may_ask_unwanted(const Placeholder* record) {
  // The others have no address to ask for, and a link that led to a value may lead to one of them by now.
  if (record == nullptr || (record->role != Role::Value && !record->is_lent())) return false;
  return !record->is_asked() && !record->is_in_repair() && !tables_.links.is_suspected(record->source);
}

void Fetcher::look_at(Placeholder* record) {
  if (!may_ask_unwanted(record)) return;
  note_miss(tables_.placeholders, *record);
  send(*record, record->source, {.address = record->address, .is_ahead = true, .only_looks = true});
}

void Fetcher::fetch_ahead(Placeholder* record, bool grows) {
  if (!may_ask_unwanted(record)) return;
  if (grows) note_miss(tables_.placeholders, *record);
  send(*record, record->source, {.address = record->address, .is_ahead = true});
}

void Fetcher::ask(Placeholder& record) {
  if (record.role == Role::Overrun) return ask_for_overrun(record);
  if (!record.is_in_repair()) {
    if (record.takes_shortcut() && tables_.links.is_suspected(record.source)) turn_to_holder(record);
    if (record.source != kNoPeer && !tables_.links.is_suspected(record.source)) {
      return send(record, record.source,
                  {.address = record.address, .is_constant = record.role == Role::Constant});
    }
    record.state = Repair{};
  }
  if (record.is_lent()) return recall(record);
  unbind_if_varying(record);
  spread_sightings(tables_);
  Repair& repair = std::get<Repair>(record.state);
  for (; std::optional<Anchor> anchor = waypoints_.anchor(record.route(), repair.failures - 1);
       ++repair.failures) {
    if (ask_anchor(record, std::move(*anchor))) return;
  }
  // It may have given way in a cycle that another repair was to blame for.
  if (std::exchange(repair.gave_way, false) && Routes::has_recipe(record.route()) &&
      ++repair.rounds < kMaxRounds) {
    repair.failures = 1;
    return ask(record);
  }
  const PeerId origin = record.address.origin;
  if (record.role != Role::Value || !record.address || origin == kSelf || origin == record.source ||
      tables_.links.is_suspected(origin)) {
    return give_up(record);
  }
  record.source = origin;
  send(record, origin, {.address = record.address});
}

// Its route has the evaluation that was set aside, and then the name of the copy.
void Fetcher::ask_for_overrun(Placeholder& record) {
  std::optional<Anchor> name = tables_.routes.anchor(record.route(), 1);
  if (name && !record.is_in_repair() && !tables_.links.is_suspected(name->peer)) {
    send(record, name->peer, {.address = name->address, .path = std::move(name->path), .is_overrun = true});
    return repairs_.push_back(Placeholders::id(record));
  }
  const std::optional<Value> own = tables_.routes.anchor(record.route(), 0).value_or(Anchor{}).value;
  if (!own) return give_up(record);
  if (!own->is_evaluated()) tables_.directory.set(tables_.directory.name(*own), Flag::Settled);
  ++tables_.counters.resumed_copies;
  tables_.placeholders.resolve(record, *own);
}

// An anchor in this heap is asked like any other, by a message that does not leave the node.
bool Fetcher::ask_anchor(Placeholder& record, Anchor anchor) {
  if (anchor.value) {
    if (anchor.value->is_immediate()) {
      anchor.path.empty() ? tables_.placeholders.resolve(record, *anchor.value) : give_up(record);
      return true;
    }
    const Entry entry = tables_.directory.name(*anchor.value);
    if (!anchor.value->is_evaluated() && anchor.value->header().is_thunk() &&
        !tables_.directory.has(entry, Flag::Settled)) {
      tables_.directory.set(entry, Flag::Settled);
      ++tables_.counters.repairs;
      reruns_.expect(*anchor.value);
    }
    anchor.address = tables_.directory.address(entry);
    tables_.holds.add(kSelf, entry);
    tables_.placeholders.set_hold(record, kNoPeer, {});
  }
  if (!anchor.address || tables_.links.is_suspected(anchor.peer)) return false;
  const bool is_open = open_ways_.try_open(record, anchor);
  if (is_open) send(record, anchor.peer, {.address = anchor.address, .path = std::move(anchor.path)});
  // The walk must not keep what it has passed, which may be a stream.
  if (anchor.value) tables_.placeholders.release(kSelf, anchor.address);
  return is_open;
}

void Fetcher::send(Placeholder& record, PeerId to, Fetch fetch) {
  tables_.placeholders.open_request(record, to);
  fetch.request = Placeholders::id(record);
  fetch.is_demanded = record.is_demanded();
  fetch.is_repair = record.is_in_repair();
  if (fetch.is_repair) repairs_.push_back(fetch.request);
  fetch.was_dropped = record.was_dropped;

  const Direct* direct = record.direct();
  if ((direct != nullptr && direct->redirects >= kMaxRedirects) || record.is_lent() || fetch.is_overrun)
    fetch.serving = Fetch::Serving::Direct;
  if (record.is_relayed()) fetch.serving = Fetch::Serving::Relay;
  if (fetch.budget_bytes == 0) size_fetch(tables_.placeholders, record, fetch);

  if (is_doomed(record)) return held_back_.push_back({record.request.count, std::move(fetch)});
  fetch.write(tables_.links, to);
}

bool Fetcher::is_doomed(const Placeholder& record) const {
  const Entry entry = record.address ? tables_.directory.find(record.address) : kNoEntry;
  return tables_.directory.is_doomed(entry) && tables_.placeholder_at(entry) == &record;
}

void Fetcher::send_held_back() {
  std::erase_if(held_back_, [&](HeldBack& held) {
    const Placeholder* record = tables_.placeholders.find(held.fetch.request);
    if (record == nullptr || !record->is_asked() || record->request.count != held.requests) return true;
    if (is_doomed(*record)) return false;
    held.fetch.is_demanded = record->is_demanded();
    held.fetch.write(tables_.links, record->request.peer);
    return true;
  });
}

void Fetcher::recall(Placeholder& record) {
  const std::optional<Anchor> anchor = tables_.routes.anchor(record.route(), 0);
  if (!anchor || !anchor->value || *anchor->value == record.remote) return give_up(record);
  const Value recipe = *anchor->value;
  // The collector evaluates selectors, so a recipe need not be a thunk any more.
  const bool is_thunk = !recipe.is_evaluated() && recipe.header().is_thunk();
  Directory& directory = tables_.directory;
  // If a living borrower fails one that has come back before, it may need what is lost here too. It would be
  // lent and fail without end, so it is left until something needs it.
  const Entry entry = record.address ? directory.find(record.address) : kNoEntry;
  const bool fails_again = record.is_in_repair() && !tables_.links.is_suspected(record.source) &&
                           entry != kNoEntry && directory.has(entry, Flag::Settled);
  const bool is_idle_spark = is_thunk && record.role == Role::Spark && !record.is_demanded() && !fails_again;
  const bool needs_address = unbind_if_varying(record);
  if (is_thunk)
    directory.set(needs_address ? directory.add(recipe) : directory.bind(record.address, recipe),
                  Flag::Settled);
  tables_.placeholders.resolve(record, recipe);
  ++tables_.counters.repairs;
  if (is_thunk) reruns_.expect(recipe);
  if (is_idle_spark) tables_.host.respark(recipe);
}

bool Fetcher::unbind_if_varying(const Placeholder& record) {
  if (!record.address || !Routes::is_varying(record.route())) return false;
  const Entry entry = tables_.directory.find(record.address);
  if (entry == kNoEntry) return true;
  if (tables_.placeholder_at(entry) != &record || tables_.directory.has(entry, Flag::Pinned)) return false;
  tables_.directory.unbind(entry);
  return true;
}

bool Fetcher::has_own_recipe(const Placeholder& record) {
  const std::optional<Anchor> anchor = tables_.routes.anchor(record.route(), 0);
  return anchor && anchor->value && *anchor->value != record.remote;
}

bool Fetcher::take_back(PeerId borrower) {
  const uint64_t before = tables_.counters.loans_taken_back;
  for (const Id id : tables_.placeholders.ids()) {
    Placeholder* record = tables_.placeholders.find(id);
    if (record == nullptr || record->source != borrower || record->is_in_repair()) continue;
    // A thunk that others have come to read is shared, and is evaluated once.
    const bool is_private = record->role == Role::Loan && record->carrier != 0 && !record->is_wanted();
    if ((record->role != Role::Spark || record->hold.is_let_go) && !is_private) continue;
    if (!has_own_recipe(*record)) continue;
    recall(*record);
    ++tables_.counters.loans_taken_back;
  }
  return tables_.counters.loans_taken_back != before;
}

void Fetcher::turn_to_holder(Placeholder& record) {
  record.source = record.hold.peer;
  record.state = Direct{.redirects = kMaxRedirects};
}

void Fetcher::give_up(Placeholder& record) {
  spdlog::debug("no way is left to slot {} of {}, after {} tries: role {}, source {}", record.address.slot,
                record.address.origin, record.failures(), static_cast<int>(record.role), record.source);
  has_loss_ = true;
  tables_.placeholders.resolve(record, make_lost(tables_.heap));
}

void Fetcher::fail_over(Placeholder& record, bool gives_way) {
  spdlog::debug("slot {} of {} is lost, at try {}: role {}, source {}, holder {}", record.address.slot,
                record.address.origin, record.failures(), static_cast<int>(record.role), record.source,
                static_cast<int>(record.hold.peer));
  tables_.placeholders.cancel_request(record);
  if (Repair* repair = std::get_if<Repair>(&record.state)) {
    ++repair->failures;
    repair->gave_way = repair->gave_way || gives_way;
  } else if (Direct& direct = std::get<Direct>(record.state);
             direct.redirected_by != kNoPeer && record.source != direct.redirected_by) {
    // A relay need not have kept its copy.
    record.source = direct.redirected_by;
    if (std::exchange(direct.relay, Relay::None) != Relay::Followed) direct.redirects = kMaxRedirects;
  } else if (record.takes_shortcut()) {
    turn_to_holder(record);
  } else {
    record.state = Repair{.gave_way = gives_way};
  }
  if (record.is_wanted() || record.role == Role::Spark) ask(record);
}

Placeholder* Fetcher::open_record(Id request, PeerId peer) {
  Placeholder* record = tables_.placeholders.find(request);
  return record != nullptr && record->request.peer == peer ? record : nullptr;
}

void Fetcher::on_reply(ByteReader& in, PeerId from) {
  Placeholder* record = open_record(in.varint(), from);
  // Even a packet that comes too late holds references, and perhaps loans.
  if (record == nullptr) return static_cast<void>(read_reply(in, from, {}, {}));

  // Unpacking may end the record, and its hold may have to outlast that.
  tables_.placeholders.close_request(*record);
  const Id request = Placeholders::id(*record);
  const Placeholder asked = *record;
  const Value route = record->route();
  record->hold.peer = kNoPeer;
  Reply reply;
  try {
    reply = read_reply(in, from, asked, route);
  } catch (const Error&) {
    // The link is about to break, and then only open requests are repaired.
    if (Placeholder* unread = tables_.placeholders.find(request)) {
      tables_.placeholders.set_hold(*unread, asked.hold.peer, asked.hold.address);
      tables_.placeholders.open_request(*unread, from);
    }
    throw;
  }

  record = tables_.placeholders.find(request);
  if (record != nullptr) {
    tables_.placeholders.set_hold(*record, asked.hold.peer, asked.hold.address);
    const bool will_do =
        reply.value.is_evaluated() || !record->is_in_repair() || machine::is_failure(reply.value);
    if (is_lost(reply.value) || reply.value == asked.remote || !will_do) return fail_over(*record);
    record->hold.peer = kNoPeer;
    // Another thunk came in its place, as a selector's field does, and must not take over its address.
    if (const Entry entry = tables_.directory.find(asked.remote);
        entry != kNoEntry && !reply.value.is_evaluated())
      tables_.directory.set(entry, Flag::Spent);
    if (!reply.value.is_evaluated()) unbind_if_varying(*record);
    tables_.placeholders.resolve(*record, reply.value);
  }
  keep(asked, route, reply);
  if (asked.reading.purse) {
    asked.reading.purse->credit_bytes -= static_cast<int64_t>(reply.bytes);
    if (!asked.is_wanted() || asked.reading.purse->requests[from] == request) spend(asked.reading.purse);
  }
  if (reply.next.is_evaluated()) return;
  if (asked.is_wanted()) return fetch_ahead(tables_.placeholders.of(reply.next), true);
  if (reply.value.is_evaluated()) {
    // Nothing has seen the link yet, so it can still be led through a tripwire.
    *asked.remote.object() = abi::kAlias.bits;
    tables_.heap.write(asked.remote.pointer(0), tables_.placeholders.make_tripwire(reply.value, reply.next));
  }
}

Fetcher::Reply Fetcher::read_reply(ByteReader& in, PeerId from, const Placeholder& asked, Value route) {
  const size_t before = in.rest().size();
  Reply reply{.value = unpacker_.unpack_reply(in, from, route), .bytes = before - in.rest().size()};
  Frontier& frontier = unpacker_.last_yield().frontier;
  if (Frontier* source = asked.reading.frontier.get()) {
    const size_t extras = unpacker_.last_yield().extras;
    source->extras += extras;
    const bool is_loan = extras == 0 && !reply.value.is_evaluated();
    if (is_loan || source->lender == from) source->lender = is_loan ? from : kNoPeer;
  }

  if (asked.reading.wish.goes_on) frontier.bytes = reply.bytes;
  if (asked.role == Role::Spark || !reply.value.is_evaluated()) frontier.bytes = 0;
  // The source sends again all that is below what was dropped. In a graph, that is all of the graph.
  const bool is_vain = unpacker_.last_yield().surplus > kMostSurplus;
  if (is_vain) frontier.bytes = 0;
  if (is_vain && asked.reading.purse) asked.reading.purse->is_closed = true;
  const bool is_scan = !is_vain && (asked.reading.wish.goes_on || asked.reading.wish.order == Order::Spine);
  if (is_scan && reply.bytes >= kLargePacketBytes && !frontier.members.empty()) {
    const Placeholder* next =
        tables_.placeholders.find(asked.reading.wish.goes_on ? frontier.members.front() : frontier.spine);
    if (next != nullptr) reply.next = next->remote;
  }
  // What follows something that was dropped has been too, though the source has only now named it.
  for (const Id member :
       asked.was_dropped&& asked.reading.wish.goes_on ? frontier.members : std::vector<Id>()) {
    Placeholder* record = tables_.placeholders.find(member);
    if (record != nullptr && record->source == from && record->is_ready()) record->was_dropped = true;
  }
  // A relay knows what it has sent, and no other node does.
  for (const Id member : asked.is_relayed() ? frontier.members : std::vector<Id>()) {
    Placeholder* record = tables_.placeholders.find(member);
    if (record != nullptr && record->source == from && !record->is_in_repair())
      record->direct()->relay = std::max(record->relay(), Relay::Given);
  }
  // Like an input, a constant is read by many nodes, each starting from the same small packet.
  frontier.is_input = asked.role == Role::Constant;
  frontier.is_common = asked.is_common();
  if (frontier.is_common) note_common(tables_, asked, from, reply.value, frontier);
  purses_.add(std::move(frontier), asked);
  return reply;
}

void Fetcher::keep(const Placeholder& asked, Value route, const Reply& reply) {
  const bool is_structure = reply.value.is_evaluated() && !reply.value.is_immediate() &&
                            (reply.value.header().pointer_count() > 0 || asked.was_dropped);
  const Entry entry = is_structure ? tables_.directory.find(reply.value) : kNoEntry;
  // This node's own bytes may be the digits of an Integer, which must not be evicted.
  const bool is_copy = entry != kNoEntry && (tables_.directory.address(entry).origin != kSelf ||
                                             (asked.was_dropped && reply.value.kind() != Kind::Bytes));
  if (is_copy && asked.role == Role::Spark && unpacker_.last_yield().is_partial)
    tables_.directory.set(entry, Flag::Partial);
  if (asked.hold.peer == kNoPeer) return;
  if (is_copy && !asked.is_in_repair() &&
      (reply.bytes >= kEvictableBytes || unpacker_.last_yield().is_partial)) {
    return tables_.copies.add(reply.value, asked, route);
  }
  tables_.placeholders.release(asked.hold.peer, asked.hold.address);
}

// Not in a repair.
void Fetcher::change_source(Placeholder& record, PeerId source, Relay relay) {
  tables_.placeholders.set_route(record,
                                 tables_.routes.through_peer(record.source, record.address, record.route()));
  auto& direct = std::get<Direct>(record.state);
  direct.relay = relay;
  direct.redirected_by = std::exchange(record.source, source);
  ++direct.redirects;
}

// The rest of a loan's frontier is probably the same structure, which should all come from one node.
void Fetcher::follow_relay(const Placeholder& record) {
  constexpr size_t kMaxMembers = 1024;
  if (!record.reading.frontier || !record.reading.frontier->is_input ||
      record.reading.frontier->members.size() > kMaxMembers)
    return;
  for (const Id member : record.reading.frontier->members) {
    Placeholder* other = tables_.placeholders.find(member);
    if (other == nullptr || other->role != Role::Value ||
        other->source != std::get<Direct>(record.state).redirected_by || other->is_asked() ||
        other->is_in_repair() || other->direct()->redirects > 0)
      continue;
    change_source(*other, record.source, Relay::Followed);
  }
}

void Fetcher::on_redirect(ByteReader& in, PeerId from) {
  Placeholder* record = open_record(in.varint(), from);
  const PeerId source = tables_.links.read_peer(in, from);
  const bool is_relay = in.byte() != 0;
  // No repair is redirected, so that was the answer to an earlier request.
  if (record == nullptr || record->is_in_repair()) return;
  tables_.placeholders.close_request(*record);
  change_source(*record, source, is_relay ? Relay::Given : Relay::None);
  if (is_relay) follow_relay(*record);
  record->is_wanted() ? ask(*record) : look_at(record);
}

void Fetcher::on_moved(ByteReader& in, PeerId from) {
  const Entry entry = tables_.directory.find(tables_.links.read_address(in, from));
  const PeerId source = tables_.links.read_peer(in, from);
  Placeholder* record = tables_.placeholder_at(entry);
  if (record == nullptr || record->role != Role::Value || record->source != from || record->is_asked() ||
      record->is_in_repair() || record->direct()->redirects >= kMaxRedirects || source == kSelf) {
    return;
  }
  change_source(*record, source, record->relay());
}

void Fetcher::on_decline(ByteReader& in, PeerId from) {
  Placeholder* record = open_record(in.varint(), from);
  if (record == nullptr) return;
  tables_.placeholders.close_request(*record);
  if (record->is_wanted()) ask(*record);
}

// The thunks that went with a lost spark come back with it. Otherwise the spark would follow them to a peer
// that has returned without them, and this node would evaluate each for that peer.
void Fetcher::on_peer_lost(PeerId peer) {
  for (const Id id : tables_.placeholders.ids()) {
    Placeholder* record = tables_.placeholders.find(id);
    if (record == nullptr || record->role != Role::Loan || record->source != peer || record->is_in_repair() ||
        record->is_asked() || open_record(record->carrier, peer) == nullptr)
      continue;
    if (has_own_recipe(*record)) recall(*record);
  }
  for (const Id id : tables_.placeholders.ids()) {
    if (Placeholder* record = open_record(id, peer)) {
      tables_.placeholders.close_request(*record);
      fail_over(*record);
    }
  }
}

}  // namespace lazuli::graph
