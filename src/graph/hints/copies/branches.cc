#include "graph/hints/copies/branches.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "graph/names/tables.h"
#include "graph/repair/paths.h"
#include "policy/copying.h"

namespace lazuli::graph {
namespace {

bool is_cell(Value value) {
  return value.is_evaluated() && value.header().unmarked() == Header::make(Kind::Constructor, 1, 2);
}

}  // namespace

bool Branches::are_possible() const { return has_placeholders_ || !trees_.is_empty(); }

void Branches::start_packet() {
  is_searched_.reset();
  if (visits_.empty()) return;
  visits_.clear();
  numbers_.clear();
}

// A failure has no path, since it may stand for different values.
void Branches::search() {
  const auto see = [&](Value object, size_t parent, size_t field) {
    if (is_leaf(object) || machine::is_failure(object) || visits_.size() == policy::kTopObjects ||
        !numbers_.try_emplace(object.bits, visits_.size()).second)
      return false;
    visits_.push_back({object, static_cast<uint32_t>(parent), static_cast<uint32_t>(field)});
    return true;
  };
  for (const Entry tree : trees_.entries()) see(tables_.directory.value(tree), visits_.size(), tree);
  for (size_t next = 0; next < visits_.size() && visits_.size() < policy::kTopObjects; ++next) {
    const Value object = visits_[next].object;
    if (!object.is_evaluated() || !object.header().has_marks()) continue;
    for (size_t field = 0; field < std::min(object.header().pointer_count(), policy::kTopObjects); ++field) {
      // The children in a list are all of one level.
      bool is_new = see(follow(object.pointer(field)), next, field);
      for (size_t cells = 0; is_new && cells < policy::kMostChildren && is_cell(visits_.back().object);
           ++cells)
        is_new = see(follow(visits_.back().object.pointer(1)), visits_.size() - 1, 1);
    }
  }
}

std::optional<Branches::Name> Branches::find(Value variable, CodeTable::Code& code) {
  if (const Placeholder* record = tables_.placeholders.of(variable)) {
    if (record->role != Placeholder::Role::Branch || record->hold.peer == kNoPeer) return std::nullopt;
    std::optional<Anchor> anchor = tables_.routes.anchor(record->route(), 0);
    const Entry tree = anchor ? tables_.directory.find(anchor->address) : kNoEntry;
    return tree == kNoEntry ? std::nullopt : std::optional(Name{tree, std::move(anchor->path)});
  }
  if (trees_.is_empty()) return std::nullopt;
  // Loans that take no branches are searched for ever more rarely.
  if (!is_searched_) {
    is_searched_ =
        policy::kBranches.applies(code.takes_branches || std::has_single_bit(++code.loans_without_branches));
    if (*is_searched_) search();
  }
  const auto found = numbers_.find(variable.bits);
  if (found == numbers_.end() || visits_[found->second].parent == found->second) return std::nullopt;
  code.takes_branches = true;
  Path path;
  uint32_t number = found->second;
  for (; visits_[number].parent != number; number = visits_[number].parent)
    path.push_back({visits_[number].field, 1});
  return Name{visits_[number].field, std::move(path)};
}

Value Branches::stand_in(const Name& name) {
  const Address address = tables_.directory.address(name.tree);
  Value route = tables_.routes.through_peer(kSelf, address, {});
  for (const Run& run : name.path | std::views::reverse) route = tables_.routes.extend(route, run);
  Placeholder& record = tables_.placeholders.make({.role = Placeholder::Role::Branch}, route);
  tables_.holds.add(kSelf, name.tree);
  tables_.placeholders.set_hold(record, kSelf, address);
  return record.remote;
}

void Branches::take(const Name& name, Value stand_in) {
  Value value = tables_.directory.value(name.tree);
  const auto descend = [&](Run run) {
    for (; run.count > 0; --run.count) {
      const std::optional<Value> field = take_step(value, run.field, tables_.code);
      if (!field) return false;
      value = follow(*field);
    }
    return true;
  };
  Placeholder* record = tables_.placeholders.of(stand_in);
  if (record != nullptr && std::ranges::all_of(name.path | std::views::reverse, descend) && value != stand_in)
    return tables_.placeholders.resolve(*record, value);
  has_placeholders_ = true;
}

}  // namespace lazuli::graph
