#include "graph/names/placeholders.h"

#include <utility>

namespace lazuli::graph {

Placeholder& Placeholders::make(const Placeholder& record, Value route) {
  const Id id = records_.add(record);
  const Value remote = machine_.make_remote(1, 1);
  remote.pointer(0) = route;
  remote.raw(0) = id;
  records_[id].remote = remote;
  young_.push_back(id);
  return records_[id];
}

Placeholder* Placeholders::of(Value value) {
  return machine::remote_kind(value) == RemoteKind::Placeholder ? records_.find(value.raw(0)) : nullptr;
}

std::shared_ptr<Frontier> Placeholders::add_frontier(Frontier frontier) {
  if (frontier.members.empty()) return nullptr;
  auto shared = std::make_shared<Frontier>(std::move(frontier));
  for (size_t index = 0; index < shared->members.size(); ++index) {
    if (Placeholder* record = records_.find(shared->members[index])) {
      record->reading.frontier = shared;
      record->reading.index = index;
    }
  }
  return shared;
}

void Placeholders::set_hold(Placeholder& record, PeerId holder, Address held) {
  if (record.hold.peer != kNoPeer) release(record.hold.peer, record.hold.address);
  record.hold.peer = holder;
  record.hold.address = held;
}

void Placeholders::take_hold(Placeholder& record, PeerId sender, bool must_ask) {
  if (must_ask) links_.write_address(links_.add(sender, Item::Hold), record.address, sender);
  set_hold(record, sender, record.address);
  record.hold.is_let_go = record.hold.is_severed = false;
}

void Placeholders::release(PeerId holder, Address address) {
  if (!links_.is_suspected(holder)) links_.write_address(links_.add(holder, Item::Release), address, holder);
}

void Placeholders::open_request(Placeholder& record, PeerId peer) {
  record.request.peer = peer;
  ++record.request.count;
  links_.watch(peer);
}

void Placeholders::close_request(Placeholder& record) {
  links_.unwatch(std::exchange(record.request.peer, kNoPeer));
}

void Placeholders::cancel_request(Placeholder& record) {
  if (!record.is_asked()) return;
  links_.add(record.request.peer, Item::Cancel).varint(id(record));
  close_request(record);
}

void Placeholders::resolve(Placeholder& record, Value value) {
  const Value remote = record.remote;
  let_go(record);
  records_.erase(id(record));
  machine_.resolve(remote, value);
}

Value Placeholders::make_tripwire(Value value, Value next) {
  const Value remote = machine_.make_remote(2, 0, RemoteKind::Tripwire);
  remote.pointer(0) = value;
  remote.pointer(1) = next;
  tripwires_.add({remote});
  return remote;
}

void Placeholders::remove_empty_tripwires() {
  const auto is_gone = [&](const Laid& laid) {
    if (Tripwire::is(laid.value) && !Tripwire::value(laid.value).is_evaluated())
      machine_.resolve(laid.value, Tripwire::value(laid.value));
    return !Tripwire::is(laid.value);
  };
  tripwires_.visit([] { return true; }, is_gone);
}

void Placeholders::let_go(Placeholder& record) {
  cancel_request(record);
  set_hold(record, kNoPeer, {});
  record.interest = Placeholder::Interest::None;
}

void Placeholders::let_go_of_unreached(const heap::Collector& collector) {
  std::vector<Id> ids = std::exchange(young_, {});
  if (collector.is_major()) ids = records_.ids();
  for (const Id id : ids) {
    if (!records_.has(id)) continue;
    Value& remote = records_.storage().remote(decltype(records_)::index_of(id));
    if (!collector.survives(remote)) {
      Placeholder* record = &records_[id];
      if (record->role == Placeholder::Role::Spark && record->is_asked()) ++counters_.loans_cancelled;
      // One that was only lent on is dropped as soon as its first lender finds a shorter way.
      if (record->role == Placeholder::Role::Loan && record->carrier != 0 && record->address.origin == kSelf)
        dropped_loans_.insert(record->code);
      if (record->is_demanded()) lapsed_.push_back(id);
      let_go(*record);
      record->hold.is_let_go = true;
      unreached_.push_back(id);
    } else if (collector.is_young(remote)) {
      young_.push_back(id);
    }
  }
}

void Placeholders::sweep(const heap::Collector& collector) {
  for (const Id id : std::exchange(unreached_, {})) {
    if (!collector.survives(records_[id].remote)) {
      records_.erase(id);
    } else if (collector.is_young(records_[id].remote)) {
      young_.push_back(id);
    }
  }
  tripwires_.sweep(collector);
  if (collector.is_major()) std::erase_if(lapsed_, [&](Id id) { return records_.find(id) == nullptr; });
}

}  // namespace lazuli::graph
