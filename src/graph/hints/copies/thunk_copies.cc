#include "graph/hints/copies/thunk_copies.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "code/snapshot.h"
#include "graph/names/tables.h"
#include "graph/names/varying.h"
#include "policy/copying.h"

namespace lazuli::graph {

bool ThunkCopies::suits(Value object, Header header, PeerId reader) {
  if (!policy::kThunkCopies || header.kind() != Kind::Thunk || reader == kSelf) return false;
  if (!costs_.verdict(tables_.code.of(header).number).is_copyable() || is_varying(object, header))
    return false;
  if (tables_.links.peer(reader) != tables_.options.root) return true;
  const std::optional<Snapshot> snapshot = Snapshot::of(object, header);
  return snapshot && is_closed(snapshot->pointers(), reader);
}

// A thunk's variables have no route, and the root has no lender to fall back on if one is lost.
bool ThunkCopies::is_closed(std::span<const Value> variables, PeerId reader,
                            absl::flat_hash_set<uint64_t>* along) {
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
        (header.kind() == Kind::Thunk && costs_.verdict(tables_.code.of(header).number).is_copyable());
    if (!goes_along || seen.size() + header.pointer_count() / 8 > most_objects) return false;
    if (object.is_evaluated()) {
      std::ranges::for_each(object.pointers(), see);
    } else if (const std::optional<Snapshot> snapshot = Snapshot::of(object, header)) {
      std::ranges::for_each(snapshot->pointers(), see);
    } else {
      return false;
    }
  }
  if (along == nullptr) return true;
  for (const Value object : seen) along->insert(object.bits);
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
  share(thunk, header, directory.address(entry));
  return copy;
}

void ThunkCopies::on_received(Entry entry, const Copy& copy, bool is_new) {
  Directory& directory = tables_.directory;
  const Value thunk = copy.value;
  keep(copy, is_new);
  if (!is_new) return;
  if (costs_.vouch(tables_.code.of(thunk.header()).number)) sampler_.renew_credit();
  directory.set(entry, Flag::Repeated);
  directory.set(entry, Flag::Shared);
  directory.add_reader(entry, copy.holder);
  share(thunk, thunk.header(), copy.address);
}

void ThunkCopies::share(Value thunk, Header header, Address address) {
  const CodeNumber code = tables_.code.of(header).number;
  findings_.note_shared(code);
  // Most of a tree grows where it is read, so its values go by what they compute.
  const Costs::Verdict& verdict = costs_.verdict(code);
  if (verdict.is_told && verdict.growth == Costs::Growth::None) findings_.name(thunk, address);
}

void ThunkCopies::keep(const Copy& copy, bool is_new) {
  if (!is_new) return release(copy);
  (tables_.heap.is_young(copy.value) ? young_ : old_).push_back(copy);
}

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
    if (found != list->end()) return std::exchange(*found, {});
  }
  return std::nullopt;
}

void ThunkCopies::sweep(const heap::Collector& collector) {
  std::vector<Copy> copies = std::exchange(young_, {});
  if (collector.is_major()) {
    copies.insert(copies.begin(), old_.begin(), old_.end());
    old_.clear();
  }
  for (Copy& copy : copies) {
    if (!copy.address) continue;
    if (collector.survives(copy.value) && !is_leaf(copy.value)) {
      (collector.is_young(copy.value) ? young_ : old_).push_back(copy);
    } else {
      release(copy);
    }
  }
}

}  // namespace lazuli::graph
