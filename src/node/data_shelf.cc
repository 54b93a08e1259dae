#include "node/data_shelf.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace lazuli::node {
namespace {

using Need = DataShelf::Wish::Need;

constexpr Duration kLookInterval = 100ms;
// Each holds a descriptor.
constexpr size_t kMostItems = 256;

void settle(DataShelf::Wish& wish, std::shared_ptr<const DataCopy> copy) {
  if (std::exchange(wish.is_settled, true)) return;
  if (wish.need != Need::kLikely) wish.copy = std::move(copy);
  wish.wait_for_store.reset();
}

wire::DataMessage refusal_of(const store::DataVersion& data, const wire::DataMessage::Want& want) {
  wire::DataMessage message = message_about(data);
  message.mutable_chunk()->set_index(want.index());
  return message;
}

}  // namespace

std::vector<std::shared_ptr<DataShelf::Wish>> DataShelf::Item::live_wishes() {
  std::erase_if(wishes, [](const std::weak_ptr<Wish>& wish) { return wish.expired(); });
  return {wishes.begin(), wishes.end()};
}

bool DataShelf::Item::is_awaited() {
  return std::ranges::any_of(
      live_wishes(), [](const auto& wish) { return !wish->is_settled && wish->need != Need::kLikely; });
}

bool DataShelf::has(const store::DataVersion& data) const {
  const auto found = items_.find({data.folder(), data.hash()});
  return found != items_.end() && found->second.fetch->is_complete();
}

void DataShelf::add(const store::DataVersion& data, const std::shared_ptr<Wish>& wish, Time now) {
  const Name name{data.folder(), data.hash()};
  if (!items_.contains(name)) {
    if (!make_room(data.size_bytes(), wish->need != Need::kLikely) && wish->need != Need::kVital)
      return settle(*wish, nullptr);
    try {
      items_.emplace(name,
                     Item{data.size_bytes(), std::make_unique<DataFetch>(transport_, cache_, data, now)});
    } catch (const Error& error) {
      spdlog::info("{}", error.what());
      return settle(*wish, nullptr);
    }
  }
  Item& item = items_.at(name);
  item.wishes.push_back(wish);
  item.used_at = now;
  if (item.fetch->is_complete()) return settle(*wish, item.fetch->copy());
  transport_.wake();
}

bool DataShelf::make_room(uint64_t more_bytes, bool stops_fetches) {
  for (;;) {
    uint64_t bytes = more_bytes;
    uint64_t lacking_bytes = more_bytes;
    auto oldest = items_.end();
    for (auto each = items_.begin(); each != items_.end(); ++each) {
      Item& item = each->second;
      bytes += item.size_bytes;
      lacking_bytes += item.fetch->lacking_bytes();
      const bool may_go = item.fetch->is_complete() || (stops_fetches && !item.is_awaited());
      if (may_go && (oldest == items_.end() || item.used_at < oldest->second.used_at)) oldest = each;
    }
    if (items_.size() < kMostItems && fits_(bytes, lacking_bytes)) return true;
    if (oldest == items_.end()) return false;
    drop(oldest);
  }
}

DataShelf::Items::iterator DataShelf::drop(Items::iterator item) {
  for (const std::shared_ptr<Wish>& wish : item->second.live_wishes()) settle(*wish, nullptr);
  return items_.erase(item);
}

DataShelf::Items::iterator DataShelf::give_up(Items::iterator item, const Error& error) {
  spdlog::info("cannot make a copy of stored data: {}", error.what());
  return drop(item);
}

