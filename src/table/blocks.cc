#include "table/blocks.h"

#include <algorithm>
#include <array>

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

std::optional<Views> views_of(Value blocks) {
  Views views;
  for (const Value element : blocks.pointers()) {
    const Value block = follow(element);
    if (!block.is_evaluated()) return std::nullopt;
    views.emplace_back(words_of(block));
  }
  return views;
}

Value unite_blocks(heap::Heap& heap, Value blocks, Zone zone, Repeats repeats) {
  const std::optional<Views> views = views_of(blocks);
  if (!views) return refuse(heap, Refusal::kNotHere);
  Views pieces;
  size_t weight = 0;
  Stretch extent{~Word{0}, 0};
  for (const Entries& view : *views) {
    const Entries piece = view.within(zone.stretch());
    if (piece.empty()) continue;
    pieces.push_back(piece);
    weight += piece.weight();
    extent = {std::min(extent.first, piece.hashes().front()), std::max(extent.last, piece.hashes().back())};
  }
  if (weight <= max_block_weight() && views->size() == 1 && weight == views->front().weight() &&
      repeats == Repeats::kKeep)
    return follow(blocks.pointer(0));
  if (weight > max_block_weight() && extent.first != extent.last && zone.depth() < Zone::kMaxDepth)
    return refuse(heap, Refusal::kTooHeavy);
  if (pieces.size() == 2 && repeats == Repeats::kKeep)
    return make_block(heap, Life::kLasting,
                      [&](Allocate room) { merge(std::span(pieces).first<2>(), room); });
  return make_block(heap, Life::kUnknown, [&](Allocate room) { unite(pieces, repeats, room); });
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
    return has_all ? Subtrahend{Entries(words), sieve} : Subtrahend{};
  };
  const Value rest = make_block(heap, Life::kLasting, [&](Allocate room) {
    subtract(Entries(words_of(first)), blocks.pointers().size() / 2, other, room);
  });
  return has_all ? rest : refuse(heap, Refusal::kNotHere);
}

}  // namespace lazuli::table
