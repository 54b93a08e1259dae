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

bool is_one_piece(Region& region) {
  if (region.is_known()) return region.manifest().pieces == 1;
  const Value root = region.object(piece::kRoot);
  return !root.is_immediate() && root.kind() == Kind::Bytes;
}

void write_pieces(ByteWriter& out, uint32_t first, size_t total_bytes, size_t offset_bytes,
                  std::string_view bytes) {
  if (bytes.size() > 2 * kUrgentBytes) out.reserve(out.size() + bytes.size() + kSpareBytes);
  for (const uint64_t number : {uint64_t{first}, total_bytes, offset_bytes}) out.varint(number);
  out.sized(bytes);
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
  add({from, {tables_.heap, region->card}, opening, {}, opening.is_awaited});
}

void RegionServer::on_ask(ByteReader& in, PeerId from, Address address) {
  const PieceRange range = read_range(in, UINT32_MAX);
  const bool is_awaited = in.byte() != 0;
  const Region* region = find(from, address);
  if (region == nullptr) return;
  if (!region->is_known() || range.end > region->manifest().pieces)
    return static_cast<void>(post_.add(from, RegionStep::Missing, address));
  add({from, {tables_.heap, region->card}, std::nullopt, {{range}}, is_awaited});
}

void RegionServer::add(Request request) {
  if (take_turn(request) != Turn::kAnswered) requests_.push_back(std::move(request));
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
  // A relay delays one piece by little more than a round trip. Others may be asked for again and again.
  const net::LinkEstimate link = tables_.host.estimate(tables_.links.peer(reader));
  const Duration long_time =
      is_one_piece(region) ? std::min(kLongSending, 1ms + link.round_trip) : kLongSending;
  const double link_bytes = link.bytes_per_second * seconds(long_time);
  const size_t fan_out = bytes > link_bytes ? kLargeFanOut : kFanOut;
  if (readers.size() <= fan_out) return kNoPeer;
  const PeerId relay = readers[(readers.size() - 1) / fan_out - 1];
  return tables_.links.is_suspected(relay) ? kNoPeer : relay;
}

void RegionServer::on_peer_lost(PeerId peer) {
  std::erase_if(requests_, [&](const Request& request) { return request.peer == peer; });
  absl::erase_if(midway_, [&](const auto& midway) { return midway.first == peer; });
}

void RegionServer::answer() {
  for (bool has_more = true; std::exchange(has_more, false);) {
    const size_t midway = midway_.size();
    std::erase_if(requests_, [&](Request& request) {
      const Turn turn = take_turn(request);
      has_more = has_more || turn == Turn::kHasMore;
      return turn == Turn::kAnswered;
    });
    has_more = has_more || midway_.size() < midway;
  }
}

bool RegionServer::is_awaited(const Region& region) const {
  return std::ranges::any_of(requests_,
                             [&](const Request& request) { return request.card.get() == region.card; });
}

RegionServer::Turn RegionServer::take_turn(Request& request) {
  Region& region = Card::region(request.card.get());
  if (region.is_cut_off) {
    post_.add(request.peer, RegionStep::Missing, region.label.address);
    midway_.erase({request.peer, &region});
    return Turn::kAnswered;
  }
  if (request.opening && region.state() == Region::State::Named)
    region.is_own() ? seals_.add(region, request.is_awaited) : buyer_.open(region, *request.opening, 0);
  if (!region.is_known()) return Turn::kWaits;
  if (const std::optional<Opening> opening = std::exchange(request.opening, std::nullopt)) {
    const std::vector<PieceRange> ranges = ranges_for(region, *opening, regions_.sizes().piece_bytes);
    send_manifest(request.peer, region, ranges);
    for (const PieceRange range : ranges) request.ranges.push_back({range});
  }
  const size_t message_bytes = regions_.sizes().message_bytes;
  size_t bytes = 0;
  for (Range& range : request.ranges) {
    while (range.pieces.size() > 0 && bytes < message_bytes) {
      const size_t sent_bytes = send_run(request, region, range);
      bytes += sent_bytes;
      if (sent_bytes > 0) continue;
      buyer_.ask(region, range.pieces, request.is_awaited);
      break;
    }
  }
  std::erase_if(request.ranges, [](const Range& range) { return range.pieces.size() == 0; });
  return request.ranges.empty() ? Turn::kAnswered : bytes >= message_bytes ? Turn::kHasMore : Turn::kWaits;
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

// The last pieces go first, since they lead to the others.
size_t RegionServer::send_run(Request& request, const Region& region, Range& range) {
  PieceRange& pieces = range.pieces;
  const auto next = [&] { return pieces.size() > 0 ? region.bytes_of(pieces.end - 1) : nullptr; };
  if (next() == nullptr) {
    const PieceBlock* block = region.arriving(pieces.end - 1);
    return block == nullptr
               ? 0
               : send_part(request, region, range,
                           {reinterpret_cast<const char*>(block->begin()), block->size()}, block->capacity());
  }
  const size_t message_bytes = regions_.sizes().message_bytes;
  std::string_view run = view_of(next());
  const size_t whole_bytes =
      std::max({message_bytes, kLeastPartBytes, request.is_awaited ? kUrgentBytes : 0});
  if (run.size() > whole_bytes || range.sent_bytes > 0) {
    request.is_awaited = false;
    return send_part(request, region, range, run, run.size());
  }
  const size_t most_bytes = request.is_awaited ? std::min(message_bytes, kUrgentBytes) : message_bytes;
  for (--pieces.end; next() != nullptr; --pieces.end) {
    const std::string_view before = view_of(next());
    if (before.end() != run.begin() || run.size() + before.size() > most_bytes) break;
    run = {before.begin(), run.end()};
  }
  const bool is_urgent = std::exchange(request.is_awaited, false) && run.size() <= kUrgentBytes;
  write_pieces(post_.add(request.peer, RegionStep::Pieces, region.label.address, is_urgent), pieces.end,
               run.size(), 0, run);
  return run.size();
}

size_t RegionServer::send_part(const Request& request, const Region& region, Range& range,
                               std::string_view here, size_t total_bytes) {
  if (here.size() <= range.sent_bytes ||
      (range.sent_bytes == 0 && !midway_.emplace(request.peer, &region).second))
    return 0;
  const std::string_view part =
      here.substr(range.sent_bytes, std::max(regions_.sizes().message_bytes, kLeastPartBytes));
  write_pieces(post_.add(request.peer, RegionStep::Pieces, region.label.address, /*is_urgent=*/false),
               range.pieces.end - 1, total_bytes, range.sent_bytes, part);
  range.sent_bytes += part.size();
  if (range.sent_bytes >= total_bytes) {
    range = {{range.pieces.first, range.pieces.end - 1}};
    midway_.erase({request.peer, &region});
  }
  return part.size();
}

}  // namespace lazuli::graph