Time DataShelf::advance(Item& item, Time now) {
  const std::vector<std::shared_ptr<Wish>> wishes = item.live_wishes();
  DataFetch& fetch = *item.fetch;
  const Time next = fetch.step(members_.all(), std::ranges::any_of(wishes, &Wish::is_seed), now);
  const uint64_t new_bytes =
      fetch.bytes_from_store() - std::exchange(item.counted_store_bytes, fetch.bytes_from_store());
  if (wishes.empty()) return next;
  item.used_at = now;
  wishes.front()->bytes_from_store += new_bytes;
  for (const std::shared_ptr<Wish>& wish : wishes) {
    if (fetch.is_complete()) settle(*wish, fetch.copy());
    if (new_bytes > 0 || !fetch.awaits_store()) wish->wait_for_store.reset();
    if (!wish->is_settled && wish->need != Need::kLikely && fetch.awaits_store() && !wish->wait_for_store)
      wish->wait_for_store = store_.share_wait(wish->job);
  }
  return next;
}

Time DataShelf::step(Time now) {
  Time next = kNever;
  for (auto each = items_.begin(); each != items_.end();) {
    Item& item = each->second;
    try {
      // What a fetch has got so far is on the disk.
      if (item.live_wishes().empty() && (!item.fetch->is_complete() || now >= item.used_at + kIdleTime)) {
        each = drop(each);
        continue;
      }
      next = std::min(next, advance(item, now));
      ++each;
    } catch (const Error& error) {
      each = give_up(each, error);
    }
  }
  if (!items_.empty() && now >= next_look_) {
    next_look_ = now + kLookInterval;
    make_room(0, /*stops_fetches=*/true);
  }
  return items_.empty() ? kNever : std::min(next, next_look_);
}

bool DataShelf::is_due() const {
  return std::ranges::any_of(items_, [](const auto& entry) { return entry.second.fetch->is_due(); });
}

void DataShelf::on_message(const net::Peer& from, const wire::DataMessage& message, Time now) {
  store::DataVersion data;
  data.set_folder(message.folder());
  data.set_hash(message.manifest());
  const auto found = items_.find({data.folder(), data.hash()});
  Item* const item = found == items_.end() ? nullptr : &found->second;
  switch (message.body_case()) {
    case wire::DataMessage::kQuestion:
      return item != nullptr ? item->fetch->on_question(from, now) : offer_from_disk(from, data);
    case wire::DataMessage::kOffer:
      if (item != nullptr) item->fetch->on_offer(from, message.offer());
      return;
    case wire::DataMessage::kWant:
      if (item == nullptr || item->fetch->admit_request(message.want().index(), now))
        return answer(from, data, message.want(), item);
      return send_data_message(transport_, from, refusal_of(data, message.want()));
    case wire::DataMessage::kChunk:
      try {
        if (item != nullptr) item->fetch->on_chunk(from, message.chunk(), now);
      } catch (const Error& error) {
        give_up(found, error);
      }
      return;
    case wire::DataMessage::BODY_NOT_SET:
      throw Error("empty message about stored data");
  }
}

void DataShelf::offer_from_disk(const net::Peer& to, const store::DataVersion& data) {
  const std::optional<std::string> bytes = cache_.find(data, data.hash());
  store::Manifest manifest;
  if (!bytes || !manifest.ParseFromString(*bytes)) return;
  wire::DataMessage message = message_about(data);
  for (int index = 0; index < manifest.chunks_size(); ++index) {
    if (cache_.has(data, manifest.chunks(index))) message.mutable_offer()->add_indices(index);
  }
  if (message.has_offer()) send_data_message(transport_, to, std::move(message));
}

void DataShelf::answer(const net::Peer& to, const store::DataVersion& data,
                       const wire::DataMessage::Want& want, Item* item) {
  std::optional<std::string> bytes = item != nullptr ? item->fetch->find(want.index()) : std::nullopt;
  if (!bytes) bytes = cache_.find(data, want.hash());
  wire::DataMessage message = refusal_of(data, want);
  if (bytes) {
    if (item != nullptr && !item->live_wishes().empty())
      item->wishes.front().lock()->bytes_sent += bytes->size();
    message.mutable_chunk()->set_bytes(std::move(*bytes));
  }
  send_data_message(transport_, to, std::move(message));
}

void DataShelf::on_peer_lost(const net::Peer& peer) {
  for (const auto& [name, item] : items_) item.fetch->on_peer_lost(peer);
}

}  // namespace lazuli::node
