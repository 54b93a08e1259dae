#include "table/service.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <optional>
#include <span>

#include "table/blocks.h"
#include "table/far.h"

namespace lazuli::table {
namespace {

// The words of a draft before its entries.
constexpr size_t kDraftHeadWords = 2;
// In place of a Layout: the entries are a block already.
constexpr Word kSealed = 3;
// Beside a Repeats.
constexpr Word kForSpare = 2;
// An exchange's number is never 0, and has these bits free.
constexpr Word kRoleMask = 3;
static_assert(kRoleMask <= UINT64_MAX >> UniqueNumbers::kBits);

Draft draft_of(Value bytes, Word layout) {
  const std::span<const Word> words = words_of(bytes);
  return {words.first(words[0] / 64).subspan(kDraftHeadWords), static_cast<Layout>(layout)};
}

// The low bit of an argument.
Repeats repeats_of(Word argument) { return static_cast<Repeats>(argument & 1); }

Claim claim_of(std::span<const Word> label) { return {label[0], {label[1]}, label[2]}; }

Value make_constructor(heap::Heap& heap, Header header, std::initializer_list<Value> fields) {
  const Value made = heap.allocate(header);
  std::ranges::copy(fields, made.pointers().begin());
  return made;
}

// Generated code takes what the runtime returns to be evaluated.
uint64_t box(heap::Heap& heap, Value value) {
  return make_constructor(heap, Header::make(Kind::Constructor, 0, 1), {value}).bits;
}

// LAZULI_MAIL_BYTES is for tests.
size_t mail_limit_bytes(const heap::Heap& heap) {
  const char* const fixed = std::getenv("LAZULI_MAIL_BYTES");
  return fixed != nullptr ? std::strtoull(fixed, nullptr, 10) : heap.limit_bytes() / 2;
}

}  // namespace

Service::Service(heap::Heap& heap, Disk* disk, uint64_t key_range)
    : heap_(heap),
      mailbox_(mail_limit_bytes(heap), disk),
      spares_(heap.limit_bytes() / 4, disk),
      exchanges_(key_range) {}

uint64_t Service::call(Primitive primitive, uint64_t a, uint64_t b) {
  switch (primitive) {
    case Primitive::BlockSort:
      return make_block(heap_, Life::kUnknown,
                        [&](Allocate room) { sort(draft_of(Value{a}, b >> 1), repeats_of(b), room); })
          .bits;
    case Primitive::BlockUnite:
      return unite_blocks(heap_, Value{a}, Zone{b >> 1}, repeats_of(b)).bits;
    case Primitive::BlockSubtract:
      return subtract_blocks(heap_, Value{a}, peek_).bits;
    case Primitive::BlockSieve:
      return make_block(heap_, Life::kLasting,
                        [&](Allocate room) { make_sieve(unpacked(words_of(Value{a})), room); })
          .bits;
    case Primitive::BlockPack:
      return (b != 0 ? pack_block(heap_, Value{a}) : unpack_block(heap_, Value{a})).bits;
    case Primitive::MailMisses:
      return misses_;
    case Primitive::BlockLimit:
      return max_block_weight();
    case Primitive::FarNew:
      return make_constructor(heap_, kFar, {Value{a}}).bits;
    case Primitive::FarOpen:
      return box(heap_, Value{a}.pointer(0));
    case Primitive::ShardsPlace:
      return box(heap_, place(Value{a}, b & ~kRoleMask, static_cast<Role>(b & kRoleMask)));
    case Primitive::ShardFate:
      return static_cast<uint64_t>(fate(words_of(Value{a})));
    case Primitive::ShardReroute:
      return box(heap_, reroute(Value{a}, words_of(Value{b})));
    case Primitive::ExchangeOpen:
      return exchanges_.next() * (kRoleMask + 1);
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
      // The label is a claim, the exchange that made the spare, and its slot.
      const std::span<const Word> label = words_of(Value{a});
      return box(heap_,
                 courier_ != nullptr ? courier_->recall(label[3], label[4], claim_of(label)) : Value{});
    }
    case Primitive::LevelNote:
      note_level(a, b);
      return 0;
    case Primitive::MailPost:
      return box(heap_, post(Value{a}, Value{b}));
    case Primitive::MailAwait:
      return box(heap_, courier_ != nullptr ? courier_->await(claim_of(words_of(Value{a}))) : Value{});
    default:
      return collect(Value{a}).bits;
  }
}

void Service::close(uint64_t exchange) {
  constexpr size_t kLeastGarbageBytes = size_t{2} << 20;
  mailbox_.close(exchange);
  const size_t live_bytes = heap_.statistics().live_bytes;
  if (heap_.old_bytes() > live_bytes + live_bytes / 8 + kLeastGarbageBytes) collect_unless_dear();
}

void Service::collect_unless_dear() {
  constexpr int kTimePerCollecting = 25;
  const heap::Statistics& heap = heap_.statistics();
  const std::scoped_lock lock(lock_);
  // One that was slow may only have touched new pages.
  if (kTimePerCollecting * std::min(heap.last_major_time, earlier_major_time_) >
      heap_.age() - collected_at_age_)
    return;
  earlier_major_time_ = heap.last_major_time;
  collected_at_age_ = heap_.age();
  heap_.request_collection(/*major=*/true);
}

void Service::note_level(uint64_t number, uint64_t states) {
  const std::scoped_lock lock(lock_);
  const Time made_at = now();
  level_ = {number, states, static_cast<double>(states) / seconds(made_at - level_.made_at + 1ns), made_at};
}

