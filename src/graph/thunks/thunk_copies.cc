#include "graph/thunks/thunk_copies.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "code/snapshot.h"
#include "graph/tables.h"
#include "graph/thunks/families.h"
#include "graph/thunks/small_value.h"

namespace lazuli::graph {
namespace {

// Values gather for this long, and for longer while there are none.
constexpr Duration kBusyRest = 2ms;
constexpr Duration kIdleRest = 8ms;
constexpr Duration kRestPerYoungCopy = 100ns;

constexpr ThunkCopies::Copy kDone{.is_open = false};

}  // namespace

bool ThunkCopies::suits(Value object, Header header, PeerId reader) {
  if (header.kind() != Kind::Thunk || reader == kSelf) return false;
  if (!tables_.costs.verdict(tables_.code.of(header).number).is_copyable()) return false;
  if (tables_.links.peer(reader) != tables_.options.root) return true;
  const std::optional<Snapshot> snapshot = Snapshot::of(object, header);
  return snapshot && is_closed(snapshot->pointers(), reader);
}

// A thunk's variables have no route, and the root has no lender to fall back on if one is lost.
bool ThunkCopies::is_closed(std::span<const Value> variables, PeerId reader) {
  const Directory& directory = tables_.directory;
  const size_t most_objects = kClosedObjects + variables.size();
  absl::InlinedVector<Value, kClosedObjects> seen;
  const auto see = [&](Value value) {
    value = follow(value);
    if (is_leaf(value)) return;
    const Entry entry = directory.find(value);
    if (entry == kNoEntry ||
        (directory.address(entry).origin != reader && !directory.is_reader(entry, reader)))
      seen.push_back(value);
  };
  std::ranges::for_each(variables, see);
  for (size_t next = 0; next < seen.size(); ++next) {
    const Value object = seen[next];
    const Header header = object.header();
    const bool goes_along =
        object.is_evaluated() ||
        (header.kind() == Kind::Thunk && tables_.costs.verdict(tables_.code.of(header).number).is_copyable());
    if (!goes_along || seen.size() + header.pointer_count() / 8 > most_objects) return false;
    if (object.is_evaluated()) {
      std::ranges::for_each(object.pointers(), see);
    } else if (const std::optional<Snapshot> snapshot = Snapshot::of(object, header)) {
      std::ranges::for_each(snapshot->pointers(), see);
    } else {
      return false;
    }
  }
  return true;
}

std::optional<Value> ThunkCopies::send(Entry entry, Value thunk, Header header, PeerId reader) {
  const std::optional<Snapshot> snapshot = Snapshot::of(thunk, header);
  if (!snapshot) return std::nullopt;
  const Value copy = tables_.heap.allocate(header);
  std::ranges::copy(snapshot->fields(), copy.object() + 1);

  Directory& directory = tables_.directory;
  tables_.holds.add(reader, entry);
  ++tables_.counters.thunks_copied;
  if (directory.has(entry, Flag::Repeated)) return copy;
  directory.set(entry, Flag::Repeated);
  directory.set(entry, Flag::Shared);
  add({thunk, directory.address(entry), kNoPeer, tables_.code.of(header).number});
  return copy;
}

void ThunkCopies::on_received(Entry entry, Value thunk, bool is_new, PeerId sender) {
  Directory& directory = tables_.directory;
  const Copy copy{thunk, directory.address(entry), sender, tables_.code.of(thunk.header()).number};
  if (!is_new) return release(copy);
  take_word_for(tables_, copy.code, sender);
  directory.set(entry, Flag::Repeated);
  directory.set(entry, Flag::Shared);
  directory.add_reader(entry, sender);
  add(copy);
}

void ThunkCopies::add(Copy copy) {
  copy.is_open = copy.is_open && tables_.costs.verdict(copy.code).is_told;
  if (copy.is_open || copy.holder != kNoPeer)
    (tables_.heap.is_young(copy.value) ? young_ : old_).push_back(copy);
}

void ThunkCopies::keep_grown(const Copy& copy, bool is_new) { is_new ? add(copy) : release(copy); }

void ThunkCopies::release(const Copy& copy) {
  if (copy.holder != kNoPeer) tables_.placeholders.release(copy.holder, copy.address);
}

bool ThunkCopies::has(Value blackhole) const {
  bool is_found = false;
  for_each([&](const Copy& copy) { is_found = is_found || copy.value == blackhole; });
  return is_found;
}

std::optional<ThunkCopies::Copy> ThunkCopies::take(Value blackhole) {
  for (std::vector<Copy>* list : {&young_, &old_}) {
    const auto found = std::ranges::find_if(
        *list, [&](const Copy& copy) { return copy.value == blackhole && copy.holder != kNoPeer; });
    if (found != list->end()) return std::exchange(*found, kDone);
  }
  return std::nullopt;
}

void ThunkCopies::tell(PeerId to, Address address, std::string_view value) {
  if (tables_.links.is_suspected(to)) return;
  ByteWriter& out = start_news(to, Item::Value);
  tables_.links.write_address(out, address, to);
  out.raw(value);
}

ByteWriter& ThunkCopies::start_news(PeerId to, Item item) {
  if (std::ranges::find(told_, to) == told_.end()) told_.push_back(to);
  return tables_.links.add(to, item);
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
  const Value old = directory.value(entry);
  give(old, value);
  // What comes from below goes up with the next look, and what comes from above has no need to.
  if (!directory.has(entry, Flag::Repeated) || directory.is_held_by(entry, from)) {
    tables_.updates.note({&old, 1});
    return runs_at_look_.reset();
  }
  directory.clear(entry, Flag::Repeated);
  tell_readers(entry, rest.substr(0, rest.size() - in.rest().size()), from);
}

void ThunkCopies::look_at(Copy& copy) {
  const Value value = copy.is_open ? follow(copy.value) : Value{};
  if (!copy.is_open || !value.is_evaluated()) return;
  copy.is_open = false;
  Directory& directory = tables_.directory;
  const Entry entry = directory.find(copy.address);
  scratch_.clear();
  const bool is_news = entry == kNoEntry || directory.has(entry, Flag::Repeated);
  const bool is_told =
      is_news && write_small_value(scratch_, value, tables_.costs.verdict(copy.code).most_words());
  if (is_told && copy.holder != kNoPeer) tell(copy.holder, copy.address, scratch_.view());
  if (is_told && entry != kNoEntry) tell_readers(entry, scratch_.view(), copy.holder);
  if (entry != kNoEntry) directory.clear(entry, Flag::Repeated);
  // Only what may yet grow can have a thunk that overruns.
  if (is_told || !is_news || is_leaf(value) || copy.holder == kNoPeer) release(std::exchange(copy, kDone));
}

void ThunkCopies::look_for_values() {
  tables_.updates.take([&](Value thunk, const Updates::Stretch& stretch) {
    if (stretch.list != kNoEntry) return tables_.arrays.on_update(thunk, stretch);
    for (Copy& copy : std::span(old_).first(stretch.end).subspan(stretch.begin)) {
      if (copy.value == thunk) look_at(copy);
    }
  });
  for (; expected_ < old_.size(); ++expected_) {
    Copy& copy = old_[expected_];
    look_at(copy);
    if (copy.is_open) tables_.updates.expect(copy.value, kNoEntry, expected_);
  }
  tables_.arrays.pass_on_values();
}

Time ThunkCopies::step(Time now) {
  const uint64_t runs = tables_.machine.runs();
  if (told_.empty() && ((size() == 0 && !tables_.arrays.has_open()) || runs_at_look_ == runs)) return kNever;
  if (now < look_at_) return look_at_;
  runs_at_look_ = runs;
  for (Copy& copy : young_) look_at(copy);
  look_for_values();
  look_at_ = now + (told_.empty() ? kIdleRest : kBusyRest) + young_.size() * kRestPerYoungCopy;
  for (const PeerId peer : std::exchange(told_, {})) tables_.links.flush(peer);
  return look_at_;
}

void ThunkCopies::sweep(const heap::Collector& collector) {
  std::vector<Copy> copies = std::exchange(young_, {});
  if (collector.is_major()) {
    copies.insert(copies.begin(), old_.begin(), old_.end());
    old_.clear();
    expected_ = 0;
    tables_.updates.reset();
    tables_.arrays.on_major_collection();
  }
  for (Copy& copy : copies) {
    if (!copy.address) continue;
    if (collector.survives(copy.value) && (copy.is_open || !is_leaf(copy.value))) {
      (collector.is_young(copy.value) ? young_ : old_).push_back(copy);
    } else {
      release(copy);
    }
  }
}

}  // namespace lazuli::graph
