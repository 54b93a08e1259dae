#include "graph/collection/deposits.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace lazuli::graph {
namespace {

// Less than this part of what is wanted does not pay for the sender's collections.
constexpr size_t kLeastOfferParts = 4;

}  // namespace

ByteWriter& Deposits::write(PeerId to, Kind kind) {
  ByteWriter& out = tables_.links.add(to, Item::Deposit);
  out.byte(static_cast<uint8_t>(kind));
  return out;
}

void Deposits::start(size_t bytes, std::vector<PeerId> candidates, bool insists) {
  if (!is_idle()) return;
  if (tables_.drop_unneeded) tables_.drop_unneeded();
  insists_ = insists;
  has_missed_peer_ = false;
  wanted_bytes_ = bytes;
  candidates_ = std::move(candidates);
  std::erase(candidates_, kSelf);
  std::ranges::reverse(candidates_);
  ask_next();
}

void Deposits::ask_next() {
  let_peer_go();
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
  write(peer_, Kind::Ask).varint(wanted_bytes_);
  tables_.links.flush(peer_);
}

void Deposits::let_peer_go() {
  offered_bytes_ = 0;
  if (peer_ != kNoPeer) tables_.links.unwatch(std::exchange(peer_, kNoPeer));
}

void Deposits::on_item(ByteReader& in, PeerId from) {
  switch (static_cast<Kind>(in.byte())) {
    case Kind::Ask:
      return on_ask(from, in.varint());
    case Kind::Offer:
      if (const size_t bytes = in.varint(); from == peer_ && (offered_bytes_ = bytes) == 0) ask_next();
      return;
    case Kind::Portion:
      return on_portion(in, from);
    case Kind::Sent:
      write(from, Kind::Kept);
      return end_promise(from);
    case Kind::Kept:
      if (from == peer_) let_peer_go();
      return;
  }
  throw Error("malformed graph message: an unknown step of a deposit");
}

void Deposits::on_ask(PeerId from, size_t bytes) {
  end_promise(from);
  size_t room_bytes = ceiling_bytes_ - std::min(ceiling_bytes_, tables_.heap.old_bytes());
  for (const auto& [peer, promised] : promised_bytes_) room_bytes -= std::min(room_bytes, promised);
  const size_t offer_bytes = room_bytes < bytes / kLeastOfferParts ? 0 : std::min(room_bytes, bytes);
  if (offer_bytes < bytes && tables_.drop_unneeded) {
    put_off_.emplace_back(from, bytes);
    return;
  }
  write(from, Kind::Offer).varint(offer_bytes);
  if (offer_bytes < bytes) ++tables_.counters.short_offers;
  if (offer_bytes == 0) return;
  promised_bytes_[from] = offer_bytes;
  tables_.links.watch(from);
}

void Deposits::end_promise(PeerId peer) {
  if (promised_bytes_.erase(peer) > 0) tables_.links.unwatch(peer);
}

void Deposits::on_portion(ByteReader& in, PeerId from) {
  const Address address = tables_.links.read_address(in, from);
  const size_t old_bytes = tables_.heap.old_bytes();
  unpacker_.unpack_reply(in, from, {});
  // Or the next major collection would make a second copy of all that has come.
  tables_.heap.note_lasting(tables_.heap.old_bytes() - old_bytes);
  const Entry entry = tables_.directory.find(address);
  if (entry == kNoEntry) throw Error("malformed graph message: a deposit without its root");
  tables_.holds.add(from, entry);
}

void Deposits::on_peer_lost(PeerId peer) {
  end_promise(peer);
  if (peer != peer_) return;
  has_missed_peer_ = true;
  ask_next();
}

void Deposits::step() {
  if (!put_off_.empty()) {
    if (tables_.drop_unneeded) std::exchange(tables_.drop_unneeded, nullptr)();
    tables_.heap.collect(true);
    for (const auto& [peer, bytes] : std::exchange(put_off_, {})) on_ask(peer, bytes);
  }
  if (offered_bytes_ == 0) return;
  const size_t offered_bytes = std::exchange(offered_bytes_, 0);
  const std::vector<Portion> portions = choose_portions(tables_, collection_, offered_bytes);
  spdlog::debug("{} deposits {} portions on {}, which offered {} bytes", tables_.options.self.address.str(),
                portions.size(), tables_.links.peer(peer_).address.str(), offered_bytes);
  for (const Portion& portion : portions) send(portion);
  const char sent = static_cast<char>(Kind::Sent);
  tables_.links.send_bulk(peer_, Item::Deposit, {&sent, 1});
}

void Deposits::send(const Portion& portion) {
  const Address address = tables_.directory.address(tables_.directory.name(portion.root));
  ByteWriter out;
  out.byte(static_cast<uint8_t>(Kind::Portion));
  tables_.links.write_address(out, address, peer_);
  // An object takes fewer bytes in a packet than in the heap, so this covers the portion.
  const Plan plan{
      .reader = peer_, .budget_bytes = portion.bytes, .order = Order::DepthFirst, .is_deposit = true};
  const Packer::Result packet = packer_.pack(plan, {&portion.root, 1});
  out.varint(packet.number);
  tables_.links.send_bulk(peer_, Item::Deposit, out.view(), packet.bytes);
  tables_.copies.add(portion.root, {.address = address, .source = peer_, .holder = peer_, .held = address},
                     {});
  tables_.counters.deposited_bytes += portion.bytes;
}

}  // namespace lazuli::graph
