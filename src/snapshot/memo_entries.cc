// The index has the number of blobs, and then each table's name and the shards that this node had to save. A
// blob has its length, and then batches, each after the number of its table.
#include "snapshot/memo_entries.h"

#include <algorithm>

#include "memo/service.h"
#include "policy/snapshots.h"

namespace lazuli::snapshot {
namespace {

using ShardSet = memo::WriteOnceTable::ShardSet;

// Up to this, every node saves all that it has.
constexpr size_t kSmallTablesBytes = size_t{1} << 20;

}  // namespace

MemoWriter::MemoWriter(machine::Machine& machine, HeapWriter& heap, bool is_restored) {
  const bool is_small = machine.memo().bytes() <= kSmallTablesBytes;
  ByteWriter tables;
  std::vector<Piece> pieces;
  for (size_t number = 0; const memo::MemoTable* table : machine.memo().tables()) {
    const auto* name = std::ranges::find_if(table->holders, [&](Value holder) { return heap.has(holder); });
    if (name == table->holders.end() || table->entries.bytes() == 0) continue;
    const bool is_divided = !is_small && table->is_shared && table->entries.shard_count() > 1;
    const ShardSet shards = is_divided ? table->shards_to_save : ~ShardSet();
    tables.varint(heap.mention(*name));
    tables.varint(is_divided ? shards.to_ullong() : 0);
    for (const auto& stretch : table->entries.stretches(shards)) {
      pieces.push_back({table, number, stretch});
      bytes_ += stretch.bytes;
      group_bytes_ += stretch.bytes * shards.size() / shards.count();
    }
    ++number;
  }

  const double share = policy::share_of_memo_entries({.own_bytes = bytes_,
                                                      .group_bytes = group_bytes_,
                                                      .limit_bytes = machine.heap().limit_bytes(),
                                                      .threads = machine.evaluators(),
                                                      .age = machine.heap().age(),
                                                      .is_restored = is_restored});
  const auto shared = [&](size_t bytes) { return static_cast<size_t>(static_cast<double>(bytes) * share); };
  bytes_ = shared(bytes_);
  for (size_t blob_bytes = SIZE_MAX; Piece & piece : pieces) {
    if (share < 1) piece.most_bytes = shared(piece.stretch.bytes);
    if (blob_bytes >= blob::kFrameWords * sizeof(uint64_t) / 2) {
      blobs_.emplace_back();
      blob_bytes = 0;
    }
    blobs_.back().push_back(piece);
    blob_bytes += shared(piece.stretch.bytes);
  }
  index_.varint(blobs_.size());
  index_.raw(tables.view());
}

void MemoWriter::write_blobs(blob::Output& out) const {
  if (blobs_.empty()) return;
  out.write_blobs(blobs_.size(), [this](size_t blob, blob::Scratch<uint64_t>& buffer) {
    return blob::Output::Filled{fill(blob, buffer)};
  });
}

blob::Words MemoWriter::fill(size_t blob, blob::Scratch<uint64_t>& buffer) const {
  ByteWriter out;
  memo::EntryBatch batch;
  for (const Piece& piece : blobs_[blob]) {
    batch.clear();
    piece.table->entries.save(piece.stretch, piece.most_bytes, batch);
    out.varint(piece.table_number);
    out.sized(batch.view());
  }
  const size_t words = out.view().size() / sizeof(uint64_t) + 2;
  buffer.resize(std::max(buffer.size(), words));
  buffer[0] = out.view().size();
  buffer[words - 1] = 0;
  std::ranges::copy(out.view(), reinterpret_cast<char*>(&buffer[1]));
  return blob::Words(buffer).first(words);
}

void load_memo_entries(machine::Machine& machine, std::string_view index, const LoadedHeap& heap,
                       blob::Input& in) {
  ByteReader names(index);
  const size_t blobs = names.varint();
  std::vector<memo::Service::TablePointer> tables;
  while (!names.done()) {
    const Value name = heap.values.at(names.varint());
    const ShardSet shards(names.varint());
    // It may have been spilled as it was loaded.
    const bool is_at_hand = name.is_evaluated() && !name.is_immediate() && name.kind() == Kind::Bytes;
    tables.push_back(is_at_hand ? machine.memo().restore(name, shards) : nullptr);
  }
  in.read_frames(blobs, [&](size_t /*number*/, blob::Words words) {
    ByteReader blob(blob::bytes_of(words));
    for (ByteReader pieces(blob.raw(blob.word())); !pieces.done();) {
      const size_t number = pieces.varint();
      const std::string_view batch = pieces.sized();
      if (number >= tables.size()) throw Error("a part of a snapshot is malformed");
      if (tables[number]) tables[number]->entries.file(batch, {}, memo::WriteOnceTable::Source::kSnapshot);
    }
  });
}

}  // namespace lazuli::snapshot
