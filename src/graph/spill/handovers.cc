#include "graph/spill/handovers.h"

#include <algorithm>

namespace lazuli::graph {

using machine::bale::Spot;

Handovers::Handovers(Tables& tables, Packer& packer, Unpacker& unpacker)
    : tables_(tables), packer_(packer), unpacker_(unpacker) {
  tables.hand_over = [this](Value entry, Address address, PeerId reader) {
    return hand(entry, address, reader);
  };
}

// One whose body has been asked for is about to be opened. So two readers cannot pass it to and fro.
bool Handovers::may_go(uint64_t number) {
  const std::span<Value> entries = bales_.entries_of(number);
  if (entries.empty()) return false;
  const Value body = follow(entries.front().pointer(0).pointer(0));
  const Placeholder* record = tables_.placeholders.of(body);
  return machine::is_receipt(body) || (record != nullptr && !record->is_wanted() && !record->is_let_go);
}

// A reader that has gone through its last run gets twice as many.
std::vector<uint64_t> Handovers::choose(Value entry, PeerId reader) {
  constexpr size_t kMostBales = 64;
  constexpr size_t kMostNames = 4096;
  const uint64_t first = Spot{entry.raw(0)}.number();
  Run& run = runs_[reader];
  const size_t wanted = run.end == first ? std::min(2 * run.bales, kMostBales) : 1;
  std::vector<uint64_t> numbers;
  size_t names = 0;
  for (uint64_t number = first; numbers.size() < wanted && may_go(number); ++number) {
    const std::span<Value> entries = bales_.entries_of(number);
    if ((names += entries.size() + entries.front().pointer(0).pointers().size()) > kMostNames) break;
    numbers.push_back(number);
  }
  if (!numbers.empty()) run = {first + numbers.size(), numbers.size()};
  return numbers;
}

bool Handovers::hand(Value entry, Address address, PeerId reader) {
  const Entry name = tables_.directory.find(entry);
  if (!machine::kHandovers || name == kNoEntry || tables_.directory.address(name) != address) return false;
  // What several read spreads better as copies. And the root could not repair what the exits lead to.
  int holders = 0;
  tables_.directory.for_each_holder(name,
                                    [&](PeerId holder) { holders += holder != address.origin ? 1 : 0; });
  if (holders > 1 || (tables_.links.peer(reader) == tables_.options.root && address.origin != reader))
    return false;
  const std::vector<uint64_t> numbers = choose(entry, reader);
  if (numbers.empty()) return false;

  ByteWriter head;
  head.varint(numbers.size());
  std::vector<Value> exits;
  for (const uint64_t number : numbers) {
    const std::span<Value> tag = bales_.entries_of(number).front().pointer(0).pointers();
    exits.insert(exits.end(), tag.begin(), tag.end());
  }
  const Value array = tables_.heap.allocate(Header::of_length(lazuli::Kind::Array, exits.size()));
  std::ranges::copy(exits, array.pointers().begin());
  const Packer::Result packet =
      packer_.pack({.reader = reader, .budget_bytes = kFirstPacketBytes, .is_deposit = true}, {&array, 1});
  for (const uint64_t number : numbers) {
    const std::span<Value> entries = bales_.entries_of(number);
    head.varint(bales_.bytes_of(number));
    head.varint(entries.front().pointer(0).pointers().size());
    head.varint(entries.size());
    for (Value& each : entries) lend(each, reader, head);
    tables_.counters.handed_bytes += bales_.bytes_of(number);
  }
  ByteWriter& out = tables_.links.add(reader, Item::Handover);
  out.byte(static_cast<uint8_t>(Kind::Handed));
  out.varint(packet.number);
  out.raw(packet.bytes);
  out.raw(head.view());
  return true;
}

// A twin takes its place in the bale.
void Handovers::lend(Value& entry, PeerId reader, ByteWriter& out) {
  const Address address = tables_.directory.address(tables_.directory.name(entry));
  const Spot spot{entry.raw(0)};
  const Value twin = bales_.make_entry(entry.pointer(0), spot);
  const Placeholder& record =
      tables_.placeholders.make({.address = address,
                                 .source = reader,
                                 .role = Placeholder::Role::Loan,
                                 .is_lazy = true,
                                 .part_bytes = static_cast<uint32_t>(bales_.bytes_of(spot.number())),
                                 .holder = reader,
                                 .held = address},
                                tables_.routes.from_recipe(twin));
  tables_.machine.resolve(std::exchange(entry, twin), record.remote);
  tables_.directory.bind(address, record.remote);
  tables_.links.write_address(out, address, kNoPeer);
  out.varint(spot.offset_words());
  out.varint(Placeholders::id(record));
}

void Handovers::on_item(ByteReader& in, PeerId from) {
  static_cast<Kind>(in.byte()) == Kind::Handed ? on_handed(in, from) : on_received(in, from);
}

void Handovers::on_handed(ByteReader& in, PeerId from) {
  const Value array = unpacker_.unpack_reply(in, from, {});
  std::span<const Value> exits;
  if (array.is_evaluated() && !array.is_immediate()) exits = array.pointers();
  ByteWriter loans;
  Value first;
  for (size_t bales = in.count(); bales > 0; --bales) {
    const uint64_t number = bales_.add();
    bales_.set_bytes(number, in.varint());
    const size_t count = in.varint();
    if (count - 1 >= exits.size()) throw Error("malformed graph message: a bale without its exits");
    const Value tag =
        tables_.heap.allocate(Header::of_length(lazuli::Kind::Array, count), /*is_lasting=*/true);
    std::ranges::copy(std::exchange(exits, exits.subspan(count)).first(count), tag.pointers().begin());
    for (size_t entries = in.count(); entries > 0; --entries) {
      const Address address = tables_.links.read_address(in, from);
      const Value entry = bales_.make_entry(tag, Spot::at(number, in.varint() % machine::bale::kMaxWords));
      bales_.add_entry(entry);
      if (Placeholder* record = tables_.placeholder_at(tables_.directory.find(address)))
        tables_.placeholders.resolve(*record, entry);
      tables_.holds.confirm(address);
      tables_.holds.add(from, tables_.directory.bind(address, entry));
      loans.varint(in.varint());
      if (first.is_immediate()) first = entry;
    }
  }
  ByteWriter& out = tables_.links.add(from, Item::Handover);
  out.byte(static_cast<uint8_t>(Kind::Received));
  out.sized(loans.view());
  if (!first.is_immediate()) tables_.want_spilled(first, /*demanded=*/false);
}

void Handovers::on_received(ByteReader& in, PeerId from) {
  for (ByteReader loans(in.sized()); !loans.done();) {
    Placeholder* record = tables_.placeholders.find(loans.varint());
    if (record == nullptr || record->role != Placeholder::Role::Loan || record->holder != from) continue;
    record->role = Placeholder::Role::Value;
    tables_.placeholders.set_route(*record, {});
  }
}

}  // namespace lazuli::graph
