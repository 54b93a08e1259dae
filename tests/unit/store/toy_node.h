// A node and a compiler for the store's tests. A toy program's text is a list of words:
//   "wrong" does not compile; "input" reads its input; "error" fails; "forever" never ends;
//   "wide" takes turns with other wide jobs on all nodes; "large" needs over half of a node's memory.
// Its arguments are the size of its output and its running time in milliseconds, when it runs alone. With a
// third, it fails. The results that it is fed count as its input.
#pragma once

#include <algorithm>
#include <cstring>
#include <map>
#include <random>
#include <set>
#include <string>

#include "store/encoding.h"
#include "store/node_link.h"
#include "store/submission.h"

namespace lazuli::store {

inline constexpr size_t kToyNodeBytes = 1000 << 20;

inline bool says(std::string_view text, std::string_view word) { return text.find(word) != text.npos; }

// The executable's one block is the text of all the modules.
inline Bundle toy_compile(const Program& program) {
  std::string text;
  for (const Source& source : program.sources()) text += source.text() + ";";
  Bundle bundle;
  if (says(text, "wrong")) bundle.set_error("Main.hs:1:1: error: wrong");
  bundle.set_executable(bytes_of(Hash::of(text)));
  bundle.set_uses_input(says(text, "input"));
  bundle.add_blocks(text);
  return bundle;
}

// They do not compress, and hold no command: see Note [Files in the output].
inline std::string toy_bytes(std::string_view seed, size_t size) {
  const Hash hash = Hash::of(seed);
  std::seed_seq seeds(hash.bytes.begin(), hash.bytes.end());
  std::mt19937_64 random(seeds);
  std::string bytes(size + sizeof(uint64_t), '\0');
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(&bytes[offset], &word, sizeof word);
  }
  std::ranges::replace(bytes, '\xff', '\n');
  bytes.resize(size);
  return bytes;
}

inline std::string toy_output(const std::string& block, const std::string& input, size_t size) {
  return block + toy_bytes(block + input, size);
}

struct Toy {
  std::string text = "plain";
  size_t output_bytes = 10;
  int run_ms = 1;
  std::string input;
  std::string key;
  double limit_seconds = 0;
  double limit_cpu_seconds = 0;
  int priority = 0;

  [[nodiscard]] std::string output() const { return toy_output(text + ";", input, output_bytes); }

  [[nodiscard]] Submission submission() const {
    Submission made{.arguments = {std::to_string(output_bytes), std::to_string(run_ms)}, .key = key};
    made.limits.set_priority(priority);
    made.limits.set_seconds(limit_seconds);
    made.limits.set_cpu_seconds(limit_cpu_seconds);
    Source& main = *made.program.add_sources();
    main.set_module("Main");
    main.set_text(text);
    made.read_input = [rest = input, read = size_t{0}](std::span<char> buffer) mutable {
      const size_t size = rest.copy(buffer.data(), buffer.size(), read);
      read += size;
      return size;
    };
    return made;
  }
};

// What all the nodes of a test have done.
struct ToyLog {
  std::map<Hash, int> starts;
  std::set<std::string> blocks_run;
  std::map<Hash, double> breadths;
  std::vector<Hash> order;  // Of first starts.
  size_t threads = 0;
  size_t node_threads = 1;
  size_t running = 0;
  size_t running_wide = 0;
  std::map<std::string, size_t> users_running_wide;
  size_t most_running = 0;
};

class ToyNode : public net::Process, NodeLink::Listener {
 public:
  ToyNode(net::Transport& transport, std::vector<net::Address> replicas, std::string name, ToyLog& log,
          Crash crash = {}, std::filesystem::path folder = {})
      : link_(transport, std::move(replicas), std::move(name), *this, std::move(folder)),
        log_(log),
        crash_(std::move(crash)) {}

  void on_message(net::Message message, Time now) override { link_.on_message(message, now); }
  void on_peer_lost(const net::Peer& peer, Time now) override { link_.on_peer_lost(peer, now); }
  Time step(Time now) override {
    link_.step(now);
    Time next = kNever;
    for (auto entry = runs_.begin(); entry != runs_.end();) {
      auto& [job, run] = *entry;
      if (now >= run.ticks) tick(job, run, now);
      const bool is_done = run.loaded && run.left <= Duration{};
      if (!is_done && run.left > Duration{}) next = std::min(next, run.ticks);
      const bool is_gone = is_done ? finish(job, run) : give_way(job, run);
      entry = is_gone ? runs_.erase(entry) : std::next(entry);
    }
    return std::min(next, link_.step(now));
  }