Service::Level Service::last_level() {
  const std::scoped_lock lock(lock_);
  return level_;
}

// A guess saves a wait between two rounds. But its mail shares the links with that of the level before, so a
// long one that is never demanded takes its whole time. See journal/waiting-at-scale.md.
Value Service::place(Value thunks, uint64_t exchange, Role role) {
  constexpr size_t kMostGuessedBytes = size_t{64} << 20;
  constexpr size_t kLimitPerGuessed = 32;
  const bool is_long =
      mailbox_.last_exchange_bytes() > std::min(kMostGuessedBytes, heap_.limit_bytes() / kLimitPerGuessed);
  if (role == Role::kGuess && is_long) return kNotYet;
  // The maker lets go of its input only after a round, and the owners can free that only once it has
  // collected.
  if (role == Role::kTargets && is_long) collect_unless_dear();
  return courier_ == nullptr ? Value{} : courier_->place(thunks, exchange, role);
}

// The label is a claim and an Asker. A snapshot has no mail, so sources of an earlier run must post
// again.
Fate Service::fate(std::span<const Word> label) {
  if (courier_ == nullptr) return Fate::kHere;
  const auto asker = static_cast<Asker>(label[3]);
  const Fate fate = asker == Asker::kMaker && !exchanges_.has_made(label[0] / (kRoleMask + 1)) &&
                            !courier_->has_placed(label[0])
                        ? Fate::kPostAgain
                        : courier_->fate(claim_of(label), asker);
  if (fate != Fate::kHere && asker < Asker::kHeir) ++misses_;
  return fate;
}

// The label is a claim and an Asker.
Value Service::reroute(Value thunk, std::span<const Word> label) {
  if (courier_ == nullptr) return kNotYet;
  const auto asker = static_cast<Asker>(label[3]);
  if (asker != Asker::kJoiner) return courier_->reroute(thunk, claim_of(label), asker);
  ++misses_;
  return courier_->join(thunk, label[0]);
}

// The label is the exchange, the source's zone, the block's number, its layout, and whether it is the last.
Value Service::post(Value entries, Value label) {
  const std::span<const Word> words = words_of(label);
  const Zone zone{words[1]};
  const Origin origin{words[0], static_cast<uint32_t>(zone.number), static_cast<uint32_t>(words[2])};
  // Only a search posts bare hashes as they come.
  const bool is_of_set = words[3] == static_cast<Word>(Layout::kHashes);
  const Entries grouped = words[3] == kSealed
                              ? unpacked(words_of(entries))
                              : deal(draft_of(entries, words[3]), is_of_set ? set_depth(zone) : zone.depth());
  const Piece whole{origin, {}, grouped, is_of_set};
  if (courier_ != nullptr) return courier_->post(whole, words[4] != 0);
  mailbox_.add(whole);
  return {};
}

// The label is the exchange, the zone and the slot.
Value Service::keep(Value blocks, Value label) {
  const Claim claim = claim_of(words_of(label));
  if (courier_ == nullptr || !courier_->wants_spare(claim.exchange, claim.zone)) return {};
  const std::optional<Runs> runs = runs_of(blocks);
  return runs ? courier_->keep(claim.exchange, {claim.zone, words_of(label)[2]}, *runs) : Value{};
}

// The label is a claim, the first piece to take, what to do with repeats, and whether it is for a spare.
// Gives a block, and the first piece that it has not taken: 0 if none is left, or else one of the constants.
Value Service::collect(Value label) {
  const std::span<const Word> words = words_of(label);
  const Claim claim = claim_of(words);
  constexpr int64_t kMissing = -1;
  constexpr int64_t kDivide = -2;
  constexpr int64_t kWhole = -3;  // It is all of the zone, in order.
  const auto answer = [&](int64_t next, Value block) {
    return make_constructor(heap_, Header::make(Kind::Constructor, 0, 2), {Value::small_word(next), block});
  };
  const std::shared_ptr<const Bin::Contents> mail = mailbox_.find(claim);
  if (!mail) {
    spdlog::debug("exchange {:x}: zone {} has {} of its {} pieces", claim.exchange, words[1],
                  mailbox_.count(claim).value_or(0), claim.blocks);
    misses_ += (words[4] & kForSpare) != 0 ? 0 : 1;
    return answer(kMissing, refuse(heap_, Refusal::kNotHere));
  }
  if (!mail->runs.empty()) {
    const Overlap overlap(mail->runs, claim.zone);
    if (!overlap.is_too_heavy()) mailbox_.finish(claim);
    return answer(overlap.is_too_heavy() ? kDivide : kWhole,
                  unite_overlap(heap_, overlap, repeats_of(words[4])));
  }
  const std::vector<Entries>& all = mail->pieces;
  const Stretch stretch = claim.zone.stretch();
  std::vector<Entries> pieces;
  size_t next = words[3];
  for (size_t weight = 0; next < all.size(); ++next) {
    const Entries piece = all[next].within(stretch);
    if (weight > 0 && weight + piece.weight() > max_block_weight()) break;
    weight += piece.weight();
    if (!piece.empty()) pieces.push_back(piece);
  }
  const Value block =
      make_block(heap_, Life::kUnknown, [&](Allocate room) { unite(pieces, repeats_of(words[4]), room); });
  if (next < all.size()) return answer(static_cast<int64_t>(next), block);
  mailbox_.finish(claim);
  return answer(0, block);
}

}  // namespace lazuli::table
