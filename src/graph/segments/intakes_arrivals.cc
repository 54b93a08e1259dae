// What a reader does with the offers, chunks and ends that answer it.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "graph/packets/compression.h"
#include "graph/segments/intakes.h"

namespace lazuli::graph {
namespace {

// To enter a root shows that at most so many waits have been saved, however large it is.
constexpr size_t kWaitsPerRoot = 4;
// Of cleared pages, ahead of the unpacker.
constexpr size_t kMostStockBytes = size_t{24} << 20;

}  // namespace

Intakes::Intake& Intakes::open(uint64_t id, Accounts::Key key, PeerId sender) {
  ++requests_.at(key).intakes;
  tables_.links.watch(sender);
  return intakes_[id] = {id, key, sender};
}

Intakes::Intake* Intakes::find(uint64_t id, PeerId sender) {
  const auto found = intakes_.find(id);
  return found != intakes_.end() && found->second.sender == sender ? &found->second : nullptr;
}

// The segment is there from now on, so that those who are sent here for it can wait for its chunks.
void Intakes::begin(Intake& intake, Address name) {
  intake.segment = &segments_.add(tables_.ranges.make(name), intake.key.is_common());
  intake.segment->source = intake.key.source;
  // That is a guess, and a wrong one only costs a reader that is offered this another ask.
  if (const Request& request = requests_.at(intake.key); request.whole) {
    std::ranges::copy_if(request.whole->tops, std::back_inserter(intake.segment->tops),
                         [&](Address top) { return top.origin == name.origin; });
  }
  intake.reader = std::make_unique<SegmentReader>(tables_, *intake.segment, intake.sender);
}

void Intakes::join(uint64_t id, Accounts::Key key, PeerId sender, Address segment) {
  Intake& intake = open(id, key, sender);
  intake.is_relayed = sender != key.source;
  begin(intake, segment);
  intake.segment->was_passed_on = true;
  ByteWriter& out = write_step(tables_.links, sender, Step::Join);
  out.varint(id);
  tables_.links.write_address(out, segment, sender);
  tables_.links.write_peer(out, key.source, sender);
}

void Intakes::on_offer(ByteReader& in, PeerId from) {
  const uint64_t request = in.varint();
  const uint64_t id = request - in.varint();
  const Address segment = tables_.links.read_address(in, from);
  const PeerId sender = tables_.links.read_peer(in, from);
  if (request - id >= kIdsPerRequest || request % kIdsPerRequest != 0 || intakes_.contains(id))
    throw Error("malformed graph message: a bad offer of a segment");
  const Intake* asked = find(request, from);
  // Another source may have offered it too.
  const RangePointer range = tables_.ranges.range_of(segment);
  const Segment* other = segments_.find(segment);
  const bool has_it =
      (range && range->is_intact) || (other != nullptr && other->state == Segment::State::Growing);
  if (has_it || asked == nullptr || segment.origin == kSelf || !Ranges::covers(segment))
    return send_done(from, id, has_it ? segment : Address{});
  if (sender == from) return begin(open(id, asked->key, from), segment);
  join(id, asked->key, sender == kSelf || tables_.links.is_suspected(sender) ? from : sender, segment);
}

void Intakes::on_chunk(ByteReader& in, PeerId from) {
  Intake* intake = find(in.varint(), from);
  const Address name = tables_.links.read_address(in, from);
  const uint64_t number = in.varint();
  const std::string_view chunk = in.sized();
  if (intake == nullptr) return;
  if (intake->segment == nullptr && name.origin != kSelf && Ranges::covers(name)) begin(*intake, name);
  // A link that broke has lost some.
  Segment* segment = intake->segment;
  if (segment == nullptr || segment->name() != name || number != segment->chunks.size() || intake->has_end)
    return close(*intake, false);
  segment->add_chunk(std::string(chunk));
  outlets_.send(*segment);
}

void Intakes::on_end(ByteReader& in, PeerId from) {
  Intake* intake = find(in.varint(), from);
  const uint64_t chunks = in.varint();
  const uint32_t evaluation_cost = in.varint();
  if (intake == nullptr) return;
  accounts_.pay(intake->key, evaluation_cost);
  intake->has_end = chunks > 0 && intake->segment != nullptr && intake->segment->chunks.size() == chunks;
  if (!intake->has_end) close(*intake, false);
}

void Intakes::on_peer_lost(PeerId peer) {
  for (auto place = intakes_.begin(); place != intakes_.end();) {
    Intake& intake = place++->second;
    if (intake.sender == peer) close(intake, false);
  }
}

bool Intakes::has_chunks() const {
  return std::ranges::any_of(intakes_, [](const auto& entry) { return entry.second.has_chunks(); });
}

// The oldest segment comes first, since it may be a base of the others.
bool Intakes::unpack_chunk() {
  const auto found =
      std::ranges::find_if(intakes_, [](const auto& entry) { return entry.second.has_chunks(); });
  if (found == intakes_.end()) return false;
  Intake& intake = found->second;
  const size_t most_stock_bytes = std::min(kMostStockBytes, tables_.heap.limit_bytes() / 16);
  try {
    const std::string_view chunk = expand(intake.segment->chunks[intake.unpacked++], buffer_);
    intake.segment->plain_bytes += chunk.size();
    intake.reader->read_chunk(chunk);
    // The chunks that are here, and as many again unless it is known to end.
    const size_t chunks = (intake.has_end ? 1 : 2) * intake.segment->chunks.size() - intake.unpacked;
    tables_.heap.expect_old(
        std::min(intake.reader->heap_bytes() / intake.unpacked * chunks, most_stock_bytes));
  } catch (const Error& error) {
    refuse(intake, error);
    return true;
  }
  return intake.has_end && !intake.has_chunks();
}

Time Intakes::step() {
  for (auto place = intakes_.begin(); place != intakes_.end();) {
    Intake& intake = place++->second;
    try {
      if (intake.has_end && !intake.has_chunks()) finish(intake);
    } catch (const Error& error) {
      refuse(intake, error);
    }
  }
  end_requests();
  return release_overdue();
}

void Intakes::refuse(Intake& intake, const Error& error) {
  spdlog::warn("a segment from {} was dropped: {}", tables_.links.peer(intake.sender).address.str(),
               error.what());
  intake.is_relayed = false;
  close(intake, false);
}

std::shared_ptr<Structure> Intakes::rest_of(const Intake& intake, std::span<const Id> exits) {
  if (intake.segment->tops.empty() || exits.size() > Structure::kMaxTops) return nullptr;
  std::vector<Address> tops;
  for (const Id id : exits) {
    if (const Placeholder* record = tables_.placeholders.find(id)) tops.push_back(record->address);
  }
  return std::make_shared<Structure>(intake.key.source, std::move(tops), Structure::Kind::Rest);
}

void Intakes::finish(Intake& intake) {
  Segment& segment = *intake.segment;
  const Accounts::Key key = intake.key;
  const uint64_t lineage = requests_.at(key).lineage;
  std::vector<Id> exits = intake.reader->finish({key.source, key.family, lineage, segment.cost()},
                                                kWaitsPerRoot * wait_bytes(tables_, key.source));
  std::shared_ptr<Structure> rest = rest_of(intake, exits);
  add_frontier({.members = std::move(exits),
                .bytes = std::min(segment.bytes, kFirstPacketBytes),
                .order = Order::DepthFirst,
                .is_common = key.is_common(),
                .family = key.is_common() ? Frontier::kInputs : key.family,
                .lineage = lineage,
                .structure = std::move(rest)});
  segment.range->readers.insert({segment.name().origin, intake.sender, intake.key.source});
  accounts_.pay(intake.key, segment.cost());
  if (key.family == Frontier::kInputs)
    accounts_.earn_by_crowd(key, requests_.at(key).awaited.size(), segment.cost());
  spdlog::trace("intake at {:.6f} from {} to {}: {} bytes, a cost of {}, {} awaited",
                seconds(tables_.host.now().time_since_epoch()),
                tables_.links.peer(intake.sender).address.str(), tables_.options.self.address.str(),
                segment.bytes, segment.cost(), requests_.at(intake.key).awaited.size());
  close(intake, true);
}

// The holds on the exits go before it.
void Intakes::send_done(PeerId to, uint64_t id, Address received) {
  if (tables_.links.is_suspected(to)) return;
  ByteWriter& out = write_step(tables_.links, to, Step::Done);
  out.varint(id);
  out.byte(received ? 1 : 0);
  if (received) tables_.links.write_address(out, received, to);
}

void Intakes::close(Intake& ended, bool has_segment) {
  const Intake intake = std::move(intakes_.extract(ended.id).mapped());
  const PeerId source = intake.key.source;
  send_done(intake.sender, intake.id, has_segment ? intake.segment->name() : Address{});
  if (has_segment && source != intake.sender) send_done(source, intake.id, intake.segment->name());
  tables_.links.unwatch(intake.sender);
  if (Segment* segment = intake.segment) {
    segment->state = has_segment ? Segment::State::Complete : Segment::State::Broken;
    segment->used_at = tables_.host.now();
    if (!has_segment) segment->roots.clear();
    outlets_.send(*segment);
  }
  Request& request = requests_.at(intake.key);
  --request.intakes;
  request.has_gained = request.has_gained || has_segment;
  if (!has_segment && intake.is_relayed && !tables_.links.is_suspected(source))
    join(intake.id, intake.key, source, intake.segment->name());
}

}  // namespace lazuli::graph
