#include "graph/segments/intakes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace lazuli::graph {
namespace {

// To enter a root shows that at most so many waits have been saved, however large it is.
constexpr size_t kWaitsPerRoot = 4;

}  // namespace

void Intakes::add_frontier(Frontier frontier) {
  if (frontier.lineage == 0) frontier.lineage = ++lineages_;
  if (const std::shared_ptr<Frontier> added = tables_.placeholders.add_frontier(std::move(frontier)))
    accounts_.add(added);
}

// The fetch that starts a request goes too, since its task may need little.
bool Intakes::defers(const Placeholder& record, bool is_new) {
  const Accounts::Key key = accounts_.key_of(record);
  if (key.source == kNoPeer || tables_.links.is_suspected(key.source)) return false;
  if (is_new) accounts_.earn(key, record.length);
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
  if (record.length == 0) request.awaited.clear();
  return record.length > 0;
}

void Intakes::on_use(const Tripwire::Sample& sample) {
  if (sample.source == kNoPeer) return;
  const Accounts::Key key{sample.source, sample.family};
  accounts_.earn_by_use(key, sample.bytes);
  const auto [request, is_new] = requests_.try_emplace(key, Request{.lineage = sample.lineage});
  if (is_new && !ask(key, request->second)) requests_.erase(request);
}

bool Intakes::ask(Accounts::Key key, Request& request) {
  const size_t allowance_bytes = accounts_.allowance_bytes(key);
  if (allowance_bytes == 0 || tables_.links.is_suspected(key.source)) return false;
  std::erase_if(request.awaited, [&](Id id) { return tables_.placeholders.find(id) == nullptr; });
  const Placeholder* first =
      request.awaited.empty() ? nullptr : tables_.placeholders.find(request.awaited.front());
  if (first != nullptr) request.lineage = first->frontier->lineage;
  const std::vector<Address> roots = accounts_.choose_roots(key, request.awaited, request.lineage);
  if (roots.empty()) return false;
  request.has_gained = false;
  open(last_id_ += kIdsPerRequest, key, key.source);
  ByteWriter& out = write_step(tables_.links, key.source, Step::Ask);
  out.varint(last_id_);
  out.varint(allowance_bytes);
  out.byte(key.family == Frontier::kInputs ? 1 : 0);
  out.byte(first != nullptr && first->was_dropped ? 1 : 0);
  tables_.links.write_addresses(out, roots, key.source);
  return true;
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

void Intakes::join(uint64_t id, Accounts::Key key, PeerId sender, Address segment) {
  open(id, key, sender).relayed = sender == key.source ? Address{} : segment;
  ByteWriter& out = write_step(tables_.links, sender, Step::Join);
  out.varint(id);
  tables_.links.write_address(out, segment, sender);
}

void Intakes::on_offer(ByteReader& in, PeerId from) {
  const uint64_t request = in.varint();
  const uint64_t id = request - in.varint();
  const Address segment = tables_.links.read_address(in, from);
  const PeerId sender = tables_.links.read_peer(in, from);
  if (request - id >= kIdsPerRequest || request % kIdsPerRequest != 0 || intakes_.contains(id))
    throw Error("malformed graph message: a bad offer of a segment");
  const Intake* asked = find(request, from);
  if (asked == nullptr) return send_done(from, id, nullptr);
  if (sender == from) return static_cast<void>(open(id, asked->key, from));
  join(id, asked->key, sender == kSelf || tables_.links.is_suspected(sender) ? from : sender, segment);
}

void Intakes::on_chunk(ByteReader& in, PeerId from) {
  Intake* intake = find(in.varint(), from);
  const Address name = tables_.links.read_address(in, from);
  const uint64_t number = in.varint();
  const std::string_view chunk = in.sized();
  if (intake == nullptr) return;
  if (intake->segment == nullptr && name.origin != kSelf && Ranges::covers(name)) {
    intake->segment = &segments_.add(tables_.ranges.make(name), intake->key.family == Frontier::kInputs);
    intake->reader = std::make_unique<SegmentReader>(tables_, *intake->segment, from);
  }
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
  intake->has_end = intake->segment != nullptr && intake->segment->chunks.size() == chunks;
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
  try {
    intake.reader->read_chunk(intake.segment->chunks[intake.unpacked++]);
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
  intake.relayed = {};
  close(intake, false);
}

void Intakes::finish(Intake& intake) {
  Segment& segment = *intake.segment;
  const Accounts::Key key = intake.key;
  const uint64_t lineage = requests_.at(key).lineage;
  std::vector<Id> exits = intake.reader->finish({key.source, key.family, lineage, segment.cost()},
                                                kWaitsPerRoot * accounts_.wait_bytes(key.source));
  add_frontier({.members = std::move(exits),
                .bytes = std::min(segment.bytes, kFirstPacketBytes),
                .order = Order::DepthFirst,
                .is_common = key.family == Frontier::kInputs,
                .family = key.family,
                .lineage = lineage});
  segment.range->readers.insert({segment.name().origin, intake.sender, intake.key.source});
  accounts_.pay(intake.key, segment.cost());
  spdlog::trace("intake at {:.6f} from {} to {}: {} bytes, a cost of {}, {} awaited",
                seconds(tables_.host.now().time_since_epoch()),
                tables_.links.peer(intake.sender).address.str(), tables_.options.self.address.str(),
                segment.bytes, segment.cost(), requests_.at(intake.key).awaited.size());
  close(intake, true);
}

// The holds on the exits go before it.
void Intakes::send_done(PeerId to, uint64_t id, const Segment* received) {
  if (tables_.links.is_suspected(to)) return;
  ByteWriter& out = write_step(tables_.links, to, Step::Done);
  out.varint(id);
  out.byte(received != nullptr ? 1 : 0);
  if (received != nullptr) tables_.links.write_address(out, received->name(), to);
}

void Intakes::close(Intake& ended, bool has_segment) {
  const Intake intake = std::move(intakes_.extract(ended.id).mapped());
  const PeerId source = intake.key.source;
  send_done(intake.sender, intake.id, has_segment ? intake.segment : nullptr);
  if (has_segment && source != intake.sender) send_done(source, intake.id, intake.segment);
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
  if (!has_segment && intake.relayed && !tables_.links.is_suspected(source))
    join(intake.id, intake.key, source, intake.relayed);
}

void Intakes::end_requests() {
  for (auto place = requests_.begin(); place != requests_.end();) {
    auto& [key, request] = *place;
    if (request.intakes == 0 && !request.has_gained) accounts_.start_again(key);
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
    intakes_.begin()->second.relayed = {};
    close(intakes_.begin()->second, false);
  }
  for (auto& [key, request] : requests_) request.has_gained = false;
}

}  // namespace lazuli::graph
