#include "node/block_exchange.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "worker/packed_blocks.h"

namespace lazuli::node {
namespace {

constexpr size_t kMaxSourcesTried = 24;

}  // namespace

BlockExchange::BlockExchange(net::Transport& transport, store::NodeLink& store,
                             std::filesystem::path cache_folder)
    : transport_(transport), store_(store), cache_(std::move(cache_folder)) {}

void BlockExchange::open(RunId id, const Hash& job, std::vector<Hash> blocks, uint64_t depth,
                         std::deque<net::Peer> sources) {
  held_.use(blocks);
  std::vector<Hash> missing = blocks;
  std::erase_if(missing, [&](const Hash& hash) { return held_.contains(hash); });
  cache_.read(missing, [&](std::span<const code::BlockView> found) { return accept(found).empty(); });
  runs_[id] = {job, State::kFetching, std::move(missing), depth, std::move(sources), std::move(blocks)};
  advance_all();
}

void BlockExchange::close(RunId id) {
  const auto found = runs_.find(id);
  if (found == runs_.end()) return;
  for (const Request& request : found->second.waiting) refuse(id, request.from, {});
  held_.retire(std::move(found->second.program));
  runs_.erase(found);
  advance_all();
}

std::string BlockExchange::packed(RunId id) const {
  std::vector<code::BlockView> blocks;
  for (const Hash& hash : runs_.at(id).program) blocks.emplace_back(hash, held_.bytes(hash));
  return worker::pack_blocks({}, blocks);
}

std::string BlockExchange::accept(std::span<const code::BlockView> blocks) {
  try {
    held_.add(blocks);
  } catch (const Error& error) {
    spdlog::warn("refusing a block: {}", error.what());
    return fmt::format("its code cannot be loaded: {}", error.what());
  }
  return {};
}

void BlockExchange::accept_answer(Run& run, std::span<const code::BlockView> blocks) {
  const bool is_all = std::ranges::equal(blocks, run.asked, {}, &code::BlockView::first);
  const std::string obstacle = is_all ? accept(blocks) : "nobody has its code";
  if (!obstacle.empty() && !run.source) {
    run.state = State::kUnavailable;
    run.obstacle = obstacle;
  }
  run.asked.clear();
  run.source.reset();
  run.watch = {};
  advance_all();
  if (obstacle.empty()) cache_.write(blocks);
}

void BlockExchange::advance_all() {
  for (auto& [id, run] : runs_) advance(id, run);
}

void BlockExchange::advance(RunId id, Run& run) {
  if (run.state != State::kFetching || !run.asked.empty()) return;
  std::erase_if(run.missing, [&](const Hash& hash) { return held_.contains(hash); });
  if (run.missing.empty()) {
    run.state = State::kHeld;
    for (const Request& request : std::exchange(run.waiting, {})) answer(id, run, request);
    return;
  }
  run.asked = blocks_to_ask(id, run);
  if (run.asked.empty()) return;
  std::erase_if(run.sources, [&](const net::Peer& peer) {
    return peer == transport_.self() || std::ranges::find(run.tried, peer) != run.tried.end();
  });
  if (run.sources.empty() || run.tried.size() >= kMaxSourcesTried) return ask_store(id, run);

  run.source = run.tried.emplace_back(run.sources.front());
  run.watch = net::Watch(transport_, *run.source);
  wire::Code message;
  message.mutable_want()->set_blocks(join_hashes(run.asked));
  message.mutable_want()->set_depth(run.depth);
  send(id, *run.source, message);
}

// Others may wait for this run, so it waits only for runs with lower ids. That leaves no cycle of waits.
std::vector<Hash> BlockExchange::blocks_to_ask(RunId id, const Run& run) const {
  absl::flat_hash_set<Hash> on_their_way;
  for (const auto& [other_id, other] : runs_) {
    if (other_id < id || run.waiting.empty()) on_their_way.insert(other.asked.begin(), other.asked.end());
  }
  std::vector<Hash> blocks = run.missing;
  std::erase_if(blocks, [&](const Hash& hash) { return on_their_way.contains(hash); });
  return blocks;
}

void BlockExchange::ask_store(RunId id, Run& run) {
  ++run.counters.store_requests;
  store_.fetch_blocks(run.job, run.asked, [this, id](const std::optional<std::vector<std::string>>& blocks) {
    const auto found = runs_.find(id);
    if (found == runs_.end()) return;
    std::vector<code::BlockView> views;
    if (blocks) {
      for (const std::string& bytes : *blocks) views.emplace_back(Hash::of(bytes), bytes);
    }
    accept_answer(found->second, views);
  });
}

void BlockExchange::on_message(const net::Peer& from, RunId run, const std::string& bytes) {
  ByteReader in(bytes);
  const auto message = parse<wire::Code>(in.sized());
  if (message.has_want()) on_want(run, {from, split_hashes(message.want().blocks()), message.want().depth()});
  if (message.has_supply()) on_supply(from, run, message.supply(), in.rest());
}

void BlockExchange::on_want(RunId id, Request request) {
  const auto found = runs_.find(id);
  if (found == runs_.end()) return refuse(id, request.from, {});
  Run& run = found->second;
  if (run.served.size() >= kMaxCopies) return refuse(id, request.from, run.served);
  // A node waits only for one that is nearer the root, so waits form no cycle.
  if (run.state != State::kHeld && request.depth <= run.depth) return refuse(id, request.from, {});
  run.served.push_back(request.from);
  if (run.state == State::kHeld) return answer(id, run, request);
  run.waiting.push_back(std::move(request));
  advance(id, run);
}

void BlockExchange::answer(RunId id, Run& run, const Request& request) {
  std::vector<code::BlockView> blocks;
  for (const Hash& hash : request.blocks) {
    const std::string_view bytes = held_.bytes(hash);
    blocks.emplace_back(hash, bytes);
    run.counters.bytes_sent += bytes.size();
    run.counters.max_block_sends = std::max(run.counters.max_block_sends, ++run.sends[hash]);
  }
  wire::Code message;
  message.mutable_supply();
  send(id, request.from, message, blocks);
}

void BlockExchange::send(RunId id, const net::Peer& to, const wire::Code& message,
                         std::span<const code::BlockView> blocks) {
  ByteWriter head;
  head.sized(message.SerializeAsString());
  send_in_run(transport_, to, net::Channel::kCode, id, worker::pack_blocks(head.view(), blocks),
              blocks.empty() ? net::Priority::kUrgent : net::Priority::kBulk);
}

void BlockExchange::refuse(RunId id, const net::Peer& to, std::span<const net::Peer> others) {
  wire::Code message;
  wire::Supply& supply = *message.mutable_supply();
  for (const net::Peer& other : others) supply.add_others(other.bytes());
  send(id, to, message);
}

void BlockExchange::on_supply(const net::Peer& from, RunId id, const wire::Supply& supply,
                              std::string_view packed) {
  const auto found = runs_.find(id);
  if (found == runs_.end() || found->second.source != from) return;
  Run& run = found->second;
  // Each asker starts at another of them.
  const auto count = static_cast<uint64_t>(supply.others_size());
  for (uint64_t i = 0; i < std::min<uint64_t>(count, kMaxCopies); ++i) {
    run.sources.push_front(net::Peer::from_bytes(
        supply.others(static_cast<int>((i + transport_.self().incarnation.low % count) % count))));
  }
  accept_answer(run, worker::unpack_blocks(packed));
}

void BlockExchange::on_peer_lost(const net::Peer& peer) {
  for (auto& [id, run] : runs_) {
    if (run.source == peer) accept_answer(run, {});
  }
}

}  // namespace lazuli::node
