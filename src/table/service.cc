#include "table/service.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <optional>
#include <span>

#include "table/far.h"
#include "table/kernels.h"

namespace lazuli::table {
namespace {

using Views = absl::InlinedVector<Entries, 16>;

// The lengths of the Bytes that stand for no block. Lazuli.Table.Block has the same numbers.
enum class Refusal : uint8_t { kNotHere, kTooHeavy };

// The words of a draft before its entries.
constexpr size_t kDraftHeadWords = 2;
// In place of a Layout: the entries are a block already.
constexpr Word kSealed = 3;

std::span<const Word> words_of(Value bytes) {
  return {bytes.object() + 1, bytes.header().byte_count() / sizeof(Word)};
}

Draft draft_of(Value bytes, Word layout) {
  const std::span<const Word> words = words_of(bytes);
  return {words.first(words[0] / 64).subspan(kDraftHeadWords), static_cast<Layout>(layout)};
}

// The low bit of an argument.
Repeats repeats_of(Word argument) { return static_cast<Repeats>(argument & 1); }

Claim claim_of(std::span<const Word> label) { return {label[0], {label[1]}, label[2]}; }

template <typename Kernel>
Value make_block(heap::Heap& heap, const Kernel& kernel) {
  Value block;
  kernel([&](size_t words) {
    if (words > max_length(Kind::Bytes) / sizeof(Word))
      throw heap::OutOfMemory("out of memory: one key of a table has over 4 GiB");
    block = heap.allocate(Header::of_length(Kind::Bytes, words * sizeof(Word)));
    return block.object() + 1;
  });
  return block;
}

Value refuse(heap::Heap& heap, Refusal refusal) {
  return heap.allocate(Header::of_length(Kind::Bytes, static_cast<uint8_t>(refusal)));
}

// Nothing if a block has turned into a placeholder since the caller entered it.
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
  return make_block(heap, [&](Allocate room) { unite(pieces, repeats, room); });
}

Value subtract_blocks(heap::Heap& heap, Value blocks) {
  const std::optional<Views> views = views_of(blocks);
  if (!views) return refuse(heap, Refusal::kNotHere);
  return make_block(heap,
                    [&](Allocate room) { subtract(views->front(), std::span(*views).subspan(1), room); });
}

Value make_constructor(heap::Heap& heap, Header header, std::initializer_list<Value> fields) {
  const Value made = heap.allocate(header);
  std::ranges::copy(fields, made.pointers().begin());
  return made;
}

// Generated code takes what the runtime returns to be evaluated.
uint64_t box(heap::Heap& heap, Value value) {
  return make_constructor(heap, Header::make(Kind::Constructor, 0, 1), {value}).bits;
}

}  // namespace

Service::Service(heap::Heap& heap, uint64_t seed)
    : heap_(heap), mailbox_(heap.limit_bytes() / 2), spares_(heap.limit_bytes() / 4), next_exchange_(seed) {}

uint64_t Service::call(Primitive primitive, uint64_t a, uint64_t b) {
  switch (primitive) {
    case Primitive::BlockSort:
      return make_block(heap_, [&](Allocate room) { sort(draft_of(Value{a}, b >> 1), repeats_of(b), room); })
          .bits;
    case Primitive::BlockUnite:
      return unite_blocks(heap_, Value{a}, Zone{b >> 1}, repeats_of(b)).bits;
    case Primitive::BlockSubtract:
      return subtract_blocks(heap_, Value{a}).bits;
    case Primitive::BlockLimit:
      return max_block_weight();
    case Primitive::FarNew:
      return make_constructor(heap_, kFar, {Value{a}}).bits;
    case Primitive::FarOpen:
      return box(heap_, Value{a}.pointer(0));
    case Primitive::ShardsPlace:
      return box(heap_,
                 courier_ == nullptr ? Value{} : courier_->place(Value{a}, b & ~Word{1}, (b & 1) != 0));
    case Primitive::ExchangeOpen:
      // It is never 0, and its low bit is free for ShardsPlace to mark targets with.
      return (next_exchange_.fetch_add(4) & ~Word{3}) | 2;
    case Primitive::ExchangeClose:
      close(a);
      if (courier_ != nullptr) courier_->close(a);
      return 0;
    case Primitive::SpareLease: {
      const Value lease = make_constructor(heap_, kFar, {Value{}});
      if (courier_ != nullptr) courier_->add_lease(lease, a);
      return lease.bits;
    }
    case Primitive::SpareKeep:
      return box(heap_, keep(Value{a}, Value{b}));
    case Primitive::SpareRecall: {
      // The label is a claim, and the exchange that made the spare.
      const std::span<const Word> label = words_of(Value{a});
      return box(heap_, courier_ != nullptr ? courier_->recall(label[3], claim_of(label)) : Value{});
    }
    case Primitive::LevelNote:
      note_level(a, b);
      return 0;
    case Primitive::MailPost:
      return box(heap_, kMail ? post(Value{a}, Value{b}) : Value{});
    case Primitive::MailAwait:
      return box(heap_,
                 kMail && courier_ != nullptr ? courier_->await(claim_of(words_of(Value{a}))) : Value{});
    default:
      return collect(Value{a}).bits;
  }
}

