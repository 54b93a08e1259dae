#include "graph/thunks/findings.h"

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "graph/tables.h"
#include "graph/thunks/small_value.h"

namespace lazuli::graph {
namespace {

// What a finding costs the node that makes it, and each that is sent it.
constexpr Duration kFindingCost = 1us;
constexpr Duration kReadingCost = 150ns;
// Every node pays for every finding, so finding it must take many times as long.
constexpr Duration kLeastCost = 8 * kFindingCost;
constexpr uint64_t kFindingsPerWeighing = 16 << 10;
constexpr Duration kFirstRest = 100ms;
constexpr size_t kMostOpen = 1024;
constexpr size_t kMessageBytes = size_t{256} << 10;
constexpr size_t kLimitPerPool = 16;
constexpr size_t kMostPoolBytes = size_t{256} << 20;
constexpr size_t kBytesPerFiled = 48;

}  // namespace

Findings::Findings(Tables& tables)
    : tables_(tables), finders_(tables.machine.evaluators()), next_rest_(kFirstRest) {
  tables_.heap.add_roots(this);
}

Findings::~Findings() {
  tables_.machine.set_interceptor(nullptr, {});
  tables_.heap.remove_roots(this);
}

Findings::Shard& Findings::shard_of(std::string_view key) {
  // The table itself uses the low bits.
  return (*shards_)[(absl::HashOf(key) >> 56) % shards_->size()];
}

std::optional<Value> Findings::intercept(Value thunk, Header header) {
  Finder& own = finders_[heap::this_evaluator()];
  if (!std::exchange(own.has_names, true)) own.keys.name(tables_.trees.sent(), tables_.code);
  const std::optional<std::string_view> key = own.keys.key_of(thunk, header, tables_.code);
  std::string_view value;
  if (key) {
    Shard& shard = shard_of(*key);
    const std::scoped_lock lock(shard.lock);
    if (const auto found = shard.values.find(*key); found != shard.values.end()) value = found->second;
  }
  if (!value.empty()) {
    ++own.hits;
    ByteReader in(value);
    return read_small_value(in, tables_.heap);
  }
  ++own.misses;
  const int64_t most_words = most_words_[std::ranges::find(codes_, header.low()) - codes_.begin()];
  if (key && own.open.size() < kMostOpen)
    own.open.push_back({thunk, own.open_keys.append(*key).size(), most_words});
  return std::nullopt;
}

void Findings::after_run() {
  Finder& own = finders_[heap::this_evaluator()];
  size_t key_begin = 0;
  size_t kept_bytes = 0;
  std::erase_if(own.open, [&](Open& open) {
    const size_t begin = std::exchange(key_begin, open.key_end);
    const std::string_view key = std::string_view(own.open_keys).substr(begin, open.key_end - begin);
    const Value value = follow(open.thunk);
    if (!value.is_evaluated() && value.header().is_blackhole()) {
      std::memmove(own.open_keys.data() + kept_bytes, key.data(), key.size());
      open.key_end = kept_bytes += key.size();
      return false;
    }
    own.value.clear();
    if (!open.is_gone && value.is_evaluated() && write_small_value(own.value, value, open.most_words)) {
      own.found.sized(key);
      own.found.sized(own.value.view());
    }
    return true;
  });
  own.open_keys.resize(kept_bytes);

  const uint64_t end = first_batch_ + batches_.size();
  for (uint64_t next = filed_; next < end; next = filed_) {
    if (filed_.compare_exchange_strong(next, next + 1)) file(batches_[next - first_batch_]);
    if (tables_.heap.should_stop()) break;
  }
}

void Findings::file(const Batch& batch) {
  if (batch.from == kSelf) return;
  for (ByteReader in(batch.bytes); !in.done();) {
    const std::string_view key = in.sized();
    const std::string_view value = in.sized();
    Shard& shard = shard_of(key);
    const std::scoped_lock lock(shard.lock);
    shard.values.emplace(key, value);
  }
}

void Findings::sweep(heap::Collector& collector) {
  for (Finder& finder : finders_) {
    finder.has_names = false;
    for (Open& open : finder.open) {
      if (!collector.survives(open.thunk)) open = {.key_end = open.key_end, .is_gone = true};
    }
  }
}

void Findings::on_item(ByteReader& in, PeerId from) {
  const auto word = static_cast<Word>(in.byte());
  hits_ += static_cast<uint32_t>(in.varint());
  const std::string_view findings = in.sized();
  if (word > Word::Resume) throw Error("malformed graph message: an unknown word before findings");
  size_t count = 0;
  for (ByteReader each(findings); !each.done(); ++count) {
    each.sized();
    check_small_value(each.sized());
  }
  if (word == Word::Join) readers_.try_emplace(from);
  if (word == Word::Rest || word == Word::Resume) rests_until_ = word == Word::Rest ? kNever : Time{};
  if (count == 0) return;
  handled_ += count;
  bytes_ += count * kBytesPerFiled;
  add({std::string(findings), from});
}

void Findings::on_peer_lost(PeerId peer) {
  readers_.erase(peer);
  if (peer == joined_) joined_ = kSelf;
}

void Findings::add(Batch batch) {
  if (bytes_ > std::min(kMostPoolBytes, tables_.heap.limit_bytes() / kLimitPerPool)) shed();
  bytes_ += sizeof batch + batch.bytes.size();
  batches_.push_back(std::move(batch));
}

void Findings::shed() {
  if (shards_) shards_ = std::make_unique<decltype(shards_)::element_type>();
  filed_ = first_batch_ += batches_.size();
  batches_.clear();
  bytes_ = 0;
}

Time Findings::step(Time now) {
  if (tables_.trees.is_empty() && readers_.empty() && codes_ == Codes{}) return kNever;
  if (now < step_at_) return codes_ != Codes{} || !readers_.empty() ? step_at_ : kNever;
  step_at_ = now + tables_.costs.cheap();
  ByteWriter found;
  for (Finder& finder : finders_) found.raw(finder.found.take());
  if (found.size() > 0) add({found.take()});
  weigh(now);
  choose_codes(now);
  send_up();
  const bool is_behind = send_down(now);
  const bool has_run = std::exchange(runs_at_step_, tables_.machine.runs()) != tables_.machine.runs();
  return is_behind || (has_run && codes_ != Codes{}) ? step_at_ : now < rests_until_ ? rests_until_ : kNever;
}

// The dearest values of the trees that other nodes grow too.
void Findings::choose_codes(Time now) {
  std::vector<std::pair<Duration, CodeNumber>> candidates;
  for (const TreeRecipes::Sent& tree :
       now < rests_until_ ? std::vector<TreeRecipes::Sent>() : tables_.trees.sent()) {
    for (const CodeNumber code : tables_.costs.family(tables_.code.of(tree.recipe.header()).number)) {
      const Costs::Verdict& verdict = tables_.costs.verdict(code);
      // Once chosen, it stays so through the noise of its samples.
      const bool is_chosen = std::ranges::count(codes_, tables_.code.at(code).header.low()) > 0;
      if (verdict.is_told && verdict.cost >= kLeastCost / (is_chosen ? 2 : 1))
        candidates.emplace_back(verdict.cost, code);
    }
  }
  std::ranges::sort(candidates, std::greater());
  candidates.erase(std::ranges::unique(candidates).begin(), candidates.end());
  Codes codes{};
  for (size_t i = 0; i < std::min(codes.size(), candidates.size()); ++i) {
    codes[i] = tables_.code.at(candidates[i].second).header.low();
    most_words_[i] = tables_.costs.verdict(candidates[i].second).most_words(candidates.front().first);
  }
  if (!candidates.empty()) {
    cost_ = candidates.front().first;
    if (!shards_) shards_ = std::make_unique<decltype(shards_)::element_type>();
  }
  if (std::exchange(codes_, codes) == codes) return;
  tables_.machine.set_interceptor(candidates.empty() ? nullptr : this, codes);
  for (Finder& finder : finders_) finder.has_names = false;
}

// A reader's hits count too. If it only catches up with the root, the root at least does not wait for it.
void Findings::weigh(Time now) {
  uint64_t hits = 0;
  for (Finder& finder : finders_) {
    hits += std::exchange(finder.hits, 0);
    handled_ += std::exchange(finder.misses, 0);
  }
  tables_.counters.findings_read += hits;
  hits_ += hits;
  if (upstream() != kSelf) return;
  if (handled_ < kFindingsPerWeighing) return;
  if (codes_ != Codes{}) {
    spdlog::trace("{} findings of {} ns were read, and {} handled", hits_, cost_.count(), handled_);
    const bool pays = hits_ * cost_ >= handled_ * (kFindingCost + readers_.size() * kReadingCost);
    if (!pays) rests_until_ = now + next_rest_;
    next_rest_ = pays ? kFirstRest : 2 * next_rest_;
  }
  hits_ = handled_ = 0;
}

PeerId Findings::upstream() {
  const bool has_parent = tables_.parent != kNoPeer && !tables_.links.is_suspected(tables_.parent);
  return has_parent ? tables_.parent : tables_.links.id_of(tables_.options.root);
}

std::string Findings::gather(uint64_t& next, PeerId to, size_t most_bytes) const {
  std::string findings;
  for (next = std::max(next, first_batch_);
       next < first_batch_ + batches_.size() && findings.size() < most_bytes; ++next) {
    if (const Batch& batch = batches_[next - first_batch_]; batch.from != to) findings += batch.bytes;
  }
  return findings;
}

void Findings::send(PeerId to, Word word, std::string_view findings) {
  ByteWriter head;
  head.byte(static_cast<uint8_t>(word));
  head.varint(to == joined_ ? std::exchange(hits_, 0) : 0);
  head.varint(findings.size());
  if (findings.size() >= kLargePacketBytes)
    return tables_.links.send_bulk(to, Item::Findings, head.view(), findings);
  ByteWriter& out = tables_.links.add(to, Item::Findings);
  out.raw(head.view());
  out.raw(findings);
  tables_.links.flush(to);
}

void Findings::send_up() {
  const PeerId to = upstream();
  if (to == kSelf || tables_.links.is_suspected(to)) return;
  if (to != joined_) {
    if (joined_ == kNoPeer && codes_ == Codes{} && readers_.empty()) return;
    // What came down from an earlier parent must not go round.
    if (std::exchange(joined_, to) != kNoPeer) next_up_ = first_batch_ + batches_.size();
    rests_until_ = {};
    send(to, Word::Join, {});
  }
  for (std::string findings; !(findings = gather(next_up_, to, kMessageBytes)).empty();)
    send(to, Word::None, findings);
}

// The readers share half of the link. Returns whether any is behind.
bool Findings::send_down(Time now) {
  const auto count = static_cast<double>(readers_.size());
  const bool rests = now < rests_until_;
  bool is_behind = false;
  for (auto& [peer, reader] : readers_) {
    if (std::exchange(reader.rests, rests) != rests) send(peer, rests ? Word::Rest : Word::Resume, {});
    if (rests) continue;
    if (now >= reader.free_at) {
      const std::string findings = gather(reader.next, peer, kMessageBytes);
      if (findings.empty()) continue;
      const uint64_t before = tables_.counters.bytes_sent;
      send(peer, Word::None, findings);
      const double rate = tables_.host.estimate(tables_.links.peer(peer)).bytes_per_second / (2 * count);
      const std::chrono::duration<double> time(static_cast<double>(tables_.counters.bytes_sent - before) /
                                               rate);
      reader.free_at = now + std::chrono::duration_cast<Duration>(time);
    }
    is_behind = is_behind || reader.next < first_batch_ + batches_.size();
  }
  return is_behind;
}

}  // namespace lazuli::graph
