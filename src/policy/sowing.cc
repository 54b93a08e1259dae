#include "policy/sowing.h"

#include <algorithm>
#include <cmath>

namespace lazuli::policy {
namespace {

// Each plot costs a loan in every walk, so a walk of the least one should still take far longer. With fewer
// plots a busy part of the tree reaches fewer nodes. journal/sowing.md has the measurements.
constexpr double kPlotsPerNode = 32;
constexpr double kLeastPlotsPerNode = 16;
constexpr double kLeastPlotBytes = 256 << 10;
constexpr double kBestPlotBytes = 8 << 20;
constexpr double kMostPlotBytes = 32 << 20;

// So that each plot of a binary tree is one subtree.
float round_plots(double plots) { return static_cast<float>(std::exp2(std::round(std::log2(plots)))); }

}  // namespace

std::optional<float> plot_weight(double tree_bytes, size_t nodes) {
  const double each = std::min(tree_bytes / kLeastPlotBytes / static_cast<double>(nodes), kPlotsPerNode);
  if (!kSowing.applies(each >= kLeastPlotsPerNode)) return std::nullopt;
  return 1 / round_plots(std::max(each, kLeastPlotsPerNode) * static_cast<double>(nodes));
}

std::optional<float> finer_plot_weight(float weight, double bytes) {
  return bytes > kMostPlotBytes ? std::optional(weight / round_plots(bytes / kBestPlotBytes)) : std::nullopt;
}

}  // namespace lazuli::policy
