// Measures packing, on hand-made structures that one heap reads from another. It counts waits and
// bytes, times the processor, and works out what the reader would wait on two links.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <functional>
#include <random>
#include <string_view>
#include <vector>

#include "shapes.h"

namespace lazuli::graph {
namespace {

constexpr int kDepth = 17;
constexpr int kLargeDepth = 22;
constexpr size_t kItems = size_t{1} << kDepth;
constexpr size_t kProbes = 100;
constexpr size_t kZipfProbes = 20'000;

Value array(Node& node) {
  const Value array = node.machine.heap().allocate(Header::make(Kind::Array, kItems / 8));
  for (Value& element : array.pointers()) element = node.list(8);
  return array;
}

// Keys are spread over the structure, and with `is_skewed` the k-th has about 1/k of the visits.
void probe(size_t count, bool is_skewed, const std::function<void(uint64_t)>& visit) {
  std::mt19937_64 random(2);
  for (size_t i = 0; i < count; ++i) {
    const double share = std::uniform_real_distribution<>(0, 1)(random);
    visit((is_skewed ? static_cast<uint64_t>(std::pow(kItems, share)) : random()) * 0x9e3779b97f4a7c15 >> 32);
  }
}

void probe_tree(Node& node, Value root, size_t count, bool is_skewed) {
  const heap::Handle top = node.keep(root);
  probe(count, is_skewed, [&](uint64_t key) {
    Value value = node.force(top.get());
    for (int level = 0; value.header().pointer_count() > 0; ++level)
      value = node.force(value.pointer(key >> level & 1));
  });
}

void probe_array(Node& node, Value root, size_t count, bool is_skewed) {
  const heap::Handle top = node.keep(root);
  probe(count, is_skewed,
        [&](uint64_t key) { read_list(node, node.force(top.get()).pointer(key % (kItems / 8))); });
}

struct Case {
  std::string_view name;
  std::function<Value(Node&)> make;
  std::function<void(Node&, Value)> read;
};

void measure(const Case& shape) {
  RegionHeaps heaps(2);
  const heap::Handle value = heaps[0].keep(shape.make(heaps[0]));
  heaps[0].machine.heap().collect(true);
  const std::clock_t start = std::clock();
  const Heaps::Shared shared = heaps.share(0, 1, value.get());
  shape.read(heaps[1], shared.value.get());
  const double processor_ms = 1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  const auto waits = static_cast<double>(heaps[1].graph.counters().fetch_round_trips);
  const auto bytes =
      static_cast<double>(heaps[0].graph.counters().bytes_sent + heaps[1].graph.counters().bytes_sent);
  fmt::print("| {} | {:.0f} | {:.0f} | {:.1f} | {:.0f} | {:.0f} |\n", shape.name, waits, bytes / 1e3,
             processor_ms, processor_ms + 0.3 * waits + bytes / 1.25e6,
             processor_ms + 2 * waits + bytes / 8e4);
}

std::vector<Case> cases() {
  const auto list = [](Node& node) { return node.list(kItems); };
  const auto tree = [](Node& node) { return full_tree(node, kDepth); };
  const auto walk = [](Node& node, Value value) { wander(node, value, 4 * kItems); };
  return {
      {"list, scan", list, [](Node& node, Value value) { read_list(node, value); }},
      {"list, first 1,000", list, [](Node& node, Value value) { read_list(node, value, 1000); }},
      {"tree, scan", tree, scan_tree},
      {"tree, 100 probes", tree, [](Node& node, Value value) { probe_tree(node, value, kProbes, false); }},
      {"large tree, 100 probes", [](Node& node) { return full_tree(node, kLargeDepth); },
       [](Node& node, Value value) { probe_tree(node, value, kProbes, false); }},
      {"tree, Zipf", tree, [](Node& node, Value value) { probe_tree(node, value, kZipfProbes, true); }},
      {"array, 100 probes", array, [](Node& node, Value value) { probe_array(node, value, kProbes, false); }},
      {"array, Zipf", array, [](Node& node, Value value) { probe_array(node, value, kZipfProbes, true); }},
      {"DAG, walk", [](Node& node) { return graph_of(node, kItems, 31); }, walk},
      {"random graph, walk", [](Node& node) { return graph_of(node, kItems, kItems); }, walk},
  };
}

}  // namespace
}  // namespace lazuli::graph

int main() {
  fmt::print("| Read | Waits | kB | Processor, ms | Fast link, ms | Slow link, ms |\n");
  fmt::print("| --- | --- | --- | --- | --- | --- |\n");
  for (const lazuli::graph::Case& shape : lazuli::graph::cases()) lazuli::graph::measure(shape);
}
