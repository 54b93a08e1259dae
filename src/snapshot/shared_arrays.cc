// It has the arrays, each with its address, its role and whether it is the root's; the variables, each with
// its name; and the shared codes.
#include "snapshot/shared_arrays.h"

#include <absl/container/flat_hash_set.h>

#include "graph/hints/copies/copying.h"

namespace lazuli::snapshot {

std::string write_shared_arrays(const graph::Innards& heap, HeapWriter& writer) {
  const graph::Directory& directory = heap.tables.directory;
  absl::flat_hash_set<uint64_t> lazy;
  heap.copying.thunks.for_each([&](const graph::ThunkCopies::Copy& copy) {
    if (graph::is_long_array(copy.value)) lazy.insert(copy.value.bits);
  });
  ByteWriter copies;
  for (const graph::Entry entry : directory.entries()) {
    if (!directory.has(entry, graph::Flag::Copy)) continue;
    const Value array = directory.value(entry);
    if (!graph::is_long_array(array) || !writer.has(array)) continue;
    const graph::Address address = directory.address(entry);
    copies.varint(writer.mention(array));
    heap.tables.links.peer(address.origin).write(copies);
    copies.varint(address.slot);
    const graph::ArrayRole role = address.origin == graph::kSelf ? graph::ArrayRole::kOriginal
                                  : lazy.contains(array.bits)    ? graph::ArrayRole::kLazyCopy
                                                                 : graph::ArrayRole::kCopy;
    copies.byte(static_cast<uint8_t>(role));
    copies.byte(heap.tables.links.peer(address.origin) == heap.tables.options.root ? 1 : 0);
  }
  ByteWriter names;
  for (const auto& [name, variable] : heap.copying.findings.named_variables()) {
    if (!writer.has(variable)) continue;
    names.varint(writer.mention(variable));
    names.raw(name.view());
  }
  ByteWriter out;
  out.sized(copies.view());
  out.sized(names.view());
  if (names.view().empty()) return out.take();
  for (const graph::CodeNumber code : heap.copying.findings.shared_codes()) out.varint(code);
  return out.take();
}

void load_shared_arrays(const graph::Innards& heap, std::string_view bytes, const LoadedHeap& loaded,
                        graph::CrossingsJoiner& joiner) {
  using memo::Digest;
  ByteReader in(bytes);
  for (ByteReader copies(in.sized()); !copies.done();) {
    const Value array = loaded.values.at(copies.varint());
    const net::Peer origin = net::Peer::read(copies);
    const uint64_t slot = copies.varint();
    const auto role = static_cast<graph::ArrayRole>(copies.byte());
    joiner.add_array(array, origin, slot, role, /*is_roots=*/copies.byte() != 0);
  }
  for (ByteReader names(in.sized()); !names.done();) {
    const Value variable = loaded.values.at(names.varint());
    // No other name is made from so few bytes.
    heap.copying.findings.name_variable(variable, Digest::of(Digest::Of::kName, Digest::read(names).view()));
  }
  while (!in.done()) heap.copying.findings.note_shared(heap.tables.code.at(in.varint()).number);
}

}  // namespace lazuli::snapshot
