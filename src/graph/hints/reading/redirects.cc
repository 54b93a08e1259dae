#include "graph/hints/reading/redirects.h"

#include <vector>

#include "policy/reading.h"

namespace lazuli::graph {

void note_common(Tables& tables, const Placeholder& asked, PeerId sender, Value value,
                 const Frontier& frontier) {
  Directory& directory = tables.directory;
  const bool is_input = asked.reading.frontier && asked.reading.frontier->is_input;
  const Entry input = is_input && value.is_evaluated() ? directory.find(asked.address) : kNoEntry;
  // The next loan is likely to name it again, and its sender may redirect readers here.
  if (input != kNoEntry) directory.cache(input);
  if (tables.parent == kNoPeer || asked.is_in_repair()) return;
  // A loan goes on down to the node that needs it, or a few relays would evaluate everything.
  const Entry loan = value.is_evaluated() || asked.reading.is_entered ? kNoEntry : directory.find(value);
  if (loan != kNoEntry) directory.clear(loan, Flag::Settled);
  // If the relay dies, the origin is a better way than a recipe.
  for (const Id member : frontier.members) {
    Placeholder* record = tables.placeholders.find(member);
    if (record == nullptr || record->address.origin == sender || record->address.origin == kSelf) continue;
    tables.placeholders.set_route(
        *record, tables.routes.through_peer(record->address.origin, record->address, record->route()));
  }
}

bool Redirects::redirect(PeerId asker, const Fetch& fetch) {
  if (fetch.is_constant || fetch.is_repair || fetch.serving >= Fetch::Serving::Direct) return false;
  Links& links = tables_.links;
  for (const Address extra : fetch.extras) {
    const PeerId borrower = borrower_of(tables_.directory.find(extra), asker);
    if (borrower == kNoPeer) continue;
    ByteWriter& out = links.add(asker, Item::Moved);
    links.write_address(out, extra, asker);
    links.write_peer(out, borrower, asker);
  }

  const Entry entry = tables_.directory.find(fetch.address);
  const PeerId borrower = borrower_of(entry, asker);
  const PeerId source = borrower != kNoPeer ? borrower : relay_for(entry, asker, fetch);
  if (source == kNoPeer) return false;
  ByteWriter& out = links.add(asker, Item::Redirect);
  out.varint(fetch.request);
  links.write_peer(out, source, asker);
  out.byte(borrower == kNoPeer ? 1 : 0);
  return true;
}

PeerId Redirects::borrower_of(Entry entry, PeerId asker) {
  const Placeholder* record = tables_.placeholder_at(entry);
  const bool is_lent = record != nullptr && record->role == Placeholder::Role::Loan &&
                       record->address == tables_.directory.address(entry) && record->source != asker &&
                       !tables_.links.is_suspected(record->source);
  return is_lent ? record->source : kNoPeer;
}

bool Redirects::is_worth_relaying(Value value, PeerId asker) {
  constexpr size_t kSmallBytes = 4096;
  value = look(tables_.machine, value);
  if (value.is_evaluated()) return !measure_.fits({&value, 1}, asker, Measure::Scope::All, kSmallBytes);
  // A thunk that has several readers and is not yet evaluated is slow, or has yet to get its turn.
  return !machine::is_failure(value);
}

PeerId Redirects::relay_for(Entry entry, PeerId asker, const Fetch& fetch) {
  Directory& directory = tables_.directory;
  if (fetch.serving == Fetch::Serving::NoRelay || entry == kNoEntry || directory.is_reader(entry, asker) ||
      directory.value(entry).is_immediate())
    return kNoPeer;
  const Placeholder* record = tables_.placeholders.of(directory.value(entry));
  if (record != nullptr && record->source == asker) return kNoPeer;
  std::vector<PeerId> readers = directory.readers(entry);
  const size_t most_waiters = fetch.is_first ? policy::kMaxWaitersForInput : policy::kMaxWaiters;
  if (!policy::kRelays.applies(readers.size() >=
                               (directory.value(entry).is_evaluated() ? policy::kMaxReaders : most_waiters)))
    return kNoPeer;
  std::erase_if(readers, [&](PeerId peer) {
    return peer == kSelf || peer == fetch.address.origin || tables_.links.is_suspected(peer);
  });
  if (readers.empty() || !is_worth_relaying(directory.value(entry), asker)) return kNoPeer;
  directory.add_reader(entry, asker);
  return readers[(++choices_ * 0x9e3779b97f4a7c15 >> 32) % readers.size()];
}

}  // namespace lazuli::graph
