#include "graph/thunks/thunk_copies.h"

#include <algorithm>
#include <utility>

#include "graph/tables.h"
#include "graph/thunks/small_value.h"

namespace lazuli::graph {
namespace {

// At both ends, with the release that follows. A guess keeps a simulation repeatable.
constexpr Duration kTellCost = 250ns;

}  // namespace

// How long a thunk may take, if repeating it is to be better than waiting for it.
Duration ThunkCopies::cheap_for(PeerId reader) {
  if (std::exchange(last_reader_, reader) != reader) {
    const Duration round_trip = tables_.host.estimate(tables_.links.peer(reader)).round_trip;
    last_cheap_ = std::clamp(round_trip, Costs::kCheap, Costs::kCheapIfTold);
  }
  return last_cheap_;
}

bool ThunkCopies::suits(Value object, Header header, PeerId reader) {
  if (header.kind() != Kind::Thunk || reader == kSelf) return false;
  const Costs::Verdict& verdict = tables_.costs.verdict(tables_.code.of(header).number);
  return verdict.growth != Costs::Growth::Stream &&
         verdict.dearest < (verdict.is_told ? Costs::kCheapIfTold : cheap_for(reader)) &&
         (tables_.links.peer(reader) != tables_.options.root || is_closed(object, header, reader));
}

// A thunk's variables have no route, and the root has no lender to fall back on if one is lost.
bool ThunkCopies::is_closed(Value thunk, Header header, PeerId reader) const {
  const Directory& directory = tables_.directory;
  return std::ranges::all_of(std::span(&thunk.pointer(0), header.pointers()), [&](Value variable) {
    const Value value = follow(variable);
    const Entry entry = is_leaf(value) ? kNoEntry : directory.find(value);
    return is_leaf(value) || (entry != kNoEntry && directory.address(entry).origin == reader);
  });
}

std::optional<Value> ThunkCopies::send(Entry entry, Value thunk, Header header, PeerId reader) {
  const Value copy = tables_.heap.allocate(header);
  std::copy_n(thunk.object() + 1, header.words() - 1, copy.object() + 1);
  std::atomic_thread_fence(std::memory_order_acquire);
  if (thunk.header() != header) return std::nullopt;

  Directory& directory = tables_.directory;
  tables_.holds.add(reader, entry);
  ++tables_.counters.thunks_copied;
  if (directory.has(entry, Flag::Repeated)) return copy;
  directory.set(entry, Flag::Repeated);
  directory.set(entry, Flag::Shared);
  (tables_.heap.is_young(thunk) ? young_ : open_)
      .push_back({thunk, directory.address(entry), kNoPeer, tables_.code.of(header).number});
  return copy;
}

void ThunkCopies::on_received(Entry entry, Value thunk, bool is_new, PeerId sender) {
  Directory& directory = tables_.directory;
  const Copy copy{thunk, directory.address(entry), sender, tables_.code.of(thunk.header()).number};
  if (!is_new) return release(copy);
  vouch(copy.code);
  directory.set(entry, Flag::Repeated);
  directory.set(entry, Flag::Shared);
  directory.add_reader(entry, sender);
  (tables_.heap.is_young(thunk) ? young_ : open_).push_back(copy);
}

void ThunkCopies::vouch(CodeNumber code) {
  if (tables_.costs.vouch(code)) tables_.sampler.renew_credit();
}

void ThunkCopies::keep_grown(const Copy& copy, bool is_new) {
  is_new ? (tables_.heap.is_young(copy.value) ? young_ : grown_).push_back(copy) : release(copy);
}

void ThunkCopies::release(const Copy& copy) {
  if (copy.holder != kNoPeer) tables_.placeholders.release(copy.holder, copy.address);
}

std::optional<ThunkCopies::Copy> ThunkCopies::take(Value blackhole) {
  for (std::vector<Copy>* list : {&young_, &open_}) {
    const auto found = std::ranges::find_if(
        *list, [&](const Copy& copy) { return copy.value == blackhole && copy.holder != kNoPeer; });
    if (found == list->end()) continue;
    const Copy copy = std::exchange(*found, list->back());
    list->pop_back();
    return copy;
  }
  return std::nullopt;
}

void ThunkCopies::tell(PeerId to, Address address, std::string_view value) {
  if (tables_.links.is_suspected(to)) return;
  ByteWriter& out = tables_.links.add(to, Item::Value);
  tables_.links.write_address(out, address, to);
  out.raw(value);
  if (std::ranges::find(told_, to) == told_.end()) told_.push_back(to);
}

void ThunkCopies::tell_readers(Entry entry, std::string_view value, PeerId except) {
  const Address address = tables_.directory.address(entry);
  tables_.directory.for_each_holder(entry, [&](PeerId peer) {
    if (peer != except && peer != kSelf) tell(peer, address, value);
  });
}

void ThunkCopies::give(Value object, Value value) {
  if (object.is_evaluated()) return;
  if (Placeholder* record = tables_.placeholders.of(object)) {
    if (record->role != Placeholder::Role::Spark) tables_.placeholders.resolve(*record, value);
  } else if (object.header().is_thunk() && tables_.machine.try_claim(object)) {
    tables_.machine.resolve(object, value);
  }
}

void ThunkCopies::on_value(ByteReader& in, PeerId from) {
  Directory& directory = tables_.directory;
  const Entry entry = directory.find(tables_.links.read_address(in, from));
  const std::string_view rest = in.rest();
  const Value value = read_small_value(in, tables_.heap);
  if (entry == kNoEntry) return;
  give(directory.value(entry), value);
  // What comes from below goes up with the next scan, and what comes from above has no need to.
  if (!directory.has(entry, Flag::Repeated) || directory.is_held_by(entry, from)) {
    return pace_.on_change();
  }
  directory.clear(entry, Flag::Repeated);
  tell_readers(entry, rest.substr(0, rest.size() - in.rest().size()), from);
}

bool ThunkCopies::settle(const Copy& copy, Value value) {
  scratch_.clear();
  if (!write_small_value(scratch_, value)) return copy.holder == kNoPeer;
  Directory& directory = tables_.directory;
  const Entry entry = directory.find(copy.address);
  const Duration saved = tables_.costs.verdict(copy.code).elapsed;
  if (entry == kNoEntry || directory.has(entry, Flag::Repeated)) {
    if (copy.holder != kNoPeer && saved > 2 * kTellCost) tell(copy.holder, copy.address, scratch_.view());
    int64_t readers = 0;
    if (entry != kNoEntry) directory.for_each_holder(entry, [&](PeerId /*peer*/) { ++readers; });
    if (readers > 0 && saved > readers * kTellCost) tell_readers(entry, scratch_.view(), copy.holder);
    if (entry != kNoEntry) directory.clear(entry, Flag::Repeated);
  }
  release(copy);
  return true;
}

bool ThunkCopies::scan() {
  const size_t before = young_.size() + open_.size();
  for (std::vector<Copy>* list : {&young_, &open_}) {
    std::erase_if(*list, [&](const Copy& copy) {
      const Value value = follow(copy.value);
      if (!value.is_evaluated()) return false;
      if (settle(copy, value)) return true;
      if (list == &open_) grown_.push_back(copy);
      return list == &open_;
    });
  }
  return young_.size() + open_.size() < before;
}

Time ThunkCopies::step(Time now) {
  last_reader_ = kNoPeer;
  const uint64_t runs = tables_.machine.runs();
  const Time due = young_.empty() && open_.empty() ? kNever : pace_.due(runs);
  if (due <= now) pace_.on_scan(now, runs, young_.size() + open_.size(), scan());
  for (const PeerId peer : std::exchange(told_, {})) tables_.links.flush(peer);
  return due == kNever ? kNever : pace_.due(runs + 1);
}

void ThunkCopies::sweep(const heap::Collector& collector) {
  const auto is_dead = [&](Copy& copy) {
    if (collector.survives(copy.value)) return false;
    release(copy);
    return true;
  };
  const std::vector<Copy> young = std::exchange(young_, {});
  for (std::vector<Copy>* list : {&open_, &grown_}) {
    if (!collector.is_major()) break;
    size_t kept = 0;
    for (Copy& copy : *list) {
      if (is_dead(copy)) continue;
      collector.is_young(copy.value) ? young_.push_back(copy) : static_cast<void>((*list)[kept++] = copy);
    }
    list->resize(kept);
  }
  for (Copy copy : young) {
    if (!is_dead(copy)) (collector.is_young(copy.value) ? young_ : open_).push_back(copy);
  }
}

}  // namespace lazuli::graph
