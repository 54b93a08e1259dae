#include "graph/segments/intakes.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "graph/packets/compression.h"

namespace lazuli::graph {
namespace {

// To enter a root shows that at most so many waits have been saved, however large it is.
constexpr size_t kWaitsPerRoot = 4;
// One look-up in a deep tree takes fewer.
constexpr size_t kWaitsPerStructure = 4;
// In two packets at least.
constexpr size_t kRipeBytes = kLargePacketBytes;
constexpr size_t kListedRanges = 128;
constexpr size_t kMostStockBytes = size_t{24} << 20;

}  // namespace

void Intakes::add_frontier(Frontier frontier) {
  if (frontier.lineage == 0) frontier.lineage = ++lineages_;
  const std::shared_ptr<Frontier> added = tables_.placeholders.add_frontier(std::move(frontier));
  if (!added) return;
  accounts_.add(added);
  if (tables_.parent == kNoPeer || added->structure.use_count() != 1) return;
  structures_.push_back(added->structure);
  if (structures_.size() < prune_at_) return;
  std::erase_if(structures_, [](const std::weak_ptr<Structure>& structure) { return structure.expired(); });
  prune_at_ = 2 * structures_.size();
}

void Intakes::count_wait(const Placeholder& record) {
  using Kind = Structure::Kind;
  if (accounts_.key_of(record).source == kNoPeer || tables_.options.self == tables_.options.root) return;
  const std::shared_ptr<Structure>& structure = record.frontier->structure;
  // A wait for a thunk may be one for work. But a scan that waits in spite of reading ahead is short of data.
  const bool is_starved = record.wish.goes_on && record.wish.budget_bytes >= kLargePacketBytes;
  if (!structure || (record.is_lazy && structure->kind != Kind::Rest && !is_starved)) return;
  const PeerId seller = record.is_relayed() ? structure->sender : record.source;
  if (!structure->is_at(seller)) return;
  structure->is_stream = structure->is_stream || (record.is_lazy && record.wish.goes_on);
  // Each round of a search may bring a new input.
  const bool is_trusted =
      structure->kind == Kind::Rest || (structure->kind == Kind::Input && !sellers_.empty());
  if (++structure->waits < kWaitsPerStructure && !is_trusted) return;
  if (structure->kind == Kind::Input) sellers_.try_emplace(seller);
  order(structure, seller, record.frontier->lineage);
}

std::shared_ptr<Structure> Intakes::rest_of(const Intake& intake, std::span<const Id> exits) {
  if (intake.segment->tops.empty() || exits.size() > Structure::kMaxTops) return nullptr;
  std::vector<Address> tops;
  for (const Id id : exits) {
    if (const Placeholder* record = tables_.placeholders.find(id)) tops.push_back(record->address);
  }
  return std::make_shared<Structure>(intake.key.source, std::move(tops), Structure::Kind::Rest);
}

void Intakes::order(const std::shared_ptr<Structure>& structure, PeerId seller, uint64_t lineage) {
  if (seller == kSelf) return;
  structure->seller = seller;
  const Accounts::Key key{seller, Frontier::kInputs};
  const auto [request, is_new] = requests_.try_emplace(key, Request{.lineage = lineage});
  request->second.next_wholes.push_back(structure);
  if (is_new && !ask(key, request->second)) requests_.erase(request);
}

bool Intakes::awaits_whole(const Placeholder& record) const {
  if (accounts_.key_of(record).source == kNoPeer || !record.frontier->structure) return false;
  const auto found = requests_.find({record.frontier->structure->seller, Frontier::kInputs});
  return found != requests_.end() && found->second.has(record.frontier->structure);
}

bool Intakes::order_for(PeerId asker, std::span<const Address> tops) {
  for (const std::weak_ptr<Structure>& known : structures_) {
    const std::shared_ptr<Structure> structure = known.lock();
    if (!structure || !structure->has_any(tops) || structure->sender == asker) continue;
    if (structure->seller == kNoPeer) order(structure, structure->sender, 0);
    const auto found = requests_.find({structure->seller, Frontier::kInputs});
    if (found != requests_.end() && found->second.has(structure)) return structure->seller != asker;
  }
  return false;
}

// The fetch that starts a request goes too, since its task may need little.
bool Intakes::defers(const Placeholder& record, bool is_new, bool is_scan) {
  // A whole is unlikely to bring a thunk, unless that is the next step of a scan.
  const bool is_ordered = awaits_whole(record) && (!record.is_lazy || is_scan ||
                                                   record.frontier->structure->kind == Structure::Kind::Rest);
  const Accounts::Key key = is_ordered ? Accounts::Key{record.frontier->structure->seller, Frontier::kInputs}
                                       : accounts_.key_of(record);
  if (key.source == kNoPeer || tables_.links.is_suspected(key.source) || (is_scan && !is_ordered))
    return false;
  if (is_new && !is_ordered && !record.is_lazy) accounts_.earn(key, record.length);
  const Id id = Placeholders::id(record);
  if (const auto found = requests_.find(key); found != requests_.end()) {
    if (is_new) found->second.awaited.push_back(id);
    return is_new || std::ranges::count(found->second.awaited, id) > 0;
  }
  Request& request = requests_[key] = {.awaited = {id}};
  if (!is_new || !ask(key, request)) {
    requests_.erase(key);
    return false;
  }
  if (record.length == 0) {
    request.awaited.clear();
    request.served = 0;
  }
  return record.length > 0;
}

void Intakes::on_fetched(const Placeholder& asked, size_t bytes) {
  const Accounts::Key key = accounts_.key_of(asked);
  const auto seller = sellers_.find(key.source);
  if (!asked.is_lazy || seller == sellers_.end() || requests_.contains(key)) return;
  seller->second += std::min(bytes, kRipeBytes / 2);
  if (bytes < kFirstPacketBytes) seller->second = 0;
  if (seller->second < kRipeBytes) return;
  seller->second = 0;
  accounts_.fill(key);
  if (!ask(key, requests_[key])) requests_.erase(key);
  accounts_.start_again(key);
}

void Intakes::on_use(const Tripwire::Sample& sample) {
  if (sample.source == kNoPeer || sample.family == Accounts::kLazyInputs) return;
  const Accounts::Key key{sample.source, sample.family};
  accounts_.earn_by_use(key, sample.bytes);
  const auto [request, is_new] = requests_.try_emplace(key, Request{.lineage = sample.lineage});
  if (is_new && !ask(key, request->second)) requests_.erase(request);
}

bool Intakes::ask(Accounts::Key key, Request& request) {
  if (tables_.links.is_suspected(key.source)) return false;
  std::erase_if(request.awaited, [&](Id id) { return tables_.placeholders.find(id) == nullptr; });
  if (!request.next_wholes.empty()) {
    request.whole = std::move(request.next_wholes.back());
    request.next_wholes.pop_back();
    send_ask(key, request, request.whole->tops, wait_bytes(tables_, key.source),
             request.whole->is_stream ? Want::Stream : Want::Whole);
    return true;
  }
  request.whole = nullptr;
  const size_t allowance_bytes = accounts_.allowance_bytes(key);
  if (allowance_bytes == 0) return false;
  const Placeholder* first =
      request.awaited.empty() ? nullptr : tables_.placeholders.find(request.awaited.front());
  if (first != nullptr) request.lineage = first->frontier->lineage;
  const std::vector<Address> roots = accounts_.choose_roots(key, request.awaited, request.lineage);
  if (roots.empty()) return false;
  if (first != nullptr && first->was_dropped) report_drop(tables_, first->address, key.source);
  send_ask(key, request, roots, allowance_bytes,
           first != nullptr && first->was_dropped ? Want::Again : Want::Part);
  return true;
}

void Intakes::send_ask(Accounts::Key key, Request& request, std::span<const Address> roots,
                       size_t allowance_bytes, Want want) {
  request.has_gained = false;
  request.served = request.awaited.size();
  open(last_id_ += kIdsPerRequest, key, key.source);
  ByteWriter& out = write_step(tables_.links, key.source, Step::Ask);
  out.varint(last_id_);
  out.varint(allowance_bytes);
  out.byte(key.is_common() ? 1 : 0);
  out.byte(static_cast<uint8_t>(want));
  tables_.links.write_addresses(out, roots, key.source);
  // The source may have had the same segments from another node.
  if (want >= Want::Whole)
    tables_.links.write_addresses(out, tables_.ranges.largest(kListedRanges), key.source);
}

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

void Intakes::step() {
  for (auto place = intakes_.begin(); place != intakes_.end();) {
    Intake& intake = place++->second;
    try {
      if (intake.has_end && !intake.has_chunks()) finish(intake);
    } catch (const Error& error) {
      refuse(intake, error);
    }
  }
  end_requests();
}

void Intakes::refuse(Intake& intake, const Error& error) {
  spdlog::warn("a segment from {} was dropped: {}", tables_.links.peer(intake.sender).address.str(),
               error.what());
  intake.is_relayed = false;
  close(intake, false);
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

// Further asks could bring other things for ever.
void Intakes::release_served(Request& request) {
  size_t place = 0;
  std::erase_if(request.awaited, [&](Id id) {
    const Placeholder* record = tables_.placeholders.find(id);
    const bool is_released = place++ < request.served && record != nullptr &&
                             std::ranges::count(request.next_wholes, record->frontier->structure) == 0;
    if (is_released) awaited_.push_back(id);
    return is_released;
  });
  request.served = 0;
}

void Intakes::end_requests() {
  for (auto place = requests_.begin(); place != requests_.end();) {
    auto& [key, request] = *place;
    if (request.intakes == 0 && !request.has_gained) accounts_.start_again(key);
    if (request.intakes == 0) release_served(request);
    if (request.intakes > 0 || ask(key, request)) {
      ++place;
      continue;
    }
    awaited_.insert(awaited_.end(), request.awaited.begin(), request.awaited.end());
    place = requests_.erase(place);
  }
}

void Intakes::shed() {
  while (!intakes_.empty()) {
    intakes_.begin()->second.is_relayed = false;
    close(intakes_.begin()->second, false);
  }
  for (auto& [key, request] : requests_) request.has_gained = false;
}

}  // namespace lazuli::graph
