#include "graph/regions/server.h"

#include <algorithm>
#include <utility>

namespace lazuli::graph {
namespace {

constexpr int kStretchesPerSlice = 8;
// So much of what a task waits for overtakes what was only bought.
constexpr size_t kUrgentBytes = size_t{64} << 10;
// A smaller region goes whole, whatever its columns.
constexpr size_t kPiecesPerWhole = 8;

std::string_view view_of(const char8_t* piece) {
  return {reinterpret_cast<const char*>(piece), sizeof(piece::Prefix) + piece::prefix_at(piece).length};
}

PieceRange range_for(const Region& region, const Opening& opening, size_t piece_bytes) {
  const Manifest& manifest = region.manifest();
  if (manifest.bytes <= kPiecesPerWhole * piece_bytes) return {0, manifest.pieces};
  const uint32_t last = region.index_of(opening.piece);
  if (last >= manifest.pieces) return {};
  const bool is_root = opening.piece == piece::kRoot;
  if (is_root && !manifest.columns.empty() && !opening.takes_columns) return {last, last + 1};
  const uint32_t lowest = last + 1 - piece::prefix_at(region.bytes_of(last)).span;
  uint32_t first = last;
  for (size_t bytes = 0; first > lowest; --first) {
    bytes += view_of(region.bytes_of(first - 1)).size();
    if (bytes > opening.budget_bytes) break;
  }
  return {first, last + 1};
}

}  // namespace

void RegionServer::on_open(ByteReader& in, PeerId from, Address address) {
  const Asker asker{from, address, Opening::read(in)};
  Region* region = tables_.regions.find(address);
  if (region == nullptr || !region->is_own())
    return static_cast<void>(post_.add(from, RegionStep::Missing, address));
  const Region::State state = region->state();
  if (state == Region::State::Known) return open(asker, *region);
  askers_.push_back(asker);
  if (state == Region::State::Busy) return;
  region->set_busy();
  ++tables_.counters.regions;
  const std::scoped_lock lock(mutex_);
  seals_.insert(asker.opening.is_awaited ? seals_.begin() : seals_.end(), {{tables_.heap, region->card}});
  waiting_seals_ = seals_.size();
}

void RegionServer::on_ask(ByteReader& in, PeerId from, Address address) {
  const PieceRange range = read_range(in, UINT32_MAX);
  const bool is_awaited = in.byte() != 0;
  const Region* region = tables_.regions.find(address);
  if (region == nullptr || !region->is_own() || !region->is_known() || range.end > region->manifest().pieces)
    return static_cast<void>(post_.add(from, RegionStep::Missing, address));
  send(from, *region, range, is_awaited);
}

void RegionServer::on_peer_lost(PeerId peer) {
  std::erase_if(askers_, [&](const Asker& asker) { return asker.peer == peer; });
}

bool RegionServer::seal() {
  std::unique_lock lock(mutex_);
  if (seals_.empty()) return false;
  Seal seal = std::move(seals_.front());
  seals_.pop_front();
  waiting_seals_ = seals_.size();
  lock.unlock();

  if (!seal.sealer) seal.sealer = std::make_unique<Sealer>(tables_.regions, Card::region(seal.card.get()));
  for (int stretch = 0; stretch < kStretchesPerSlice; ++stretch) {
    if (seal.sealer->run(tables_.regions.sizes().slice_steps)) return has_sealed_ = true;
    tables_.heap.safe_point();
  }
  lock.lock();
  seals_.push_front(std::move(seal));
  waiting_seals_ = seals_.size();
  return false;
}

void RegionServer::answer() {
  if (!has_sealed_.exchange(false)) return;
  std::erase_if(askers_, [&](const Asker& asker) {
    const Region* region = tables_.regions.find(asker.address);
    if (region != nullptr && !region->is_known()) return false;
    region == nullptr ? static_cast<void>(post_.add(asker.peer, RegionStep::Missing, asker.address))
                      : open(asker, *region);
    return true;
  });
}

void RegionServer::open(const Asker& asker, const Region& region) {
  const Manifest& manifest = region.manifest();
  const PieceRange range = range_for(region, asker.opening, tables_.regions.sizes().piece_bytes);
  ByteWriter& out = post_.add(asker.peer, RegionStep::Manifest, asker.address);
  for (const uint64_t number : {uint64_t{manifest.pieces}, uint64_t{manifest.exits}, manifest.bytes,
                                manifest.weight_bytes, manifest.chain_bytes, manifest.bases.size()})
    out.varint(number);
  for (const Region* base : manifest.bases) {
    tables_.links.write_address(out, base->label.address, asker.peer);
    write_label(out, base->label);
  }
  out.varint(manifest.columns.size());
  for (const PieceRange column : manifest.columns) write_range(out, column);
  write_range(out, range);
  send(asker.peer, region, range, asker.opening.is_awaited);
}

// The last pieces go first, since they lead to the others.
void RegionServer::send(PeerId to, const Region& region, PieceRange range, bool is_awaited) {
  const size_t message_bytes = tables_.regions.sizes().message_bytes;
  while (range.size() > 0) {
    const size_t most_bytes = is_awaited ? std::min(message_bytes, kUrgentBytes) : message_bytes;
    std::string_view run = view_of(region.bytes_of(--range.end));
    while (range.size() > 0) {
      const std::string_view before = view_of(region.bytes_of(range.end - 1));
      if (before.end() != run.begin() || run.size() + before.size() > most_bytes) break;
      run = {before.begin(), run.end()};
      --range.end;
    }
    const bool is_urgent = std::exchange(is_awaited, false) && run.size() <= kUrgentBytes;
    ByteWriter& out = post_.add(to, RegionStep::Pieces, region.label.address, is_urgent);
    out.varint(range.end);
    out.sized(run);
  }
}

}  // namespace lazuli::graph
