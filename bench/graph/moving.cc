// Measures the processor time that moving one object costs its sender and its receiver, for large structures
// that are read whole. Each figure is the best of several runs.
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <string_view>

#include "shapes.h"

namespace lazuli::graph {
namespace {

constexpr int kDepth = 20;
constexpr size_t kObjects = size_t{1} << kDepth;
constexpr int kRuns = 5;

void measure(std::string_view name, const std::function<Value(Node&)>& make,
             const std::function<void(Node&, Value)>& read) {
  Duration sending = Duration::max();
  Duration receiving = Duration::max();
  uint64_t bytes = 0;
  for (int run = 0; run < kRuns; ++run) {
    RegionHeaps heaps(2);
    const heap::Handle value = heaps[0].keep(make(heaps[0]));
    heaps[0].machine.heap().collect(true);
    const Heaps::Shared shared = heaps.share(0, 1, value.get());
    read(heaps[1], shared.value.get());
    sending = std::min(sending, heaps[0].busy);
    receiving = std::min(receiving, heaps[1].busy);
    bytes = heaps[0].graph.counters().bytes_sent;
  }
  const auto each = [](double total) { return total / kObjects; };
  fmt::print("| {} | {:.1f} | {:.1f} | {:.1f} |\n", name, each(static_cast<double>(bytes)),
             each(1e9 * seconds(sending)), each(1e9 * seconds(receiving)));
}

}  // namespace
}  // namespace lazuli::graph

int main() {
  using namespace lazuli;         // NOLINT(google-build-using-namespace)
  using namespace lazuli::graph;  // NOLINT(google-build-using-namespace)
  const auto walk = [](Node& node, Value value) { wander(node, value, 4 * kObjects); };
  fmt::print("| An object of | Bytes | Sender, ns | Receiver, ns |\n| --- | --- | --- | --- |\n");
  measure(
      "a list", [](Node& node) { return node.list(kObjects); },
      [](Node& node, Value value) { read_list(node, value); });
  measure("a tree", [](Node& node) { return ragged_tree(node, kObjects); }, scan_tree);
  measure("a DAG", [](Node& node) { return graph_of(node, kObjects, 31); }, walk);
  measure("a random graph", [](Node& node) { return graph_of(node, kObjects, kObjects); }, walk);
}
