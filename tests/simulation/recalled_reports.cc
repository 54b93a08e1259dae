#include "simulation/recalled_reports.h"

#include <absl/strings/match.h>

#include "code/loader.h"
#include "graph/crossings.h"
#include "graph/tables.h"

namespace lazuli::simulation {

RecalledReports::RecalledReports(const code::Executable& executable) {
  for (const code::NamedBlock& block : executable.blocks) {
    for (const code::Symbol& symbol : block.symbols) {
      if (symbol.name.starts_with("Lazuli.Search.Pass.explore") && absl::StrContains(symbol.name, " later_"))
        codes_.insert(absl::HashOf(block.hash, symbol.offset));
    }
  }
}

bool RecalledReports::is_report(Value recipe) {
  if (recipe.is_evaluated() || recipe.kind() != Kind::Thunk) return false;
  const auto [known, is_new] = verdicts_.try_emplace(recipe.header().low());
  if (!is_new) return known->second;
  const std::optional<code::CodeLocation> location = code::Loader::instance().locate(recipe.header().low());
  return known->second = location && codes_.contains(absl::HashOf(location->block, location->offset));
}

void RecalledReports::follow_loans(uint64_t run, graph::GlobalHeap& heap) {
  graph::Tables& tables = heap.innards().tables;
  Lender& lender = lenders_[absl::HashOf(run, tables.options.self)];
  absl::flat_hash_set<graph::Address> still_lent;
  for (const graph::Id id : tables.placeholders.ids()) {
    const graph::Placeholder& record = *tables.placeholders.find(id);
    if (!record.address || graph::Routes::run_of(record.route())) continue;
    // A loan that was restored from a snapshot is an ordinary placeholder, but for its route.
    const std::optional<graph::Anchor> anchor = tables.routes.find_anchor(record.route(), 0);
    if (!anchor || !anchor->value || !anchor->path.empty() || !is_report(*anchor->value)) continue;
    // One event may both repair a loan and lend it again.
    graph::Id& last = lender.awaited.try_emplace(record.address, id).first->second;
    if (std::exchange(last, id) == id && record.failures == 0) still_lent.insert(record.address);
  }
  const bool has_repaired = std::exchange(lender.repairs, tables.counters.repairs) != tables.counters.repairs;
  absl::erase_if(lender.awaited, [&](const auto& each) {
    const graph::Address address = each.first;
    if (still_lent.contains(address)) return false;
    if (has_repaired) recalled_.insert(place_of(run, tables.links.peer(address.origin), address.slot));
    // A long report is answered with a reference, and can still be lost.
    const graph::Entry entry = tables.directory.find(address);
    return has_repaired || entry == graph::kNoEntry || follow(tables.directory.value(entry)).is_evaluated();
  });
}

}  // namespace lazuli::simulation
