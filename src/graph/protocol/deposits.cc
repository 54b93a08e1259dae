#include "graph/protocol/deposits.h"

#include <algorithm>
#include <utility>

#include "graph/protocol/fetcher.h"

namespace lazuli::graph {
namespace {

// What may be on its way, in either direction.
size_t most_window_bytes(const heap::Heap& heap) {
  return std::min(size_t{4} << 20, heap.limit_bytes() / 32);
}

}  // namespace

Deposits::Deposits(Tables& tables, Fetcher& fetcher) : tables_(tables), fetcher_(fetcher) {
  fetcher.set_spilled_source([this](Value spilled, bool is_demanded) { want(spilled, is_demanded); });
}

void Deposits::start(std::vector<PeerId> candidates, bool insists) {
  if (!is_idle()) return;
  insists_ = insists;
  has_missed_peer_ = false;
  unsent_ = cellar_.tidy();
  candidates_ = std::move(candidates);
  std::erase(candidates_, kSelf);
  std::ranges::reverse(candidates_);
  turn_to_next();
}

void Deposits::turn_to_next() {
  if (peer_ != kNoPeer) tables_.links.unwatch(std::exchange(peer_, kNoPeer));
  for (const auto& [serial, sent] : std::exchange(unanswered_, {})) unsent_.push_back(sent.lot);
  if (unsent_.empty()) return;
  const auto is_suspected = [&](PeerId peer) { return tables_.links.is_suspected(peer); };
  if (insists_) {
    std::ranges::stable_partition(candidates_, is_suspected);
  } else if (std::erase_if(candidates_, is_suspected) > 0) {
    has_missed_peer_ = true;
  }
  if (candidates_.empty()) return;
  peer_ = candidates_.back();
  candidates_.pop_back();
  tables_.links.watch(peer_);
  credit_bytes_ = 1;
  window_bytes_ = 0;
  is_refused_ = false;
  send_more();
}

void Deposits::send_more() {
  for (; !is_refused_ && credit_bytes_ > 0 && !unsent_.empty(); unsent_.pop_back()) {
    const machine::Cellar::Lot* lot = cellar_.numbered(unsent_.back());
    if (lot == nullptr) continue;
    ByteWriter head;
    head.byte(static_cast<uint8_t>(Kind::Put));
    head.varint(++last_serial_);
    head.varint(lot->weight_bytes());
    tables_.links.send_bulk(peer_, Item::Deposit, head.view(), lot->loose());
    unanswered_[last_serial_] = {unsent_.back(), lot->bytes()};
    credit_bytes_ -= static_cast<int64_t>(lot->bytes());
  }
  if (unanswered_.empty()) turn_to_next();
}

void Deposits::on_item(ByteReader& in, PeerId from) {
  const auto kind = static_cast<Kind>(in.byte());
  const uint64_t serial = in.varint();
  switch (kind) {
    case Kind::Put:
      if (const std::string_view bytes = in.raw(in.rest().size()); !try_keep(from, serial, bytes))
        put_off_.push_back({from, serial, std::string(bytes)});
      return;
    case Kind::Kept:
      return on_answer(from, serial, tables_.links.read_address(in, from));
    case Kind::Hindered:
      has_missed_peer_ = true;
      [[fallthrough]];
    case Kind::Refused:
      return on_answer(from, serial, {});
  }
  throw Error("malformed graph message: an unknown step of a deposit");
}

bool Deposits::try_keep(PeerId from, uint64_t serial, std::string_view put) {
  ByteReader in(put);
  const size_t weight_bytes = in.varint();
  // It goes back by way of this node's heap.
  if (in.rest().size() + 2 * sizeof(Value) > tables_.heap.limit_bytes()) return false;
  const bool fits_memory = tables_.heap.old_bytes() + bales_.held_bytes() + weight_bytes <= ceiling_bytes_;
  if (!fits_memory && cellar_.disk_room_bytes() < weight_bytes) return false;
  const Value receipt = cellar_.store_packed(in.rest(), weight_bytes);
  if (!fits_memory && !cellar_.find(receipt)->loose().empty()) {
    cellar_.drop(receipt.raw(0));
    return false;
  }
  const Entry entry = tables_.directory.name(receipt);
  tables_.holds.add(from, entry);
  ByteWriter& out = tables_.links.add(from, Item::Deposit);
  out.byte(static_cast<uint8_t>(Kind::Kept));
  out.varint(serial);
  tables_.links.write_address(out, tables_.directory.address(entry), from);
  return true;
}

// The window starts at one lot, so that a full peer is not sent much in vain.
void Deposits::on_answer(PeerId from, uint64_t serial, Address kept_at) {
  const auto sent = unanswered_.extract(from == peer_ ? serial : 0);
  const machine::Cellar::Lot* lot = sent ? cellar_.numbered(sent.mapped().lot) : nullptr;
  if (lot == nullptr && kept_at) tables_.placeholders.release(from, kept_at);
  if (!sent) return;
  const auto [number, bytes] = sent.mapped();
  if (!kept_at) {
    is_refused_ = true;
    unsent_.push_back(number);
  } else if (lot != nullptr) {
    const Placeholder record{
        .address = kept_at, .source = from, .was_dropped = true, .hold = {.peer = from, .address = kept_at}};
    const Value placeholder = tables_.placeholders.make(record, {}).remote;
    tables_.directory.bind(kept_at, placeholder);
    tables_.machine.resolve(lot->receipt(), placeholder);
    tables_.counters.deposited_bytes += lot->weight_bytes();
    usual_lot_bytes_ = std::max(bytes, usual_lot_bytes_ / 2);
    cellar_.drop(number);
  }
  const size_t growth_bytes = window_bytes_ < most_window_bytes(tables_.heap) ? bytes : 0;
  window_bytes_ += growth_bytes;
  credit_bytes_ += static_cast<int64_t>(bytes + growth_bytes);
  send_more();
}

void Deposits::on_peer_lost(PeerId peer) {
  std::erase_if(put_off_, [&](const Put& put) { return put.from == peer; });
  if (peer != peer_) return;
  has_missed_peer_ = true;
  turn_to_next();
}

void Deposits::want(Value spilled, bool is_demanded) {
  const std::optional<Value> body = bales_.open(spilled);
  if (!body) return;
  waits_.push_back({{tables_.heap, spilled}, {tables_.heap, *body}, is_demanded});
  tables_.machine.watch(*body, kTokenBit);  // It brings a step.
  fetcher_.want(*body, is_demanded);
  for (const Value ahead : bales_.bodies_ahead(spilled, most_window_bytes(tables_.heap)))
    fetcher_.look_at(tables_.placeholders.of(ahead));
}

// A keeper names lots in the order in which they were made.
void Deposits::read_ahead(Value remote) {
  const Placeholder* record = tables_.placeholders.of(remote);
  if (last_serial_ == 0 || record == nullptr || !record->was_dropped || record->address == last_awaited_)
    return;
  Address next = record->address;
  const Address last = std::exchange(last_awaited_, next);
  const auto distance = static_cast<int64_t>(next.slot - last.slot);
  const auto most_lots =
      static_cast<int64_t>(most_window_bytes(tables_.heap) / std::max(usual_lot_bytes_, kLargePacketBytes));
  lots_ahead_ = last.origin == next.origin && std::abs(distance) <= lots_ahead_ + 2
                    ? std::min(2 * lots_ahead_ + 1, most_lots)
                    : 0;
  for (int64_t lot = 0; lot < lots_ahead_ && next.slot > 0; ++lot) {
    next.slot += distance > 0 ? 1 : -1;
    Placeholder* ahead = tables_.placeholder_at(tables_.directory.find(next));
    if (ahead != nullptr && ahead->was_dropped) fetcher_.look_at(ahead);
  }
}

void Deposits::step() {
  for (Wait& wait : std::exchange(waits_, {})) {
    if (!machine::is_spilled(wait.entry.get())) continue;
    const Placeholder* body = tables_.placeholders.of(wait.body.get());
    body != nullptr && body->is_wanted() ? waits_.push_back(std::move(wait))
                                         : want(wait.entry.get(), wait.is_demanded);
  }
  if (put_off_.empty()) return;
  if (tables_.drop_unneeded) std::exchange(tables_.drop_unneeded, nullptr)();
  const heap::Heap::Exclusive pause(tables_.heap);
  tables_.heap.collect(true);
  bales_.close_gaps(tables_.heap.limit_bytes());
  for (const Put& put : std::exchange(put_off_, {})) {
    const uint64_t refusals = cellar_.disk().refusals();
    if (try_keep(put.from, put.serial, put.bytes)) continue;
    ++tables_.counters.short_offers;
    ByteWriter& out = tables_.links.add(put.from, Item::Deposit);
    out.byte(static_cast<uint8_t>(cellar_.disk().refusals() == refusals ? Kind::Refused : Kind::Hindered));
    out.varint(put.serial);
  }
}

}  // namespace lazuli::graph
