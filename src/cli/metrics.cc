#include "cli/metrics.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <ctime>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "base/hash.h"

namespace lazuli::cli {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Metric, name, help, value)

namespace {

namespace fs = std::filesystem;

constexpr Duration kStaleAge = 10s;
constexpr int kReadTries = 3;

template <typename Number>
Metric metric(std::string name, std::string help, Number value) {
  return {std::move(name), std::move(help), static_cast<double>(value)};
}

Metrics common_metrics(const net::TransportCounters& transport) {
  return {
      metric("cpu_seconds_total", "Processor time of the process",
             static_cast<double>(std::clock()) / CLOCKS_PER_SEC),
      metric("connections", "Open connections", transport.open_connections),
      metric("refused_connections_total", "Connections refused", transport.refused_connections),
      metric("broken_links_total", "Links to peers that broke", transport.broken_links),
      metric("suspicions_total", "Those of them that broke by silence", transport.suspicions),
      metric("sent_bytes_total", "Bytes sent", transport.bytes_sent),
      metric("received_bytes_total", "Bytes received", transport.bytes_received),
  };
}

std::string with_hash(const std::string& line) { return line + '\n' + Hash::of(line).hex(); }

Metric node_up(bool is_up) {
  return metric("node_up", "1 if the node is in the cluster, and has reported in the last ten seconds",
                is_up);
}

// The file is written in place, as a line of JSON and its hash. So a read may meet a write, and try again.
std::optional<Metrics> read_if_fresh(const fs::path& file) {
  for (int tries = 0; tries < kReadTries; ++tries) {
    const std::string text = read_file(file);
    const std::string line = text.substr(0, text.find('\n'));
    if (!text.starts_with(with_hash(line))) continue;
    const auto report = nlohmann::json::parse(line);
    if (now().time_since_epoch() - Duration(report.at("time").get<int64_t>()) > kStaleAge) break;
    return report.at("metrics").get<Metrics>();
  }
  return std::nullopt;
}

}  // namespace

Metrics metrics_of(const store::ReplicaCounters& replica, const net::TransportCounters& transport) {
  Metrics metrics = common_metrics(transport);
  metrics.insert(
      metrics.end(),
      {
          metric("replica_serving", "1 once the replica answers clients", replica.serving),
          metric("replica_merged", "1 once it has merged from both peers", replica.merged),
          metric("replica_results_may_be_lost",
                 "1 from when two replicas lose their data at once, until `cluster accept-loss`",
                 replica.results_may_be_lost),
          metric("replica_disk_nearly_full", "1 while it refuses new data", replica.nearly_full),
          metric("replica_free_bytes", "Room on its disk", replica.free_bytes),
          metric("replica_peers_up", "Other replicas that it can reach", replica.peers_up),
          metric("nodes", "Nodes in the cluster", replica.nodes),
          metric("unfinished_jobs", "Jobs that are queued or running", replica.unfinished_jobs),
          metric("requests_total", "Requests answered", replica.requests),
          metric("submissions_total", "Submissions acknowledged", replica.submissions),
          metric("failed_submissions_total", "Submissions not acknowledged", replica.refusals),
          metric("outcomes_total", "Results and failures taken from roots", replica.outcomes),
          metric("root_assignments_total", "Roots assigned", replica.assignments),
          metric("compilations_total", "Runs of the compiler", replica.compilations),
          metric("merged_records_total", "Records copied from peers", replica.copied_records),
          metric("damage_total", "Times that damage was found on the disk", replica.damaged_records),
      });
  for (const auto& [user, bytes] : replica.bytes_by_user) {
    metrics.emplace_back(metric("stored_bytes", "What a user keeps in the store", bytes)).labels["user"] =
        user;
  }
  return metrics;
}

Metrics metrics_of(const node::NodeCounters& node, const net::TransportCounters& transport) {
  Metrics metrics = common_metrics(transport);
  metrics.push_back(metric("node_jobs", "Jobs that the node takes part in", node.jobs));
  metrics.push_back(metric("node_roots", "Those of them whose main it runs", node.roots));
  metrics.push_back(metric("node_used_bytes", "The heaps and stacks of its jobs", node.used_bytes));
  metrics.push_back(node_up(node.is_in_cluster));
  return metrics;
}

void save_node_metrics(const fs::path& file, const Metrics& metrics) {
  const std::string text =
      with_hash(nlohmann::json{{"time", now().time_since_epoch().count()}, {"metrics", metrics}}.dump());
  const Descriptor out(open(file.c_str(), O_WRONLY | O_CLOEXEC));
  if (!out.valid() || write(out.get(), text.data(), text.size()) < 0)
    spdlog::debug("cannot write {}: {}", file.string(), system_reason());
}

NodeMetricsFile::NodeMetricsFile() : file_(memfd_create("metrics", MFD_CLOEXEC)) {
  if (!file_.valid()) throw Error("cannot make a file for metrics: {}", system_reason());
}

fs::path NodeMetricsFile::path() const {
  return fs::canonical("/proc/self/fd") / std::to_string(file_.get());
}

Metrics NodeMetricsFile::load(const std::string& node) const {
  Metrics metrics{node_up(false)};
  try {
    metrics = read_if_fresh(path()).value_or(metrics);
  } catch (const std::exception& error) {
    spdlog::debug("{}", error.what());
  }
  for (Metric& one : metrics) one.labels["node"] = node;
  return metrics;
}

}  // namespace lazuli::cli
