#include "sched/remote/shares.h"

#include <utility>

namespace lazuli::sched {

void Shares::set_nodes(const std::vector<net::Peer>& nodes, const net::Peer& self, size_t own_width) {
  self_ = self;
  const std::map<net::Peer, size_t> before = std::exchange(widths_, {});
  for (const net::Peer& node : nodes) widths_[node] = before.contains(node) ? before.at(node) : own_width;
}

void Shares::set_width(const net::Peer& node, size_t width) {
  if (const auto found = widths_.find(node); found != widths_.end()) found->second = width;
}

size_t Shares::width() const {
  size_t sum = 0;
  for (const auto& [node, width] : widths_) sum += width;
  return sum;
}

std::vector<Shares::Node> Shares::cut(size_t length) {
  ++rounds_;
  std::vector<Node> nodes;
  size_t so_far = 0;
  for (const size_t all = width(); const auto& [node, width] : widths_)
    nodes.resize(length * (so_far += width) / all, node == self_ ? Node{} : node);
  return nodes;
}

}  // namespace lazuli::sched
