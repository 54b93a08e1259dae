#include "graph/segments/outlets.h"

#include <absl/container/node_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "graph/packets/compression.h"

namespace lazuli::graph {
namespace {

// Each node sends a large segment to so many readers.
constexpr size_t kFanOut = 2;
constexpr size_t kMaxChain = 8;
// A segment goes to all its readers directly while that takes less than one part in so many of a wait.
constexpr size_t kDirectShare = 4;
// A segment is worth taking for one part in so many of it.
constexpr size_t kUsedShare = 4;
constexpr Duration kMostForwardedTime = 500ms;
// In the terms of Segment::cost(): about what one thread seals, and a slow link carries.
constexpr double kBytesPerSecond = 360e6;

}  // namespace

Ranges::Found Outlets::sealed_at(Address address, PeerId peer) {
  const Entry entry = tables_.directory.find(address);
  if (entry == kNoEntry) return tables_.ranges.find(address);
  const Value value = tables_.directory.value(entry);
  return may_be_sealed(value) ? tables_.ranges.find(value, peer) : Ranges::Found{};
}

void Outlets::on_ask(ByteReader& in, PeerId from) {
  Request request{from, in.varint(), in.varint(), in.byte() != 0, static_cast<Want>(in.byte())};
  if (request.want > Want::Stream) throw Error("malformed graph message: an unknown want");
  request.roots = tables_.links.read_addresses(in, from);
  for (const Address root : request.roots) tables_.holds.confirm(root);
  if (request.want >= Want::Whole) {
    for (const Address first : tables_.links.read_addresses(in, from)) {
      if (const RangePointer range = tables_.ranges.range_of(first)) range->readers.insert(from);
    }
    keep_shared_roots(request);
    request.deadline = tables_.host.now() + kMostForwardedTime;
  }
  if (forwards(request, tables_.host.now())) forwarded_.push_back(std::move(request));
}

bool Outlets::forwards(Request& request, Time now) {
  if (now < request.deadline) {
    offer_wholes(request);
    if (request.offers == 0 && supplier_(request.peer, request.roots)) return true;
  }
  make_offers(request);
  if (!is_settled(request)) requests_.push_back(std::move(request));
  return false;
}

// The readers of a whole structure name the same tops, which spares the index of its objects. Another node
// may be sending it here.
void Outlets::offer_wholes(Request& request) {
  for (Segment& segment : segments_) {
    const auto has = [&](Address root) { return std::ranges::count(segment.tops, root) > 0; };
    if (segment.state == Segment::State::Broken || segment.tops.empty() || segment.source == request.peer ||
        segment.range->is_at(request.peer) || request.offers + 1 == kIdsPerRequest ||
        !std::ranges::all_of(segment.tops,
                             [&](Address top) { return std::ranges::count(request.roots, top) > 0; }) ||
        !segment.suits(request.peer, [](const Range&) { return false; }))
      continue;
    offer(request, segment);
    std::erase_if(request.roots, has);
  }
}

// What is one spark's own must not go to every reader.
void Outlets::keep_shared_roots(Request& request) const {
  const auto is_own = [&](Address root) {
    const Entry entry = tables_.directory.find(root);
    return entry != kNoEntry && !Ranges::covers(root) &&
           std::ranges::all_of(tables_.directory.readers(entry),
                               [&](PeerId peer) { return peer == request.peer; });
  };
  if (!std::ranges::all_of(request.roots, is_own)) std::erase_if(request.roots, is_own);
}

// A segment is offered if the roots reach a good share of it, and then those roots are struck off.
void Outlets::make_offers(Request& request) {
  struct Match {
    Segment* segment = nullptr;
    size_t objects = 0;
    bool is_offered = false;

    [[nodiscard]] bool is_good() const {
      return segment != nullptr && objects * kUsedShare >= segment->range->objects.size();
    }
  };
  if (request.want >= Want::Whole) offer_wholes(request);
  if (request.allowance_bytes == 0 && request.offers > 0) return;
  absl::node_hash_map<const Range*, Match> matches;
  std::vector<Match*> match_of_root;
  std::vector<Match*> order;
  for (const Address root : request.roots) {
    const Ranges::Found found = sealed_at(root, request.peer);
    if (!found || found.range->is_at(request.peer)) {
      match_of_root.push_back(nullptr);
      continue;
    }
    const auto [place, is_new] = matches.try_emplace(found.range);
    Match& match = *match_of_root.emplace_back(&place->second);
    if (is_new) order.emplace_back(&match)->segment = segments_.find(found.range->first);
    if (match.segment != nullptr && !match.is_good()) match.objects += tables_.ranges.extent(found);
  }
  const auto is_coming = [&](const Range& base) {
    return matches.contains(&base) && matches.at(&base).is_good();
  };
  request.declined.clear();
  for (Match* match : order) {
    if (match->segment == nullptr) continue;
    if (!match->is_good() || !match->segment->suits(request.peer, is_coming)) {
      request.declined.push_back(match->segment->name());
      continue;
    }
    match->is_offered = true;
    if ((request.allowance_bytes > 0 || match->segment->is_popular()) && request.offers + 1 < kIdsPerRequest)
      offer(request, *match->segment);
  }
  size_t index = 0;
  std::erase_if(request.roots, [&](Address) {
    const Match* match = match_of_root[index++];
    return match != nullptr && match->is_offered;
  });
}

// In a chain each link carries the segment once, but each hop adds a round trip. So the first readers form
// one if that is shorter than the segment's time on a link, and the others a tree.
PeerId Outlets::sender_for(const Segment& segment, PeerId reader) const {
  const size_t place = segment.takers.size();
  const size_t bytes =
      &segment == written_ ? std::max(2 * segment.bytes, written_allowance_bytes_) : segment.bytes;
  // A node that passes one on has its own place in a tree.
  if (segment.source != kSelf) return place < kFanOut ? kSelf : segment.takers[place / kFanOut - 1];
  const size_t hop_bytes = wait_bytes(tables_, reader) + 1;
  if ((place + 1) * bytes <= hop_bytes / kDirectShare) return kSelf;
  const size_t chain = std::min(bytes / hop_bytes, kMaxChain);
  if (place < chain) return place == 0 ? kSelf : segment.takers[place - 1];
  if (place < 2 * chain) return segment.takers[place - chain];
  if (chain == 0) return place < kFanOut ? kSelf : segment.takers[place / kFanOut - 1];
  return segment.takers[chain + (place - 2 * chain) / kFanOut];
}

void Outlets::offer(Request& request, Segment& segment) {
  const uint64_t id = request.id - ++request.offers;
  // A reader's credit is not known to cover what is still being sealed.
  if (segment.state == Segment::State::Growing) request.allowance_bytes = 0;
  if (request.want < Want::Whole)
    request.allowance_bytes -= std::min(request.allowance_bytes, segment.cost());
  std::vector<PeerId>& takers = segment.takers;
  const bool is_again = std::ranges::find(takers, request.peer) != takers.end();
  PeerId sender = is_again || !segment.is_common ? kSelf : sender_for(segment, request.peer);
  if (tables_.links.is_suspected(sender)) sender = kSelf;
  if (!is_again) takers.push_back(request.peer);
  if (segment.is_popular()) popular_at_ = tables_.host.now();
  segment.used_at = tables_.host.now();
  ByteWriter& out = write_step(tables_.links, request.peer, Step::Offer);
  out.varint(request.id);
  out.varint(request.offers);
  tables_.links.write_address(out, segment.name(), request.peer);
  tables_.links.write_peer(out, sender, request.peer);
  if (sender == kSelf) subscribe(segment, request.peer, id);
}

// Ends the request if it needs no new segment.
bool Outlets::is_settled(const Request& request) {
  if (request.allowance_bytes > 0 && !request.roots.empty()) return false;
  send_end(request.peer, request.id, 0);
  return true;
}

void Outlets::on_join(ByteReader& in, PeerId from) {
  const uint64_t request = in.varint();
  Segment* segment = segments_.find(tables_.links.read_address(in, from));
  const PeerId source = tables_.links.read_peer(in, from);
  // Readers in one tree wait only for earlier ones, but those in two could wait for each other.
  if (segment != nullptr && segment->chunks.empty() && segment->source != source) segment = nullptr;
  segment == nullptr ? send_end(from, request, 0) : subscribe(*segment, from, request);
}

void Outlets::subscribe(Segment& segment, PeerId peer, uint64_t request) {
  tables_.links.watch(peer);
  segment.subscribers.push_back({peer, request});
  send(segment);
}

void Outlets::send(Segment& segment) {
  for (Segment::Subscriber& subscriber : segment.subscribers) {
    if (segment.state == Segment::State::Broken) {
      send_end(subscriber.peer, subscriber.request, 0);
      tables_.links.unwatch(subscriber.peer);
      continue;
    }
    for (; subscriber.sent < segment.chunks.size(); ++subscriber.sent) {
      const std::string& chunk = segment.chunks[subscriber.sent];
      ByteWriter head;
      head.byte(static_cast<uint8_t>(Step::Chunk));
      head.varint(subscriber.request);
      tables_.links.write_address(head, segment.name(), subscriber.peer);
      head.varint(subscriber.sent);
      head.varint(chunk.size());
      tables_.links.send_bulk(subscriber.peer, Item::Segment, head.view(), chunk);
    }
    if (segment.state == Segment::State::Complete && subscriber.sent == segment.chunks.size())
      send_end(subscriber.peer, subscriber.request, subscriber.sent++, segment.evaluation_cost);
  }
  if (segment.state == Segment::State::Broken) segment.subscribers.clear();
}

void Outlets::send_end(PeerId to, uint64_t request, size_t chunks, size_t evaluation_cost) {
  ByteWriter head;
  head.byte(static_cast<uint8_t>(Step::End));
  head.varint(request);
  head.varint(chunks);
  head.varint(evaluation_cost);
  tables_.links.send_bulk(to, Item::Segment, head.view());
}

void Outlets::on_done(ByteReader& in, PeerId from) {
  const uint64_t request = in.varint();
  if (in.byte() != 0) {
    if (const RangePointer range = tables_.ranges.range_of(tables_.links.read_address(in, from)))
      range->readers.insert(from);
  }
  const auto is_ended = [&](const Request& waiting) { return waiting.peer == from && waiting.id == request; };
  std::erase_if(requests_, is_ended);
  std::erase_if(forwarded_, is_ended);
  for (Segment& segment : segments_) {
    std::erase_if(segment.subscribers, [&](const Segment::Subscriber& subscriber) {
      if (subscriber.peer != from || subscriber.request != request) return false;
      tables_.links.unwatch(from);
      segment.used_at = tables_.host.now();
      return true;
    });
  }
}

void Outlets::on_forget(ByteReader& in, PeerId from) {
  if (const RangePointer range = tables_.ranges.range_of(tables_.links.read_address(in, from)))
    range->readers.erase(from);
}

void Outlets::on_peer_lost(PeerId peer) {
  std::erase_if(requests_, [&](const Request& request) { return request.peer == peer; });
  std::erase_if(forwarded_, [&](const Request& request) { return request.peer == peer; });
  for (Segment& segment : segments_) {
    for (size_t count =
             std::erase_if(segment.subscribers,
                           [&](const Segment::Subscriber& subscriber) { return subscriber.peer == peer; });
         count > 0; --count)
      tables_.links.unwatch(peer);
  }
}

void Outlets::begin(Request request) {
  // The waits of all its readers pay for it.
  constexpr size_t kPooled = 8;
  constexpr Duration kPopularTime = 1s;
  if (request.is_common && tables_.host.now() < popular_at_ + kPopularTime)
    request.allowance_bytes *= kPooled;
  if (request.want >= Want::Whole && tables_.options.packet_bytes == 0)
    request.allowance_bytes +=
        static_cast<size_t>(seconds(tables_.host.now() - paid_until_) * kBytesPerSecond);
  written_ = &segments_.add(tables_.ranges.open(), request.is_common);
  is_link_slow_ = is_worth_compressing(tables_.host.estimate(tables_.links.peer(request.peer)));
  next_look_chunks_ = 0;
  written_allowance_bytes_ = request.allowance_bytes;
  written_->takers.push_back(request.peer);
  if (request.want >= Want::Whole) written_->tops = request.roots;
  subscribe(*written_, request.peer, request.id);
  // What lies below a small object is smaller.
  const auto is_left_out = [this, declined = std::move(request.declined),
                            small = std::pair(0U, 0U)](Ranges::Found found) mutable {
    if (found.id() - small.first < small.second || segments_.find(found.range->first) == nullptr ||
        std::ranges::find(declined, found.range->first) != declined.end()) {
      return false;
    }
    const size_t extent = tables_.ranges.extent(found);
    if (extent >= 2 * exit_bytes(tables_.options)) return true;
    small = {found.id(), extent};
    return false;
  };
  writer_.emplace(tables_, *written_,
                  SegmentWriter::Plan{request.peer, std::move(request.roots), request.allowance_bytes,
                                      request.want, is_left_out});
}

bool Outlets::write_chunk() {
  if (!can_write()) return false;
  if (const std::string chunk = writer_->write_chunk(); !chunk.empty()) add_chunk(chunk);
  if (writer_->is_done()) {
    end(written_->chunks.empty() ? Segment::State::Broken : Segment::State::Complete);
    return true;
  }
  send(*written_);
  return writer_->must_evaluate() || (!requests_.empty() && written_->chunks.size() >= next_look_chunks_);
}

// Compressing takes time from sealing, so it pays only while the link is behind.
void Outlets::add_chunk(std::string_view chunk) {
  constexpr Duration kSlowLinkTimePerByte = 12ns;
  const Time now = tables_.host.now();
  written_->plain_bytes += chunk.size();
  written_->add_chunk(compress(chunk, is_link_slow_ && link_busy_until_ > now));
  link_busy_until_ = std::max(link_busy_until_, now) + written_->chunks.back().size() * kSlowLinkTimePerByte;
}

void Outlets::end(Segment::State state) {
  Segment& segment = *std::exchange(written_, nullptr);
  writer_.reset();
  // A segment is known by its first address, so it uses one up even if it has only leaves.
  if (segment.range->objects.size() == 0) segment.range->objects.push() = {};
  tables_.ranges.close();
  segment.state = state;
  if (!segment.tops.empty())
    paid_until_ =
        std::min(tables_.host.now(),
                 paid_until_ + Duration(static_cast<int64_t>(segment.cost() * 1e9 / kBytesPerSecond)));
  segment.used_at = tables_.host.now();
  tables_.counters.segments += state == Segment::State::Complete ? 1 : 0;
  spdlog::trace("segment at {:.6f} from {}: {} bytes, {} objects, {} roots, {} tops, a cost of {}",
                seconds(segment.used_at.time_since_epoch()), tables_.options.self.address.str(),
                segment.bytes, segment.range->objects.size(), segment.roots.size(), segment.tops.size(),
                segment.cost());
  send(segment);
}

Time Outlets::step(Time now) {
  for (Request& request : std::exchange(forwarded_, {})) {
    if (forwards(request, now)) forwarded_.push_back(std::move(request));
  }
  if (writer_ && written_->subscribers.empty()) end(Segment::State::Broken);
  const bool is_interrupted = writer_ && writer_->must_evaluate() && !writer_->evaluate();
  while (!writer_ && !requests_.empty()) {
    Request request = std::move(requests_.front());
    requests_.pop_front();
    make_offers(request);
    if (!is_settled(request)) begin(std::move(request));
  }
  // Whoever wants the same data should start to read it soon. A look costs less each time it doubles.
  if (writer_ && written_->chunks.size() >= next_look_chunks_) {
    next_look_chunks_ = 2 * written_->chunks.size() + 1;
    for (Request& request : requests_) make_offers(request);
    std::erase_if(requests_, [&](const Request& request) { return is_settled(request); });
  }
  const Time next = std::min(segments_.step(now), forwarded_.empty() ? kNever : forwarded_.front().deadline);
  if (const uint64_t count = tables_.heap.statistics().major_collections;
      std::exchange(collections_, count) != count)
    drop_ranges(false);
  return is_interrupted ? now : next;
}

// A packet that mentions an object may bring a request for a hold on it, until it is acknowledged.
void Outlets::drop_ranges(bool drops_all) {
  const auto should_drop = [&](const Range& range) {
    return (drops_all || range.is_sparse) && std::ranges::none_of(range.last_packets, [&](const auto& last) {
             return tables_.holds.has_packets_in_flight(last.first, last.second);
           });
  };
  for (const Address first : tables_.ranges.drop_if(should_drop)) {
    if (first.origin == kSelf || tables_.links.is_suspected(first.origin)) continue;
    tables_.links.write_address(write_step(tables_.links, first.origin, Step::Forget), first, first.origin);
  }
}

void Outlets::shed() {
  if (writer_) end(Segment::State::Broken);
  segments_.drop_idle();
  drop_ranges(true);
}

}  // namespace lazuli::graph
