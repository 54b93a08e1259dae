#include "snapshot/memo_entries.h"

#include <algorithm>

#include "memo/service.h"

namespace lazuli::snapshot {

std::string write_memo_entries(machine::Machine& machine, HeapWriter& heap) {
  // They are written whole each time, at about 20 ns a byte, which the interval does not foresee.
  constexpr size_t kLeastBytes = size_t{4} << 20;
  constexpr size_t kMostBytes = size_t{64} << 20;
  constexpr Duration kAgePerByte = 4us;
  constexpr size_t kLimitPerByte = 32;
  constexpr size_t kSmallTablesBytes = size_t{8} << 20;
  const size_t most_bytes =
      std::min(std::clamp<size_t>(machine.heap().age() / kAgePerByte, kLeastBytes, kMostBytes),
               machine.heap().limit_bytes() / kLimitPerByte);
  const bool takes_all = machine.memo().bytes() <= std::min(kSmallTablesBytes, most_bytes);
  ByteWriter out;
  for (const memo::MemoTable* table : machine.memo().tables()) {
    const auto* name = std::ranges::find_if(table->holders, [&](Value holder) { return heap.has(holder); });
    if (name == table->holders.end() || out.view().size() >= most_bytes) continue;
    memo::EntryBatch batch;
    table->entries.save(takes_all, most_bytes - out.view().size(), batch);
    if (batch.view().empty()) continue;
    out.varint(heap.mention(*name));
    out.sized(batch.view());
  }
  return out.take();
}

void load_memo_entries(machine::Machine& machine, std::string_view bytes, const LoadedHeap& heap) {
  for (ByteReader in(bytes); !in.done();) {
    const Value name = heap.values.at(in.varint());
    const std::string_view batch = in.sized();
    // It may have been spilled as it was loaded.
    if (name.is_evaluated() && !name.is_immediate() && name.kind() == Kind::Bytes)
      machine.memo().restore(name, batch);
  }
}

}  // namespace lazuli::snapshot
