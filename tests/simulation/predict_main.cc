// Predicts a job's time on any number of nodes, using one core: each simulated node is charged the processor
// time that its work really takes. It shows the effect of a scheduling rule without a quiet machine. It
// leaves out contention for memory, and its nodes share one cache.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/file.h"
#include "simulation/cluster.h"

namespace lazuli::simulation {
namespace {

struct Options {
  std::string file;
  std::vector<std::string> arguments;
  size_t nodes = 32;
  size_t threads = 1;
  size_t nodes_per_machine = 32;
  int round_trip_us = 60;
  double rate_mb = 1000;
  int slice_us = 0;
  uint64_t seed = 1;
  double kill_at_seconds = 0;
  size_t kill_nodes = 0;
  std::string input_file;
  std::string trace_file;
};

// The root, if no number of other nodes is given.
void kill(Cluster& cluster, size_t count) {
  const size_t root = cluster.root().value_or(0);
  if (count == 0) cluster.network().crash(cluster.address(root));
  for (size_t i = 0; i < count; ++i) {
    cluster.network().crash(cluster.address((root + 1 + i * cluster.size() / (count + 1)) % cluster.size()));
  }
}

void print(const store::Stats& stats) {
  std::map<std::string, double> counters(stats.more().begin(), stats.more().end());
  counters["cpu_seconds"] = stats.cpu_seconds();
  const auto add = [&](const char* name, uint64_t count) { counters[name] = static_cast<double>(count); };
  add("nodes_used", stats.nodes_used());
  add("sparks_created", stats.sparks_created());
  add("sparks_stolen", stats.sparks_stolen());
  add("fetch_round_trips", stats.fetch_round_trips());
  add("graph_bytes_sent", stats.graph_bytes_sent());
  add("max_block_sends", stats.max_block_sends());
  add("repairs", stats.repairs());
  add("restarts", stats.restarts());
  for (const auto& [name, value] : counters) fmt::print("{} {:g}\n", name, value);
  for (const std::string& note : stats.notes()) fmt::print("note {}\n", note);
}

using Counts = std::map<net::Address, uint64_t>;

// The messages that processes got in a second.
void print_load(const Cluster& cluster, Counts& messages, double job_seconds) {
  std::vector<uint64_t> nodes(cluster.size());
  for (size_t node = 0; node < nodes.size(); ++node) nodes[node] = messages[cluster.address(node)];
  std::ranges::sort(nodes);
  uint64_t replica = 0;
  for (const net::Address& address : cluster.replicas()) replica = std::max(replica, messages[address]);
  for (const auto& [name, count] : {std::pair("median_node", nodes[nodes.size() / 2]),
                                    std::pair("max_node", nodes.back()), std::pair("max_replica", replica)})
    fmt::print("{}_message_rate {:.0f}\n", name, static_cast<double>(count) / job_seconds);
}

int run(const Options& options) {
  Program program = Program::compile(options.file, options.arguments);
  if (!options.input_file.empty()) program.input = read_file(options.input_file);
  ClusterOptions shape{.nodes = options.nodes, .nodes_per_machine = options.nodes_per_machine};
  shape.network.min_delay = options.round_trip_us * 400ns;
  shape.network.max_delay = options.round_trip_us * 600ns;
  shape.network.bytes_per_second = options.rate_mb * 1e6;
  shape.settings.memory_limit_bytes = size_t{8} << 30;
  shape.settings.evaluators = options.threads;
  shape.settings.snapshots.interval = 1h;  // A simulation writes them in its one thread.
  std::jthread ticker;
  if (options.slice_us > 0) {
    shape.slice = options.slice_us * 1us;
    shape.settings.nursery_bytes = 64 << 10;
    shape.settings.safe_points_per_run = 500;
  } else {
    // Simulated threads take turns, so the heap would give each the small nursery of a thread that is alone.
    if (options.threads > 1) shape.settings.nursery_bytes = size_t{8} << 20;
    ticker = std::jthread([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(200us)) {
        for (size_t evaluator = 0; evaluator < options.threads; ++evaluator)
          machine::Machine::interrupt(evaluator);
      }
    });
  }

  Counts messages;
  Cluster cluster(options.seed, shape, program);
  cluster.network().set_tap(
      [&](const net::Address& receiver, net::Message& /*message*/) { ++messages[receiver]; });
  cluster.submit();
  const Time start = cluster.network().now();
  if (options.kill_at_seconds > 0) {
    cluster.run_until_answered(start + Duration(static_cast<int64_t>(options.kill_at_seconds * 1e9)));
    kill(cluster, options.kill_nodes);
  }
  if (!cluster.run_until_answered(start + 1h)) throw Error("the job never ended");
  fmt::print(stderr, "{}{}", cluster.answer().output, cluster.answer().error);
  fmt::print("seconds {:.4f}\n", seconds(cluster.network().now() - start));
  print(cluster.status().stats());
  print_load(cluster, messages, seconds(cluster.network().now() - start));
  if (!options.trace_file.empty()) replace_file(options.trace_file, cluster.trace());
  return 0;
}

}  // namespace
}  // namespace lazuli::simulation

int main(int argc, char** argv) {
  lazuli::simulation::Options options;
  CLI::App app("Predicts a job's time on a cluster.");
  app.add_option("file", options.file, "The program")->required();
  app.add_option("arguments", options.arguments, "Its arguments, after --");
  app.add_option("--input", options.input_file, "A file with its standard input");
  app.add_option("--nodes", options.nodes, "Nodes")->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads, "Evaluators of each node")->check(CLI::PositiveNumber);
  app.add_option("--nodes-per-machine", options.nodes_per_machine, "Nodes on each machine")
      ->check(CLI::PositiveNumber);
  app.add_option("--round-trip", options.round_trip_us, "Microseconds");
  app.add_option("--link-rate", options.rate_mb, "MB/s")->check(CLI::PositiveNumber);
  app.add_option("--slice", options.slice_us, "Repeatable time: 500 safe points take this many microseconds");
  app.add_option("--seed", options.seed, "For the network's delays and the nodes' choices");
  app.add_option("--kill-at", options.kill_at_seconds, "Kill the root after this many seconds");
  app.add_option("--kill-nodes", options.kill_nodes, "Kill this many other nodes instead");
  app.add_option("--trace", options.trace_file, "Write the timeline here, for Perfetto");
  bool is_verbose = false;
  app.add_flag("--verbose", is_verbose, "Log every packet");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(is_verbose ? spdlog::level::trace : spdlog::level::warn);
  return lazuli::simulation::run(options);
}
