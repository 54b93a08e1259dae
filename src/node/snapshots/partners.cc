#include "node/snapshots/partners.h"

#include <algorithm>
#include <deque>
#include <set>

#include "policy/snapshots.h"
#include "store/encoding.h"

namespace lazuli::node {
namespace {

constexpr size_t kRangeBytes = size_t{512} << 10;
constexpr size_t kRangesInFlight = 6;

template <typename Map>
std::vector<typename Map::key_type> keys_of(const Map& map, const net::Peer& peer) {
  std::vector<typename Map::key_type> keys;
  for (const auto& [key, value] : map) {
    if (std::get<0>(key) == peer) keys.push_back(key);
  }
  return keys;
}

}  // namespace

void remove_unkept(Vault& vault, const Hash& job, const wire::KeptFiles& kept) {
  const std::set<std::string> prefixes(kept.prefixes().begin(), kept.prefixes().end());
  vault.remove_if(job,
                  [prefixes, first_new = kept.first_new(), suffix = kept.suffix()](const std::string& name) {
                    const auto after = prefixes.upper_bound(name);
                    return name < first_new && name.ends_with(suffix) &&
                           (after == prefixes.begin() || !name.starts_with(*std::prev(after)));
                  });
}

struct Partners::Spreading {
  Hash job;
  std::string name;
  std::vector<wire::KeptFiles> kept;
  Spread done;
  std::vector<net::Peer> keepers;
  std::deque<net::Peer> candidates;
  size_t open = 0;  // Copies that may yet be made.
};

void Partners::spread(const Hash& job, const std::string& name, std::vector<wire::KeptFiles> kept,
                      Spread done) {
  const net::Peer self = transport_.self();
  std::vector<net::Peer> nodes = store_.members();
  // One that is draining is no member.
  if (!std::ranges::binary_search(nodes, self)) nodes.insert(std::ranges::lower_bound(nodes, self), self);
  std::vector<uint32_t> machines;
  for (const net::Peer& node : nodes) machines.push_back(node.address.ip);
  const policy::Partnership plan =
      policy::choose_partners(machines, std::ranges::find(nodes, self) - nodes.begin());
  const auto spreading = std::make_shared<Spreading>(
      Spreading{job, name, std::move(kept), std::move(done), {self}, {}, plan.wanted});
  for (const size_t node : plan.candidates) spreading->candidates.push_back(nodes[node]);
  vault_.read_range(job, name, 0, 0, [this, spreading](const std::string& /*bytes*/, uint64_t file_bytes) {
    if (file_bytes == 0) return spreading->done(std::nullopt);
    if (vault_.is_shared()) return spreading->done(std::vector<net::Peer>());
    if (spreading->open == 0) return spreading->done(spreading->keepers);
    for (size_t copies = spreading->open; copies > 0; --copies) ask_next_partner(spreading);
  });
}

void Partners::ask_next_partner(const std::shared_ptr<Spreading>& spreading) {
  const auto close_one = [spreading] {
    if (--spreading->open == 0) spreading->done(spreading->keepers);
  };
  if (spreading->candidates.empty()) return close_one();
  const net::Peer partner = spreading->candidates.front();
  spreading->candidates.pop_front();
  const Key key{partner, spreading->job, spreading->name};
  pleas_[key] = {net::Watch(transport_, partner), [=, this](bool is_whole) {
                   if (!is_whole) return ask_next_partner(spreading);
                   spreading->keepers.push_back(partner);
                   close_one();
                 }};
  wire::PartMessage message;
  message.set_keep(true);
  message.mutable_kept()->Add(spreading->kept.begin(), spreading->kept.end());
  send(key, std::move(message));
}

std::deque<net::Peer> Partners::likely_keepers(const store::SnapshotPart& file) const {
  std::vector<net::Address> keepers;
  for (const std::string& keeper : file.keepers()) keepers.push_back(net::Peer::from_bytes(keeper).address);
  if (keepers.empty()) return {};
  std::deque nodes(store_.members().begin(), store_.members().end());
  std::erase(nodes, transport_.self());
  std::ranges::stable_sort(nodes, std::greater{}, [&](const net::Peer& node) {
    return std::pair(std::ranges::count(keepers, node.address),
                     std::ranges::count(keepers, node.address.ip, &net::Address::ip));
  });
  return nodes;
}

void Partners::keep(const Key& key) {
  const auto answer = [this, key](bool is_whole) {
    wire::PartMessage message;
    message.set_is_kept(is_whole);
    send(key, std::move(message));
  };
  const auto& [writer, job, name] = key;
  vault_.read_range(job, name, 0, 0, [=, this](const std::string& /*bytes*/, uint64_t file_bytes) {
    file_bytes > 0 ? answer(true) : pull(key, answer);
  });
}

void Partners::pull(const Key& key, Done done) {
  if (const auto found = pulls_.find(key); found != pulls_.end()) {
    found->second.done = [first = std::move(found->second.done), done = std::move(done)](bool is_whole) {
      first(is_whole);
      done(is_whole);
    };
    return;
  }
  if (!vault_.exists()) return done(false);
  const auto& [source, job, name] = key;
  Pull& pull = pulls_[key] = {net::Watch(transport_, source), vault_.begin_copy(job, name), std::move(done)};
  ask_for_range(key, pull);
}

void Partners::ask_for_range(const Key& key, Pull& pull) {
  wire::PartMessage message;
  message.set_wants_offset(std::exchange(pull.asked_bytes, pull.asked_bytes + kRangeBytes));
  send(key, std::move(message));
}

void Partners::on_range(const Key& key, wire::FileRange range) {
  const auto found = pulls_.find(key);
  if (found == pulls_.end() || range.offset() != found->second.got_bytes) return;
  Pull& pull = found->second;
  const uint64_t size = range.file_bytes();
  if (size <= pull.got_bytes || range.bytes().size() != std::min(size - pull.got_bytes, kRangeBytes))
    return give_up(key);
  pull.got_bytes += range.bytes().size();
  // It asks for more only as the disk keeps up.
  const uint64_t end = std::min(size, pull.got_bytes + kRangesInFlight * kRangeBytes);
  vault_.append(pull.draft, std::move(*range.mutable_bytes()), [this, key, end, draft = pull.draft] {
    const auto open = pulls_.find(key);
    while (open != pulls_.end() && open->second.draft == draft && open->second.asked_bytes < end)
      ask_for_range(key, open->second);
  });
  if (pull.got_bytes < size) return;
  vault_.finish(pull.draft, [done = std::move(pull.done)](const Hash& /*hash*/, const std::string& obstacle) {
    done(obstacle.empty());
  });
  pulls_.erase(found);
}

void Partners::give_up(const Key& key) {
  if (const auto ended = pulls_.extract(key)) {
    vault_.give_up(ended.mapped().draft);
    ended.mapped().done(false);
  }
}

void Partners::on_message(const net::Peer& from, wire::PartMessage message) {
  if (message.name().empty() || message.name().find_first_not_of("0123456789abcdef-") != std::string::npos)
    throw Error("malformed message: it names no part of a snapshot");
  const Hash job = Hash::from_bytes(message.job());
  const Key key{from, job, message.name()};
  switch (message.body_case()) {
    case wire::PartMessage::kKeep:
      for (const wire::KeptFiles& kept : message.kept()) remove_unkept(vault_, job, kept);
      return keep(key);
    case wire::PartMessage::kIsKept:
      if (const auto plea = pleas_.extract(key)) plea.mapped().done(message.is_kept());
      return;
    case wire::PartMessage::kWantsOffset:
      return vault_.read_range(
          job, message.name(), message.wants_offset(), kRangeBytes,
          [this, key, offset = message.wants_offset()](std::string bytes, uint64_t file_bytes) {
            wire::PartMessage answer;
            answer.mutable_range()->set_offset(offset);
            answer.mutable_range()->set_bytes(std::move(bytes));
            answer.mutable_range()->set_file_bytes(file_bytes);
            send(key, std::move(answer));
          });
    case wire::PartMessage::kRange:
      return on_range(key, std::move(*message.mutable_range()));
    case wire::PartMessage::BODY_NOT_SET:
      throw Error("empty message about a part of a snapshot");
  }
}

void Partners::on_peer_lost(const net::Peer& peer) {
  for (const Key& key : keys_of(pulls_, peer)) give_up(key);
  for (const Key& key : keys_of(pleas_, peer)) pleas_.extract(key).mapped().done(false);
}

void Partners::send(const Key& key, wire::PartMessage message) {
  const auto& [to, job, name] = key;
  message.set_job(store::bytes_of(job));
  message.set_name(name);
  transport_.send(to, net::Channel::kParts, message.SerializeAsString(),
                  message.has_range() ? net::Priority::kBulk : net::Priority::kUrgent);
}

}  // namespace lazuli::node
