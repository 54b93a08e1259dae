#include "node/data_fetch.h"

#include <algorithm>
#include <utility>

#include "store/chunks.h"
#include "store/limits.h"

namespace lazuli::node {
namespace {

using policy::ChunkPicker;
using store::kChunkBytes;

static_assert(store::kMaxInputBytes <= policy::kMostChunks * kChunkBytes);

constexpr size_t kNeighbourBase = 4;
constexpr size_t kChunksFromDiskPerStep = 2;
// By the time that so many more have come, a chunk has reached the seed's other neighbours without it.
constexpr size_t kMostWithheld = 64;
constexpr size_t kFirstCopies = 2;
constexpr Duration kOfferTime = 3 * DataFetch::kQuestionInterval;

// Those at distances of 1, 4, 16 and so on, as a run's lifelines are, so their connections are mostly open.
std::set<net::Peer> neighbours_of(const net::Peer& self, std::span<const net::Peer> members) {
  const size_t count = members.size();
  const size_t place = std::ranges::lower_bound(members, self) - members.begin();
  std::set<net::Peer> neighbours;
  for (size_t distance = 1; distance < count; distance *= kNeighbourBase)
    neighbours.insert({members[(place + distance) % count], members[(place + count - distance) % count]});
  neighbours.erase(self);
  return neighbours;
}

}  // namespace

wire::DataMessage message_about(const store::DataVersion& data) {
  wire::DataMessage message;
  message.set_folder(data.folder());
  message.set_manifest(data.hash());
  return message;
}

void send_data_message(net::Transport& transport, const net::Peer& to, wire::DataMessage message) {
  const net::Priority priority = message.chunk().has_bytes() ? net::Priority::kBulk : net::Priority::kUrgent;
  wire::PartMessage outer;
  *outer.mutable_data() = std::move(message);
  transport.send(to, net::Channel::kParts, outer.SerializeAsString(), priority);
}

DataFetch::DataFetch(net::Transport& transport, DataCache& cache, store::DataVersion data, Time now)
    : transport_(transport),
      cache_(cache),
      data_(std::move(data)),
      copy_(std::make_shared<DataCopy>(data_.size_bytes())),
      picker_(Hash::of(transport.self().bytes()).prefix(), now) {
  read_from_store(kManifest, data_.hash());
}

void DataFetch::read_from_store(size_t index, const std::string& hash) {
  cache_.get({}, data_, hash, [weak = std::weak_ptr(from_store_), index](std::optional<std::string> bytes) {
    if (const auto answers = weak.lock()) answers->emplace_back(index, std::move(bytes));
  });
}

void DataFetch::take_from_store(Time now) {
  for (const auto& [index, bytes] : std::exchange(*from_store_, {})) {
    if (!bytes) throw Error("the store no longer has it");
    if (index == kManifest) {
      take_manifest(*bytes);
      continue;
    }
    bytes_from_store_ += bytes->size();
    picker_.on_answer(ChunkPicker::kStore, index, /*has_chunk=*/true, now);
    if (held_[index]) continue;
    put(index, *bytes);
    handouts_.try_emplace(index);
    offer_to_one(index);
  }
}

void DataFetch::take_manifest(const std::string& bytes) {
  store::Manifest manifest;
  const bool is_parsed = manifest.ParseFromString(bytes);
  const uint64_t chunks_bytes = data_.size_bytes() - manifest.tail().size();
  if (!is_parsed || manifest.size_bytes() != data_.size_bytes() || chunks_bytes > store::kMaxInputBytes ||
      std::cmp_not_equal(manifest.chunks_size(), (chunks_bytes + kChunkBytes - 1) / kChunkBytes))
    throw Error("its manifest is malformed");
  copy_->write(chunks_bytes, manifest.tail());
  for (int index = manifest.chunks_size(); index-- > 0;)
    cache_.has(data_, manifest.chunks(index)) ? on_disk_.push_back(index) : void(wanted_.set(index));
  for (const size_t index : on_disk_) offer_to_all(index);
  manifest_ = std::move(manifest);
}

void DataFetch::take_from_disk() {
  for (size_t count = 0; count < kChunksFromDiskPerStep && !on_disk_.empty(); ++count) {
    const size_t index = on_disk_.back();
    on_disk_.pop_back();
    const auto bytes = cache_.find(data_, manifest_.value().chunks(static_cast<int>(index)));
    bytes ? put(index, *bytes) : void(wanted_.set(index));
  }
}

void DataFetch::put(size_t index, const std::string& bytes) {
  if (bytes.size() != store::plain_bytes_of(manifest_.value(), static_cast<int>(index)))
    throw Error("its manifest is malformed");
  copy_->write(index * kChunkBytes, bytes);
  held_.set(index);
  wanted_.reset(index);
}

void DataFetch::on_chunk(const net::Peer& from, const wire::DataMessage::Chunk& chunk, Time now) {
  const auto source = sources_.find(from);
  const size_t index = chunk.index();
  if (source == sources_.end() || index >= chunks()) return;
  has_news_ = true;
  picker_.on_answer(source->second, index, chunk.has_bytes(), now);
  if (!chunk.has_bytes() || !wanted_[index]) return;
  if (!cache_.accept(data_, manifest_.value().chunks(static_cast<int>(index)), chunk.bytes())) {
    shunned_.insert(from);
    return picker_.on_lost(source->second);
  }
  put(index, chunk.bytes());
  offer_to_all(index);
}

void DataFetch::on_offer(const net::Peer& from, const wire::DataMessage::Offer& offer) {
  const auto source = sources_.find(from);
  if (source == sources_.end() || shunned_.contains(from)) return;
  for (const uint32_t index : offer.indices()) {
    if (index >= chunks() || held_[index]) continue;
    picker_.on_offered(source->second, index);
    has_news_ = true;
  }
}

void DataFetch::on_question(const net::Peer& from, Time now) {
  // It may not have wanted the file yet when it was asked.
  if (!askers_.contains(from) && sources_.contains(from) && wanted_.any()) ask(from);
  Asker& asker = askers_[from];
  asker.until = now + kOfferTime;
  policy::Chunks known = ~wanted_;
  for (const size_t index : withheld_) known.reset(index);
  for (size_t index = 0; index < chunks(); ++index) {
    if (known[index]) asker.untold.push_back(index);
  }
  has_news_ = true;
}

void DataFetch::on_peer_lost(const net::Peer& peer) {
  askers_.erase(peer);
  const auto source = sources_.find(peer);
  if (source == sources_.end()) return;
  picker_.on_lost(source->second);
  has_news_ = true;
}

// One that is refused is offered the chunk again with its next question.
bool DataFetch::admit_request(size_t index, Time now) {
  const auto found = handouts_.find(index);
  if (found == handouts_.end()) return true;
  Handout& handout = found->second;
  if (handout.copies >= kFirstCopies && now < handout.last_at + kQuestionInterval) return false;
  handout = {handout.copies + 1, now};
  return true;
}

std::optional<std::string> DataFetch::find(size_t index) const {
  if (index >= chunks() || !held_[index]) return std::nullopt;
  return copy_->read(index * kChunkBytes, store::plain_bytes_of(manifest_.value(), static_cast<int>(index)));
}

uint64_t DataFetch::lacking_bytes() const {
  return data_.size_bytes() - std::min<uint64_t>(data_.size_bytes(), held_.count() * kChunkBytes);
}

void DataFetch::offer_to_all(size_t index) {
  for (auto& [peer, asker] : askers_) asker.untold.push_back(index);
}

void DataFetch::offer_to_one(size_t index) {
  if (askers_.empty()) return;
  auto next = askers_.upper_bound(last_favoured_);
  if (next == askers_.end()) next = askers_.begin();
  last_favoured_ = next->first;
  next->second.untold.push_back(index);
  withheld_.push_back(index);
}

void DataFetch::send_offers(Time now) {
  for (; withheld_.size() > (is_complete_ ? 0 : kMostWithheld); withheld_.pop_front())
    offer_to_all(withheld_.front());
  std::erase_if(askers_, [&](const auto& entry) { return now >= entry.second.until; });
  for (auto& [peer, asker] : askers_) {
    if (asker.untold.empty()) continue;
    wire::DataMessage message = message_about(data_);
    message.mutable_offer()->mutable_indices()->Add(asker.untold.begin(), asker.untold.end());
    asker.untold.clear();
    send_data_message(transport_, peer, std::move(message));
  }
}

void DataFetch::ask(const net::Peer& peer) {
  if (shunned_.contains(peer)) return;
  sources_.try_emplace(peer, sources_.size() + 1);
  wire::DataMessage message = message_about(data_);
  message.set_question(true);
  send_data_message(transport_, peer, std::move(message));
}

void DataFetch::request(const ChunkPicker::Request& request) {
  const std::string& hash = manifest_.value().chunks(static_cast<int>(request.chunk));
  if (request.source == ChunkPicker::kStore) return read_from_store(request.chunk, hash);
  wire::DataMessage message = message_about(data_);
  message.mutable_want()->set_index(request.chunk);
  message.mutable_want()->set_hash(hash);
  const auto is_it = [&](const auto& entry) { return entry.second == request.source; };
  send_data_message(transport_, std::ranges::find_if(sources_, is_it)->first, std::move(message));
}

Time DataFetch::step(std::span<const net::Peer> members, bool is_seed, Time now) {
  if (std::exchange(was_seed_, is_seed) == is_seed && !is_due() && now < next_step_) return next_step_;
  take_from_store(now);
  take_from_disk();
  has_news_ = !on_disk_.empty();
  if (manifest_ && held_.count() == chunks() && !std::exchange(is_complete_, true)) copy_->seal();
  send_offers(now);
  if (wanted_.none()) return next_step_ = kNever;
  if (now >= next_question_) {
    next_question_ = now + kQuestionInterval;
    for (const net::Peer& peer : neighbours_of(transport_.self(), members)) ask(peer);
  }
  while (const std::optional<ChunkPicker::Request> next = picker_.pick(wanted_, is_seed, now)) request(*next);
  return next_step_ = std::min(next_question_, picker_.next_change(now));
}

}  // namespace lazuli::node
