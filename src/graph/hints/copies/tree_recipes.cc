#include "graph/hints/copies/tree_recipes.h"

#include <algorithm>

#include "graph/names/tables.h"
#include "policy/copying.h"

namespace lazuli::graph {

TreeRecipes::TreeRecipes(Tables& tables, Costs& costs) : tables_(tables), costs_(costs) {
  tables_.heap.add_roots(this);
}

TreeRecipes::~TreeRecipes() { tables_.heap.remove_roots(this); }

void TreeRecipes::offer(Value recipe, Value value) {
  const std::scoped_lock lock(mutex_);
  if (policy::kTreeRecipes && trees_.size() < policy::kMostTrees)
    trees_.push_back({.value = value, .recipe = recipe, .code = tables_.code.of(recipe.header()).number});
}

void TreeRecipes::restore(const Sent& tree) {
  const auto& [address, value, recipe] = tree;
  const PeerId sender = address.origin == kSelf ? kNoPeer : address.origin;
  trees_.push_back({.value = value,
                    .recipe = recipe,
                    .code = tables_.code.of(recipe.header()).number,
                    .address = address,
                    .sender = sender,
                    .expires_at = kNever,
                    .is_judged = true});
  if (!address) return;
  addresses_.insert(address);
  Directory& directory = tables_.directory;
  const Entry entry = directory.bind(address, value);
  directory.set(entry, Flag::Shared);
  if (sender == kNoPeer) return;
  directory.set(entry, Flag::Repeated);
  directory.add_reader(entry, sender);
}

void TreeRecipes::restore_reader(Address address, PeerId reader) {
  const auto tree = std::ranges::find(trees_, address, &Tree::address);
  const Entry entry = tables_.directory.find(address);
  if (tree == trees_.end() || entry == kNoEntry) return;
  tables_.holds.add(reader, entry);
  tree->is_needed = tree->is_needed || !tree->is_traced_once;
  tree->has_news = has_news_ = true;
}

template <typename Test>
void TreeRecipes::drop_if(const Test& test) {
  std::erase_if(trees_, [&](Tree& tree) {
    const bool is_dropped = test(tree);
    if (is_dropped) addresses_.erase(tree.address);
    return is_dropped;
  });
}

void TreeRecipes::drop_expired() {
  const Time now = trees_.empty() ? Time{} : tables_.host.now();
  drop_if([&](Tree& tree) {
    if (tree.expires_at == Time{}) tree.expires_at = now + policy::kUnsentLife;
    return now > tree.expires_at;
  });
}

void TreeRecipes::name() {
  drop_expired();
  drop_if([&](Tree& tree) { return !try_name(tree); });
}

bool TreeRecipes::try_name(Tree& tree) {
  Directory& directory = tables_.directory;
  const Value value = follow(tree.value);
  // Its recipe would come to stand for all else that has the same failure.
  if (machine::is_failure(value)) return false;
  if (tree.expires_at != kNever) {
    const Costs::Verdict& verdict = costs_.verdict(tree.code);
    if (!verdict.grows_tree) return !tree.address;
    tree.is_judged = verdict.grows_cheap_tree;
    if (!tree.is_judged && verdict.is_tree_judged) return false;
  }
  if (!tree.address) {
    const Address address = directory.address(directory.name(value));
    if (!addresses_.insert(address).second) return false;
    tree.address = address;
  }
  // The address of a reader's thunk passes to its value.
  const Entry entry = directory.find(tree.address);
  if (entry == kNoEntry || directory.value(entry) != value || is_leaf(value)) return false;
  if (value.is_evaluated() && directory.find(value) == kNoEntry) directory.bind(tree.address, value);
  return true;
}

bool TreeRecipes::has_recipe(Value object) const {
  const Entry entry = is_empty() ? kNoEntry : tables_.directory.find(object);
  return entry != kNoEntry && has(tables_.directory.address(entry));
}

bool TreeRecipes::is_unjudged(Address address) const {
  return has(address) && !std::ranges::find(trees_, address, &Tree::address)->is_judged;
}

std::vector<TreeRecipes::Sent> TreeRecipes::sent() {
  std::vector<Sent> sent;
  for (const Tree& tree : trees_) {
    if (tree.expires_at == kNever) sent.push_back({tree.address, tree.value, tree.recipe});
  }
  return sent;
}

std::vector<Entry> TreeRecipes::entries() const {
  std::vector<Entry> entries;
  for (const Tree& tree : trees_) {
    if (tree.expires_at == kNever) entries.push_back(tables_.directory.find(tree.address));
  }
  return entries;
}

Value TreeRecipes::send(Entry entry, PeerId reader) {
  Tree& tree = *std::ranges::find(trees_, tables_.directory.address(entry), &Tree::address);
  if (std::exchange(tree.expires_at, kNever) == kNever && tree.sender == kNoPeer && !tree.is_traced_once)
    tree.is_needed = true;
  tree.has_news = has_news_ = true;
  tables_.holds.add(reader, entry);
  ++tables_.counters.thunks_copied;
  ++tables_.counters.trees_sent;
  return tree.recipe;
}

void TreeRecipes::receive(Value thunk, Address address, PeerId sender) {
  const Header header = thunk.header();
  if (header.kind() != Kind::Thunk || trees_.size() >= policy::kMostTrees ||
      !addresses_.insert(address).second)
    return;
  const Value recipe = tables_.heap.allocate(header);
  std::copy_n(thunk.object() + 1, header.words() - 1, recipe.object() + 1);
  trees_.push_back({thunk, recipe, tables_.code.of(header).number, address, sender, kNever, true});
}

void TreeRecipes::on_item(ByteReader& in, PeerId from) {
  const auto tree = std::ranges::find(trees_, tables_.links.read_address(in, from), &Tree::address);
  const bool is_needed = in.byte() != 0;
  if (tree == trees_.end() || tree->sender != from) return;
  if (std::exchange(tree->is_needed, is_needed) != is_needed) tree->has_news = has_news_ = true;
}

void TreeRecipes::step() {
  if (!std::exchange(has_news_, false)) return;
  for (Tree& tree : trees_) {
    const Entry entry = std::exchange(tree.has_news, false) ? tables_.directory.find(tree.address) : kNoEntry;
    if (entry == kNoEntry) continue;
    tables_.directory.for_each_holder(entry, [&](PeerId peer) {
      if (peer == kSelf || tables_.links.is_suspected(peer)) return;
      ByteWriter& out = tables_.links.add(peer, Item::Tree);
      tables_.links.write_address(out, tree.address, peer);
      out.byte(tree.is_needed ? 1 : 0);
    });
  }
}

void TreeRecipes::on_peer_lost(PeerId peer) {
  for (Tree& tree : trees_) {
    if (tree.sender == peer && std::exchange(tree.is_needed, false)) tree.has_news = has_news_ = true;
  }
}

void TreeRecipes::shed() {
  for (Tree& tree : trees_) tree.is_needed = tree.is_needed && tree.sender == kNoPeer;
}

void TreeRecipes::trace(heap::Collector& collector) {
  drop_expired();
  is_first_pass_ = collector.is_major();
  for (Tree& tree : trees_) {
    tree.is_traced = false;
    if (tree.is_needed && tree.sender != kNoPeer) collector.trace(tree.value);
  }
}

// The first call comes before anything is traced for other nodes.
bool TreeRecipes::trace_dependents(heap::Collector& collector) {
  for (Tree& tree : std::exchange(is_first_pass_, false) ? std::span(trees_) : std::span<Tree>()) {
    if (tree.sender != kNoPeer || tree.expires_at != kNever) continue;
    tree.is_traced_once = true;
    const bool is_needed = collector.survives(tree.value);
    if (std::exchange(tree.is_needed, is_needed) != is_needed) tree.has_news = has_news_ = true;
  }
  bool has_traced = false;
  for (Tree& tree : trees_) {
    if (tree.is_traced || !collector.survives(tree.value)) continue;
    tree.is_traced = has_traced = true;
    const size_t before = collector.is_major() ? collector.kept_bytes() : 0;
    collector.trace(tree.recipe);
    if (collector.is_major() && tree.pinned.is_runaway(collector.kept_bytes() - before))
      tree.expires_at = Time{1ns};
  }
  return has_traced;
}

void TreeRecipes::sweep(heap::Collector& /*collector*/) {
  drop_if([](const Tree& tree) { return !tree.is_traced; });
}

}  // namespace lazuli::graph
