#include "table/blocks.h"

#include <algorithm>
#include <array>

#include "table/packed.h"

namespace lazuli::table {

std::span<const Word> words_of(Value bytes) {
  return {bytes.object() + 1, bytes.header().byte_count() / sizeof(Word)};
}

Value make_block(heap::Heap& heap, Life life, absl::FunctionRef<void(Allocate)> kernel) {
  constexpr size_t kLeastLastingWords = 512;
  Value block;
  kernel([&](size_t words) {
    if (words > max_length(Kind::Bytes) / sizeof(Word))
      throw heap::OutOfMemory("out of memory: one key of a table has over 4 GiB");
    block = heap.allocate(Header::of_length(Kind::Bytes, words * sizeof(Word)),
                          life == Life::kLasting && words >= kLeastLastingWords);
    return block.object() + 1;
  });
  return block;
}

Value refuse(heap::Heap& heap, Refusal refusal) {
  return heap.allocate(Header::of_length(Kind::Bytes, static_cast<uint8_t>(refusal)));
}

std::optional<Runs> runs_of(Value blocks) {
  Runs runs;
  for (const Value element : blocks.pointers()) {
    const Value block = follow(element);
    if (!block.is_evaluated()) return std::nullopt;
    runs.push_back(words_of(block));
  }
  return runs;
}

Value pack_block(heap::Heap& heap, Value block) {
  if (!Packed::suits(words_of(block))) return block;
  return make_block(heap, Life::kLasting,
                    [&](Allocate room) { Packed::write(Entries(words_of(block)).hashes(), room); });
}

Value unpack_block(heap::Heap& heap, Value block) {
  if (!Packed::is_packed(words_of(block))) return block;
  const Packed packed(words_of(block));
  return make_block(heap, Life::kUnknown, [&](Allocate room) {
    Word* const words = room(block_words(packed.size(), shape_of(0, 0), 0));
    std::ranges::copy(std::initializer_list<Word>{packed.size(), shape_of(0, 0), 0}, words);
    packed.unpack(packed.all(), words + kHeadWords);
    words[kHeadWords + packed.size()] = 0;
  });
}

Value unite_overlap(heap::Heap& heap, const Overlap& overlap, Repeats repeats) {
  if (overlap.is_too_heavy()) return refuse(heap, Refusal::kTooHeavy);
  if (overlap.is_distinct())
    return make_block(heap, Life::kUnknown,
                      [&](Allocate room) { write_distinct(overlap.pieces()[0].hashes(), room); });
  return make_block(heap, Life::kUnknown, [&](Allocate room) { unite(overlap.pieces(), repeats, room); });
}

Value unite_blocks(heap::Heap& heap, Value blocks, Zone zone, Repeats repeats) {
  const std::optional<Runs> runs = runs_of(blocks);
  if (!runs) return refuse(heap, Refusal::kNotHere);
  const Overlap overlap(*runs, zone);
  const std::span<const Entries> pieces = overlap.pieces();
  if (runs->size() == 1 && pieces.size() == 1 && pieces[0].size() == runs->front()[0] &&
      (repeats == Repeats::kKeep || runs->front()[kRepeatsWord] == 0))
    return follow(blocks.pointer(0));
  if (pieces.size() != 2 || repeats != Repeats::kKeep) return unite_overlap(heap, overlap, repeats);
  // One without tails may be merged again, and lasts only once it has been packed.
  return make_block(heap, pieces[0].shape() == shape_of(0, 0) ? Life::kUnknown : Life::kLasting,
                    [&](Allocate room) { merge(pieces.first<2>(), room); });
}

Value subtract_blocks(heap::Heap& heap, Value blocks, const Peek& peek) {
  const Value first = follow(blocks.pointer(0));
  if (!first.is_evaluated()) return refuse(heap, Refusal::kNotHere);
  thread_local std::array<std::vector<Word>, 2> copies;
  bool has_all = true;
  const auto read = [&](Value block, std::vector<Word>& copy) -> std::span<const Word> {
    if (block.is_evaluated()) return words_of(block);
    has_all = has_all && peek(block, copy);
    return copy;
  };
  const auto other = [&](size_t i) -> Subtrahend {
    const Value block = follow(blocks.pointer(1 + 2 * i));
    const bool has_sieve = !blocks.pointer(2 + 2 * i).is_immediate();
    const std::span<const Word> words = read(block, copies[0]);
    const auto sieve =
        has_sieve ? read(follow(blocks.pointer(2 + 2 * i)), copies[1]) : std::span<const Word>();
    return has_all ? Subtrahend{words, sieve} : Subtrahend{};
  };
  const Entries entries = unpacked(words_of(first));
  const auto kernel = [&](Allocate room) { subtract(entries, blocks.pointers().size() / 2, other, room); };
  const Value rest = make_block(heap, Life::kLasting, [&](Allocate room) {
    entries.shape() == shape_of(0, 0) ? write_packed(kernel, room) : kernel(room);
  });
  return has_all ? rest : refuse(heap, Refusal::kNotHere);
}

}  // namespace lazuli::table