void Service::close(uint64_t exchange) {
  constexpr size_t kLeastGarbageBytes = size_t{4} << 20;
  constexpr int kTimePerCollecting = 25;
  mailbox_.close(exchange);
  const heap::Statistics& heap = heap_.statistics();
  if (heap_.old_bytes() > heap.live_bytes + heap.live_bytes / 4 + kLeastGarbageBytes &&
      kTimePerCollecting * heap.collection_time < heap_.age())
    heap_.request_collection(/*major=*/true);
}

void Service::note_level(uint64_t number, uint64_t states) {
  const std::scoped_lock lock(level_lock_);
  const Time made_at = now();
  level_ = {number, states, static_cast<double>(states) / seconds(made_at - level_.made_at + 1ns), made_at};
}

Service::Level Service::last_level() {
  const std::scoped_lock lock(level_lock_);
  return level_;
}

// The label is the exchange, the source's zone, the block's number, its layout, and whether it is the last.
Value Service::post(Value entries, Value label) {
  const std::span<const Word> words = words_of(label);
  const Zone zone{words[1]};
  const Origin origin{words[0], static_cast<uint32_t>(zone.number), static_cast<uint32_t>(words[2])};
  const Entries grouped =
      words[3] == kSealed ? Entries(words_of(entries)) : deal(draft_of(entries, words[3]), zone.depth());
  if (courier_ != nullptr) return courier_->post(origin, grouped, words[4] != 0);
  Letter letter;
  add_piece(letter, origin, {}, grouped);
  mailbox_.receive(std::move(letter));
  return {};
}

// The label is the exchange and the zone.
Value Service::keep(Value blocks, Value label) {
  const Claim claim = claim_of(words_of(label));
  if (courier_ == nullptr || !courier_->wants_spare(claim.exchange, claim.zone)) return {};
  std::optional<Views> views = views_of(blocks);
  if (!views) return {};
  if (views->empty()) views->emplace_back();
  Letter pieces;
  for (uint32_t number = 0; const Entries& view : *views)
    add_piece(pieces, {.block = number++}, claim.zone.stretch(), view);
  pieces.shrink_to_fit();
  return courier_->keep(claim.exchange, claim.zone, std::move(pieces));
}

// The label is a claim, the first piece to take, and what to do with repeats. Gives a block, and the first
// piece that it has not taken: 0 if none is left, and -1 if they are not here.
Value Service::collect(Value label) {
  const std::span<const Word> words = words_of(label);
  const Claim claim = claim_of(words);
  const auto answer = [&](int64_t next, Value block) {
    return make_constructor(heap_, Header::make(Kind::Constructor, 0, 2), {Value::small_word(next), block});
  };
  const Mailbox::Pieces all = mailbox_.find(claim);
  if (!all) {
    spdlog::debug("exchange {:x}: zone {} has {} of its {} pieces", claim.exchange, words[1],
                  mailbox_.count(claim).value_or(0), claim.blocks);
    misses_ += claim.blocks == 0 ? 0 : 1;
    return answer(-1, refuse(heap_, Refusal::kNotHere));
  }
  Views pieces;
  size_t next = words[3];
  for (size_t weight = 0; next < all->size(); ++next) {
    const Entries piece = (*all)[next].entries.within(claim.zone.stretch());
    if (weight > 0 && weight + piece.weight() > max_block_weight()) break;
    weight += piece.weight();
    if (!piece.empty()) pieces.push_back(piece);
  }
  return answer(next == all->size() ? 0 : static_cast<int64_t>(next),
                make_block(heap_, [&](Allocate room) { unite(pieces, repeats_of(words[4]), room); }));
}

}  // namespace lazuli::table
