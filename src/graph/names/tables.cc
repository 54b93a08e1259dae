#include "graph/names/tables.h"

#include <algorithm>
#include <vector>

namespace lazuli::graph {

void Tables::on_peer_lost(PeerId peer) {
  links.suspect(peer);
  holds.release_all(peer);
  copies.on_peer_lost(peer);
}

void Tables::shed() {
  directory.drop_cache();
  routes.yield_large();
  directory.spend_thunks();
}

void Tables::save(Exports& exports) {
  std::vector<Entry> held;
  for (const auto& [reader, entry] : directory.holds()) {
    exports.add_reader(reader);
    held.push_back(entry);
  }
  for (const uint64_t known : holds.known_in_flight()) held.push_back(directory.find(follow({known})));
  std::erase(held, kNoEntry);
  std::ranges::sort(held);
  held.erase(std::ranges::unique(held).begin(), held.end());
  for (const Entry entry : held)
    exports.add_export(ExportName::of(directory.address(entry)), directory.value(entry));
}

}  // namespace lazuli::graph