  void give_back(const Hash& job, std::string obstacle) {
    runs_.erase(job);
    link_.abandon(job, std::move(obstacle));
  }
  NodeLink& link() { return link_; }
  [[nodiscard]] size_t roots() const { return runs_.size(); }

  Weights weights;

 private:
  static constexpr Duration kTick = 50ms;
  static constexpr size_t kLargeBytes = kToyNodeBytes / 5 * 3;

  // Counts itself for as long as it lives.
  static std::shared_ptr<size_t> counted_in(size_t& count) {
    return {&++count, [](size_t* counted) { --*counted; }};
  }

  struct Run {
    RootOrder order;
    Time ticked;
    Time ticks;
    Duration left;
    Time reports;
    Stats stats;
    Progress progress;
    std::shared_ptr<size_t> running;
    std::shared_ptr<size_t> wide;
    std::shared_ptr<size_t> wide_of_user;
    std::string block;
    std::string input;
    bool loaded = false;
    std::string output;
    size_t written = 0;
  };

  void on_members(std::span<const net::Peer> /*joined*/, std::span<const net::Peer> /*left*/, Time) override {
  }
  void on_user_breadth(const Hash& job, double breadth) override { log_.breadths[job] = breadth; }
  void on_weights(const Weights& given) override { weights = given; }
  void on_result_room(const Hash& /*job*/, Time /*now*/) override {}
  void stop_root(const Hash& job, bool /*has_ended*/, Time now) override {
    runs_.erase(job);
    on_trace_wanted(job, now);
  }
  void on_trace_wanted(const Hash& job, Time /*now*/) override { link_.give_trace(job, "{}"); }
  void on_limit(const Hash& job, const std::string& message, Time /*now*/) override {
    link_.fail(job, Blame::kCluster, message, runs_.at(job).stats);
    runs_.erase(job);
  }
  [[nodiscard]] NodeUse use() const override {
    NodeUse use{.threads = log_.node_threads, .memory_limit_bytes = kToyNodeBytes, .crash = crash_};
    for (const auto& [job, run] : runs_) {
      if (!says(run.block, "large")) continue;
      use.live_bytes += kLargeBytes;
      use.tenants.emplace_back().set_first_start(run.order.first_start());
      use.tenants.back().set_bytes(kLargeBytes);
    }
    std::ranges::sort(use.tenants, std::greater{}, &NodeState::Tenant::first_start);
    return use;
  }

  void run_root(const RootOrder& order, Time now) override {
    const Hash job = Hash::from_bytes(order.job());
    LAZULI_CHECK(!runs_.contains(job));
    runs_[job] = {.order = order,
                  .ticked = now,
                  .ticks = now,
                  .left = std::chrono::milliseconds(std::stoi(order.arguments(1))),
                  .reports = now + kTick,
                  .running = counted_in(log_.running)};
    log_.most_running = std::max(log_.most_running, log_.running);
    if (++log_.starts[job] == 1) log_.order.push_back(job);
    link_.fetch_blocks(job, {Hash::from_bytes(order.executable())}, [this, job, order](auto blocks) {
      Run* run = current(job, order.attempt(), blocks.has_value());
      if (run == nullptr) return;
      run->block = blocks->at(0);
      log_.blocks_run.insert(run->block);
      if (says(run->block, "forever")) run->left = Duration::max();
      if (says(run->block, "wide")) run->wide = counted_in(log_.running_wide);
      if (run->wide) run->wide_of_user = counted_in(log_.users_running_wide[order.user()]);
      read_input(job, *run);
    });
  }

