// The metrics of replicas and nodes. A node is a process of its own, so it leaves its metrics in a file in
// memory, and the process that runs the machine's nodes serves them all at one address.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "node/run_node.h"
#include "replica/run_replica.h"

namespace lazuli::cli {

// By Prometheus's convention, a name that ends in "_total" is a counter.
struct Metric {
  std::string name;
  std::string help;
  double value = 0;
  std::map<std::string, std::string> labels;
};
using Metrics = std::vector<Metric>;

Metrics metrics_of(const store::ReplicaCounters& replica, const net::TransportCounters& transport);
Metrics metrics_of(const node::NodeCounters& node, const net::TransportCounters& transport);

// The supervisor's side of that file. It needs no room on any disk.
class NodeMetricsFile {
 public:
  NodeMetricsFile();  // Throws Error.

  // For a child, while this process lives.
  [[nodiscard]] std::filesystem::path path() const;
  // A node that has not written it lately has only the metric that says so. Thread-safe.
  [[nodiscard]] Metrics load(const std::string& node) const;

 private:
  Descriptor file_;
};

// A failure is only logged.
void save_node_metrics(const std::filesystem::path& file, const Metrics& metrics);

}  // namespace lazuli::cli
