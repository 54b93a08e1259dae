#include "graph/protocol/regions/server.h"

#include <algorithm>
#include <utility>

namespace lazuli::graph {
namespace {

// So much of what a task waits for overtakes what was only bought.
constexpr size_t kUrgentBytes = size_t{64} << 10;
constexpr size_t kLeastPartBytes = 64;
// Room for a step's numbers, and for what the host adds, saves a copy.
constexpr size_t kSpareBytes = 128;
// A smaller region goes whole, whatever its columns.
constexpr size_t kPiecesPerWhole = 32;
// A spark mostly reads all of its input.
constexpr size_t kInputsPerWhole = 4;
// How many readers a node serves: of any region, and of one that takes its link longer than kLongSending.
constexpr size_t kFanOut = 7;
constexpr size_t kLargeFanOut = 2;
constexpr Duration kLongSending = 10ms;

std::string_view view_of(const char8_t* piece) {
  return {reinterpret_cast<const char*>(piece), sizeof(piece::Prefix) + piece::prefix_at(piece).length};
}

std::vector<PieceRange> ranges_for(const Region& region, const Opening& opening, size_t piece_bytes) {
  const Manifest& manifest = region.manifest();
  if (manifest.bytes <= kPiecesPerWhole * piece_bytes * (region.is_input ? kInputsPerWhole : 1))
    return {{0, manifest.pieces}};
  if (region.index_of(opening.piece) >= manifest.pieces) return {};
  std::vector ranges{region.below(opening.piece, opening.span, opening.budget_bytes, opening.takes_columns)};
  if (opening.takes_columns && opening.piece == piece::kRoot) return ranges;
  for (const ColumnRun run : opening.columns) {
    if (const PieceRange range = region.below(run, opening.budget_bytes); range.size() > 0)
      ranges.push_back(range);
  }
  const bool is_above_commons = opening.piece != piece::kRoot && opening.piece >= manifest.commons;
  if (manifest.commons > 0 && (ranges.size() > 1 || is_above_commons))
    ranges.push_back(region.below(manifest.commons - 1, manifest.commons, opening.budget_bytes, false));
  // The piece itself goes first.
  const PieceRange below = ranges.front();
  const PieceRange wide = region.around(below, opening.reach_bytes);
  for (const PieceRange side : {PieceRange{below.end, wide.end}, PieceRange{wide.first, below.first}}) {
    if (side.size() > 0) ranges.push_back(side);
  }
  return ranges;
}

}  // namespace

// Two nodes must not wait for each other.
Region* RegionServer::find(PeerId peer, Address address) {
  Region* region = regions_.find(address);
  if (region != nullptr && region->supply.source != peer) return region;
  post_.add(peer, RegionStep::Missing, address);
  return nullptr;
}

void RegionServer::on_open(ByteReader& in, PeerId from, Address address) {
  const Opening opening = Opening::read(in);
  Region* region = find(from, address);
  if (region == nullptr) return;
  regions_.note_opened(*region);
  if (const PeerId relay = opening.is_direct ? kNoPeer : relay_for(*region, from); relay != kNoPeer)
    return tables_.links.write_peer(post_.add(from, RegionStep::Redirect, address), relay, from);
  Request request{from, {tables_.heap, region->card}, opening, {}, opening.is_awaited};
  if (!answer(request)) requests_.push_back(std::move(request));
}

void RegionServer::on_ask(ByteReader& in, PeerId from, Address address) {
  const PieceRange range = read_range(in, UINT32_MAX);
  const bool is_awaited = in.byte() != 0;
  const Region* region = find(from, address);
  if (region == nullptr) return;
  if (!region->is_known() || range.end > region->manifest().pieces)
    return static_cast<void>(post_.add(from, RegionStep::Missing, address));
  Request request{from, {tables_.heap, region->card}, std::nullopt, {range}, is_awaited};
  if (!answer(request)) requests_.push_back(std::move(request));
}

// The readers of columns want different bytes.
PeerId RegionServer::relay_for(Region& region, PeerId reader) {
  std::vector<PeerId>& readers = region.supply.readers;
  if (std::ranges::count(readers, reader) > 0 || (region.is_known() && !region.manifest().columns.empty()) ||
      (!region.is_known() && region.may_have_columns))
    return kNoPeer;
  readers.push_back(reader);
  const auto bytes =
      static_cast<double>(region.is_known() ? region.manifest().bytes : region.label.estimate_bytes);
  const double link_bytes =
      tables_.host.estimate(tables_.links.peer(reader)).bytes_per_second * seconds(kLongSending);
  const size_t fan_out = bytes > link_bytes ? kLargeFanOut : kFanOut;
  if (readers.size() <= fan_out) return kNoPeer;
  const PeerId relay = readers[(readers.size() - 1) / fan_out - 1];
  return tables_.links.is_suspected(relay) ? kNoPeer : relay;
}

void RegionServer::on_peer_lost(PeerId peer) {
  std::erase_if(requests_, [&](const Request& request) { return request.peer == peer; });
}

void RegionServer::answer() {
  std::erase_if(requests_, [&](Request& request) { return answer(request); });
}

bool RegionServer::is_awaited(const Region& region) const {
  return std::ranges::any_of(requests_,
                             [&](const Request& request) { return request.card.get() == region.card; });
}

bool RegionServer::answer(Request& request) {
  Region& region = Card::region(request.card.get());
  if (region.is_cut_off) {
    post_.add(request.peer, RegionStep::Missing, region.label.address);
    return true;
  }
  if (request.opening && region.state() == Region::State::Named)
    region.is_own() ? seals_.add(region, request.is_awaited) : buyer_.open(region, *request.opening, 0);
  if (!region.is_known()) return false;
  if (const std::optional<Opening> opening = std::exchange(request.opening, std::nullopt)) {
    request.ranges = ranges_for(region, *opening, regions_.sizes().piece_bytes);
    send_manifest(request.peer, region, request.ranges);
  }
  for (PieceRange& range : request.ranges) {
    send_pieces(request, region, range);
    if (range.size() > 0) buyer_.ask(region, range, request.is_awaited);
  }
  std::erase_if(request.ranges, [](PieceRange range) { return range.size() == 0; });
  return request.ranges.empty();
}

void RegionServer::send_manifest(PeerId to, const Region& region, std::span<const PieceRange> promised) {
  const Manifest& manifest = region.manifest();
  ByteWriter& out = post_.add(to, RegionStep::Manifest, region.label.address);
  for (const uint64_t number :
       {uint64_t{manifest.pieces}, uint64_t{manifest.exits}, manifest.bytes, manifest.weight_bytes,
        manifest.chain_bytes, uint64_t{manifest.is_deep}, uint64_t{manifest.commons}, manifest.bases.size()})
    out.varint(number);
  for (const Region* base : manifest.bases) {
    tables_.links.write_address(out, base->label.address, to);
    write_label(out, base->label);
    out.byte(base->is_rest ? 1 : 0);
  }
  out.varint(manifest.columns.size());
  for (const PieceRange column : manifest.columns) write_range(out, column);
  out.varint(promised.size());
  for (const PieceRange range : promised) write_range(out, range);
}

// The last pieces go first, since they lead to the others. It stops at one that is not here.
void RegionServer::send_pieces(Request& request, const Region& region, PieceRange& range) {
  const size_t message_bytes = regions_.sizes().message_bytes;
  const auto next = [&] { return range.size() > 0 ? region.bytes_of(range.end - 1) : nullptr; };
  while (next() != nullptr) {
    const size_t most_bytes = request.is_awaited ? std::min(message_bytes, kUrgentBytes) : message_bytes;
    std::string_view run = view_of(next());
    for (--range.end; next() != nullptr; --range.end) {
      const std::string_view before = view_of(next());
      if (before.end() != run.begin() || run.size() + before.size() > most_bytes) break;
      run = {before.begin(), run.end()};
    }
    const bool is_urgent = std::exchange(request.is_awaited, false) && run.size() <= kUrgentBytes;
    const size_t part_bytes = is_urgent ? run.size() : std::max(message_bytes, kLeastPartBytes);
    for (size_t offset = 0; offset < run.size(); offset += part_bytes) {
      ByteWriter& out = post_.add(request.peer, RegionStep::Pieces, region.label.address, is_urgent);
      const std::string_view part = run.substr(offset, part_bytes);
      if (2 * part.size() > message_bytes) out.reserve(out.size() + part.size() + kSpareBytes);
      for (const uint64_t number : {uint64_t{range.end}, run.size(), offset}) out.varint(number);
      out.sized(part);
    }
  }
}

}  // namespace lazuli::graph