  void tick(const Hash& job, Run& run, Time now) {
    const Duration span = std::min(now - std::exchange(run.ticked, now), kTick);
    const auto narrow = std::ranges::count_if(runs_, [](const auto& entry) { return !entry.second.wide; });
    const auto turns =
        static_cast<int64_t>(run.wide ? log_.running_wide : (narrow - 1) / log_.node_threads + 1);
    run.left -= span / turns;
    run.ticks = now + (run.left < kTick / turns ? (run.left + 1ns) * turns : kTick);

    const double wanted = seconds(span) * static_cast<double>(run.wide ? log_.threads : 1);
    const double used = wanted / static_cast<double>(turns);
    run.stats.set_cpu_seconds(run.stats.cpu_seconds() + used);
    (*run.stats.mutable_more())["waiting_for_turn_seconds"] += wanted - used;
    (*run.stats.mutable_more())["max_node_live_bytes"] = says(run.block, "large") ? kLargeBytes : 0;
    run.stats.set_sparks_created(run.wide ? 1000 : 0);
    const auto own_turns = run.wide ? log_.users_running_wide[run.order.user()] : narrow_of(run.order.user());
    run.progress.set_demand(run.progress.demand() + seconds(span));
    run.progress.set_lost_to_own_jobs(run.progress.lost_to_own_jobs() +
                                      seconds(span) * (1 - 1 / static_cast<double>(own_turns)));
    if (now < run.reports) return;
    run.reports = now + 250ms;
    Progress progress = std::exchange(run.progress, {});
    progress.set_live_bytes(says(run.block, "large") ? kLargeBytes : 0);
    link_.report(job, run.stats, progress);
  }

  [[nodiscard]] size_t narrow_of(const std::string& user) const {
    return std::ranges::count_if(
        runs_, [&](const auto& entry) { return !entry.second.wide && entry.second.order.user() == user; });
  }

  bool give_way(const Hash& job, const Run& run) {
    const auto crowds = [&](const auto& other) {
      return other.second.order.first_start() < run.order.first_start() && says(other.second.block, "large");
    };
    if (!says(run.block, "large") || std::ranges::none_of(runs_, crowds)) return false;
    Progress progress;
    progress.set_crowded_bytes(kToyNodeBytes - kLargeBytes);
    link_.abandon_crowded(job, run.stats, progress);
    return true;
  }

  Run* current(const Hash& job, uint64_t attempt, bool has_data) {
    const auto found = runs_.find(job);
    if (found == runs_.end() || found->second.order.attempt() != attempt) return nullptr;
    if (has_data) return &found->second;
    link_.fail(job, Blame::kCluster, std::string(kLostInputMessage), {});
    runs_.erase(found);
    return nullptr;
  }

  void read_input(const Hash& job, Run& run) {
    if (run.input.size() == run.order.input_bytes()) return read_feeds(job, run);
    link_.read_input(job, run.input.size() / kChunkBytes,
                     [this, job, attempt = run.order.attempt()](auto chunk) {
                       if (Run* same = current(job, attempt, chunk.has_value())) {
                         same->input += *chunk;
                         read_input(job, *same);
                       }
                     });
  }

  // The first chunk of each is its manifest.
  void read_feeds(const Hash& job, Run& run, int place = 0, std::optional<Manifest> rest = {}) {
    for (; rest && rest->chunks().empty(); ++place) run.input += std::exchange(rest, {}).value().tail();
    while (place < run.order.data_size() && run.order.data(place).version() != 0) ++place;
    run.loaded = place == run.order.data_size();
    if (run.loaded) return;
    const DataVersion& data = run.order.data(place);
    link_.read_data(job, data, rest ? rest->chunks(0) : data.hash(),
                    [this, job, place, rest, attempt = run.order.attempt()](auto chunk) mutable {
                      Run* same = current(job, attempt, chunk.has_value());
                      if (same == nullptr) return;
                      if (rest) {
                        same->input += *chunk;
                        rest->mutable_chunks()->DeleteSubrange(0, 1);
                      }
                      read_feeds(job, *same, place, rest ? *rest : decode<Manifest>(*chunk));
                    });
  }

  bool finish(const Hash& job, Run& run) {
    if (says(run.block, "error") || run.order.arguments_size() > 2) {
      link_.fail(job, Blame::kProgram, "divide by zero", {});
      return true;
    }
    if (run.output.empty()) run.output = toy_output(run.block, run.input, std::stoul(run.order.arguments(0)));
    constexpr size_t kPieceBytes = 300'000;
    for (; run.written < run.output.size(); run.written += kPieceBytes) {
      if (!link_.result_has_room(job)) return false;
      link_.write_result(job, std::string_view(run.output).substr(run.written, kPieceBytes));
    }
    link_.save(job, run.stats, says(run.block, "traced") ? "{}" : "");
    return true;
  }

  NodeLink link_;
  ToyLog& log_;
  Crash crash_;
  std::map<Hash, Run> runs_;
};

}  // namespace lazuli::store
