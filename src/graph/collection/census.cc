#include "graph/collection/census.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "graph/codec/regions/mention.h"

namespace lazuli::graph {
namespace {

// A census costs a few major collections, and most jobs make no garbage cycles. So unless one has paid
// lately, the next waits for more growth of what only holds keep, and has a smaller share of the time. Growth
// by a part of the limit is always enough.
struct Pace {
  size_t growth;  // Times what seems to be live.
  size_t least_growth_bytes;
  int rest_per_cost;  // Of the last one's collections, or of what the next one's will take.
  size_t limit_parts;
};
constexpr Pace kEager{1, size_t{64} << 20, 8, 8};
constexpr Pace kReluctant{3, size_t{256} << 20, 32, 4};
// After one that found no garbage. What only holds keep also grows with no new data, when a full node drops a
// copy that led to it, and every census gives that node cause to drop its copies.
constexpr int kLeastRestPerCost = 4;
constexpr size_t kGainParts = 8;  // A census has paid if it frees one part in so many.
constexpr Duration kEagerTime = 1min;
// Claims cost a look at every hold, so a node rests between them for some times as long.
constexpr Duration kRestPerHold = 500ns;
// Guessing keeps a simulation repeatable.
constexpr Duration kCostPerLiveByte = 1ns;
constexpr int kLeastPasses = 4;
constexpr Duration kWaveInterval = 2ms;
constexpr Duration kRetryInterval = 100ms;

}  // namespace

Time Census::due_at() const {
  const Pace pace = is_eager() ? kEager : kReluctant;
  const heap::Heap& heap = tables_.heap;
  // The heap may triple before a collection shows what it holds.
  const size_t unseen_bytes = heap.old_bytes() - std::min(heap.old_bytes(), heap.statistics().live_bytes);
  const size_t growth_bytes = held_bytes_ - least_held_bytes_ + (is_eager() ? unseen_bytes : 0);
  if (growth_bytes > heap.limit_bytes() / pace.limit_parts)
    return was_in_vain_ ? std::max(rests_until_, ended_at_ + kLeastRestPerCost * last_cost_) : rests_until_;
  if (growth_bytes <= std::max(pace.growth * live_held_bytes_, pace.least_growth_bytes)) return kNever;
  const Duration least_cost = static_cast<int64_t>(heap.statistics().live_bytes) * kCostPerLiveByte;
  const Duration cost = std::max(last_cost_, is_eager() ? Duration{} : kLeastPasses * least_cost);
  return std::max(rests_until_, ended_at_ + pace.rest_per_cost * cost);
}

void Census::note_unreached(const heap::Collector& collector) {
  lift_doom();
  if (!open_) return;
  claims_.note_unreached(collector);
  open_->has_change = !tables_.holds.take_confirmed().empty() || open_->has_change;
  if (open_->is_strict && claims_.has_unreached()) doom_unreached(collector);
}

void Census::doom_unreached(const heap::Collector& collector) {
  const auto is_unreached = [&](Value value) { return !collector.survives(value); };
  for (const Entry entry : tables_.directory.entries()) {
    if (is_unreached(tables_.directory.value(entry))) tables_.directory.set(entry, Flag::Doomed);
  }
  regions_.for_each(
      [&](Region& region) { region.has_doomed_hold = !region.is_own() && is_unreached(region.card); });
  regions_.origins().sweep(collector);
  copying_.findings.values().forget_unreached(collector);
  tables_.machine.memo().forget_unreached(collector);
  has_doomed_ = true;
}

void Census::lift_doom() {
  if (!std::exchange(has_doomed_, false)) return;
  tables_.directory.clear_all(Flag::Doomed);
  regions_.for_each([](Region& region) { region.has_doomed_hold = false; });
}

void Census::note_held(size_t bytes) {
  if (std::exchange(has_dropped_, false)) {
    // What a census that paid has left is mostly garbage that was made meanwhile.
    const bool has_paid = bytes < held_bytes_ - held_bytes_ / kGainParts;
    // A reluctant one has spared much, so the next is due at once.
    if (has_paid && !is_eager()) least_held_bytes_ = live_held_bytes_;
    if (has_paid) eager_until_ = tables_.host.now() + kEagerTime;
    if (!has_paid) live_held_bytes_ = bytes;
  }
  held_bytes_ = bytes;
  least_held_bytes_ = std::min(least_held_bytes_, bytes);
  live_held_bytes_ = std::min(live_held_bytes_, bytes);
}

void Census::begin() {
  if (open_ || !join({kSelf, last_ended_[kSelf] + 1})) return;
  ++tables_.counters.censuses;
  take_wave({.number = 1});
}

bool Census::join(Name name) {
  if (open_ && open_->name == name) return true;
  if (name.number <= last_ended_[name.starter]) return false;
  if (open_) {
    const auto rank = [&](Name of) { return std::pair(tables_.links.peer(of.starter), of.number); };
    if (rank(name) < rank(open_->name)) return false;
    end(Verdict::CutShort);
  }
  open_ = {.name = name, .collections_before = tables_.heap.statistics().major_collections};
  rests_until_ = {};
  for (const PeerId peer : tables_.holds.doubt_all()) add_neighbour(peer);
  return true;
}

bool Census::join_through(PeerId peer, Name name) {
  if (!join(name)) {
    write(peer, Kind::End, name).byte(static_cast<uint8_t>(Verdict::CutShort));
    return false;
  }
  add_neighbour(peer);
  return true;
}

void Census::add_neighbour(PeerId peer) {
  if (open_->neighbours.insert(peer).second) tables_.links.watch(peer);
}

void Census::end(Verdict verdict) {
  const Open ended = *std::exchange(open_, std::nullopt);
  last_ended_[ended.name.starter] = ended.name.number;
  for (const PeerId peer : ended.neighbours) {
    if (!tables_.links.is_suspected(peer))
      write(peer, Kind::End, ended.name).byte(static_cast<uint8_t>(verdict));
    tables_.links.unwatch(peer);
  }
  const bool has_unreached = claims_.has_unreached();
  claims_.reset();
  settle_second_holds(tables_, regions_, verdict == Verdict::Garbage);
  const size_t dropped = tables_.holds.end_doubts(verdict == Verdict::Garbage);
  spdlog::debug("a census ends after {} waves, with verdict {} and {} holds dropped", ended.last_wave,
                static_cast<int>(verdict), dropped);
  tables_.counters.holds_dropped += dropped;
  // What has lost its holds stays doomed until a collection takes it.
  has_dropped_ = has_dropped_ || dropped > 0 || (verdict == Verdict::Garbage && has_unreached);
  if (!has_dropped_) lift_doom();
  rests_until_ = tables_.host.now() + (verdict == Verdict::CutShort ? kRetryInterval : 0ms);
  if (verdict == Verdict::CutShort) return;
  ended_at_ = tables_.host.now();
  was_in_vain_ = verdict == Verdict::NoGarbage;
  const heap::Statistics& statistics = tables_.heap.statistics();
  const uint64_t passes = 1 + statistics.major_collections - ended.collections_before;  // With the walks.
  last_cost_ = static_cast<int64_t>(passes * statistics.live_bytes) * kCostPerLiveByte;
  least_held_bytes_ = held_bytes_;
  if (!has_dropped_) live_held_bytes_ = held_bytes_;
  // Cached inputs keep the newest garbage, which may be most of it, and a reference may keep much more than
  // it takes here.
  tables_.directory.age_cache();
}

void Census::on_eviction() {
  if (open_) open_->has_change = true;
}

void Census::on_peer_lost(PeerId peer) {
  if (open_ && open_->neighbours.contains(peer)) end(Verdict::CutShort);
}

ByteWriter& Census::write(PeerId to, Kind kind, Name name) {
  ByteWriter& out = tables_.links.add(to, Item::Census);
  out.byte(static_cast<uint8_t>(kind));
  tables_.links.write_peer(out, name.starter, to);
  out.varint(name.number);
  return out;
}

void Census::on_item(ByteReader& in, PeerId from) {
  const auto kind = static_cast<Kind>(in.byte());
  const Name name{tables_.links.read_peer(in, from), in.varint()};
  const bool is_in_it = open_ && open_->name == name;
  switch (kind) {
    case Kind::Claims:
      return on_claims(in, from, name);
    case Kind::Wave:
      return on_wave(in, from, name);
    case Kind::Echo:
      if (const uint8_t findings = in.byte(); is_in_it) on_echo(findings);
      return;
    case Kind::End:
      if (const auto verdict = static_cast<Verdict>(in.byte()); is_in_it) end(verdict);
      return;
  }
  throw Error("malformed graph message: an unknown step of a census");
}

void Census::on_claims(ByteReader& in, PeerId from, Name name) {
  std::vector<Address> addresses(in.count());
  for (Address& address : addresses) address = tables_.links.read_address(in, from);
  if (!join_through(from, name)) return;
  for (const Address address : addresses) tables_.holds.confirm(address);
}

void Census::on_wave(ByteReader& in, PeerId from, Name name) {
  const Wave wave{.number = in.varint(), .is_strict = in.byte() != 0, .parent = from};
  if (!join_through(from, name)) return;
  if (wave.number > open_->last_wave) return take_wave(wave);
  // A change before this node passes the wave on is part of that wave.
  const bool has_passed = !open_->wave || open_->wave->echoes_due;
  write(from, Kind::Echo, name).byte(has_passed && has_change() ? kChange : 0);
}

void Census::on_echo(uint8_t findings) {
  if (!open_->wave || open_->wave->echoes_due.value_or(0) == 0) return;
  open_->wave->findings |= findings;
  --*open_->wave->echoes_due;
}

// A hold that was doubted on its way can be claimed only by a wave that finds it arrived.
void Census::take_wave(Wave wave) {
  if (std::exchange(open_->last_wave, wave.number) == 0 || tables_.holds.has_doubts_in_flight())
    wave.findings = kChange;
  open_->wave = wave;
  open_->is_strict = wave.is_strict;
  if (!wave.is_strict) settle_second_holds(tables_, regions_, false);
  if (!wave.is_strict && !has_dropped_) lift_doom();
}

Time Census::step(Time now) {
  if (has_dropped_) tables_.heap.collect(true);
  if (!open_ && now < due_at()) return due_at();
  begin();

  const bool has_new_wave = open_->wave && !open_->wave->echoes_due;
  if (has_new_wave || tables_.holds.has_confirmed()) {
    if (now < rests_until_) return rests_until_;
    follow_confirmed();
    if (must_collect(has_new_wave && open_->wave->is_strict)) {
      ++tables_.counters.census_collections;
      tables_.heap.collect(true);
    }
    has_new_wave ? pass_wave_on() : send_claims();
  }
  if (!open_->wave || open_->wave->echoes_due != 0) return kNever;
  answer_wave();
  if (has_dropped_) tables_.heap.collect(true);
  return now;
}

void Census::follow_confirmed() {
  for (const Address address : tables_.holds.take_confirmed()) {
    open_->has_change = true;
    const Entry entry = tables_.directory.find(address);
    if (entry != kNoEntry) claims_.walk_from(tables_.directory.value(entry));
  }
}

void Census::send_claims() {
  for (const auto& [holder, addresses] : claims_.take()) {
    if (tables_.links.is_suspected(holder)) continue;
    add_neighbour(holder);
    if (addresses.empty()) continue;
    ByteWriter& out = write(holder, Kind::Claims, open_->name);
    out.varint(addresses.size());
    for (const Address address : addresses) tables_.links.write_address(out, address, holder);
  }
  rests_until_ = tables_.host.now() + (tables_.placeholders.size() + tables_.copies.size()) * kRestPerHold;
}

// The first claims need a collection to go by.
bool Census::must_collect(bool is_strict) const {
  if (tables_.heap.statistics().major_collections == open_->collections_before) return claims_.has_holds();
  return is_strict && claims_.has_unreached();
}

void Census::pass_wave_on() {
  send_claims();
  open_->has_change = false;
  open_->wave->echoes_due = open_->neighbours.size();
  for (const PeerId peer : open_->neighbours) {
    ByteWriter& out = write(peer, Kind::Wave, open_->name);
    out.varint(open_->wave->number);
    out.byte(open_->wave->is_strict ? 1 : 0);
  }
}

void Census::answer_wave() {
  const Wave wave = *std::exchange(open_->wave, std::nullopt);
  const uint8_t findings =
      wave.findings | (has_change() ? kChange : 0) | (tables_.holds.has_doubts() ? kDoubt : 0);
  if (wave.parent != kSelf) return write(wave.parent, Kind::Echo, open_->name).byte(findings);
  if ((findings & kDoubt) == 0) return end(Verdict::NoGarbage);
  const bool is_quiet = (findings & kChange) == 0;
  if (is_quiet && wave.is_strict) return end(Verdict::Garbage);
  take_wave({.number = wave.number + 1, .is_strict = is_quiet});
  if (!is_quiet) rests_until_ = std::max(rests_until_, tables_.host.now() + kWaveInterval);
}

}  // namespace lazuli::graph
