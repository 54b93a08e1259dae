#include "core/fused_readers.h"

#include <absl/container/flat_hash_map.h>

#include <initializer_list>
#include <string_view>

#include "core/traverse.h"

namespace lazuli::core {
namespace {

using Definitions = absl::flat_hash_map<const Var*, const Expr*>;
using Arguments = std::vector<const Expr*>;

constexpr int kMostSteps = 200;

Reading by_library(std::string_view name, const Arguments& arguments) {
  const auto argument = [&](size_t i) { return i < arguments.size() ? head_of(arguments[i]) : nullptr; };
  const auto is = [&](std::string_view prefix, std::initializer_list<std::string_view> names) {
    return name.starts_with(prefix) &&
           std::ranges::count(names, name.substr(0, name.find('@')).substr(prefix.size())) > 0;
  };
  if (is("Lazuli.List.", {"map", "filter", "takeWhile"}) || is("Data.Foldable.", {"concatMap"}))
    return {argument(1), true};
  if (is("Data.Foldable.", {"forM_", "for_"}) ||
      is("Data.Foldable.Foldable.[].", {"length", "sum", "product"}))
    return {argument(0)};
  if (is("Data.Foldable.", {"any", "all", "mapM_", "traverse_"})) return {argument(1)};
  if (is("Lazuli.Base.", {"foldr"}) || is("Data.Foldable.Foldable.[].", {"foldr", "foldl", "foldl'"}))
    return {argument(2)};
  return {};
}

Reading by_call(const Expr* function, Arguments arguments, const Definitions& locals, int& steps_left) {
  if (--steps_left < 0) return {};
  if (function->kind == Kind::Let || function->kind == Kind::App) {
    arguments.insert(arguments.begin(), function->args.begin(), function->args.end());
    return by_call(function->body, std::move(arguments), locals, steps_left);
  }
  if (function->kind != Kind::Var) return {};
  const Var* var = function->var;
  if (const auto local = locals.find(var); local != locals.end())
    return by_call(local->second, std::move(arguments), locals, steps_left);
  if (is_library_name(var, "Lazuli.Base.$") && arguments.size() == 2)
    return by_call(arguments[0], {arguments[1]}, locals, steps_left);
  if (is_library_name(var, "Lazuli.Base..") && arguments.size() == 3) {
    // A list that the first stage gives must fuse with the second, or else differ in each turn.
    const Reading first = by_call(arguments[1], {arguments[2]}, locals, steps_left);
    if (first.list == nullptr || !first.gives_list) return first;
    const Reading second = by_call(arguments[0], {arguments[2]}, locals, steps_left);
    return second.list != nullptr && second.stage == nullptr
               ? second
               : Reading{.list = first.list, .stage = head_of(arguments[1])};
  }
  return var->is_global && var->is_library ? by_library(var->name, arguments) : Reading{};
}

}  // namespace

std::vector<Reading> fused_readings(const Expr* expr) {
  Definitions locals;
  for_each_node(expr, [&](const Expr* node) {
    if (node->kind == Kind::Let) locals[node->bindings[0].var] = node->bindings[0].value;
  });
  std::vector<Reading> readings;
  for_each_node(expr, [&](const Expr* node) {
    if (node->kind != Kind::App) return;
    int steps_left = kMostSteps;
    const Reading reading = by_call(node, {}, locals, steps_left);
    if (reading.list != nullptr) readings.push_back(reading);
  });
  return readings;
}

bool is_walked_by_ghc(const Var* reader, size_t position) {
  const auto is = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, std::string_view(reader->name).substr(0, reader->name.find('@'))) > 0;
  };
  if (is({"Lazuli.List.zip", "Lazuli.List.zip3"})) return position >= 1;
  if (is({"Lazuli.List.zipWith", "Lazuli.List.zipWith3"})) return position >= 2;
  return is({"Data.Foldable.maximumBy", "Data.Foldable.minimumBy", "Data.List.elemIndex",
             "Data.List.elemIndices", "Data.List.findIndex", "Data.List.findIndices", "Lazuli.List.dropWhile",
             "Lazuli.List.dropWhileFusing", "Data.List.\\\\", "Data.List.nub", "Data.List.nubBy",
             "Data.Foldable.Foldable.[].foldl1", "Data.Foldable.foldlM", "Control.Monad.foldM",
             "Control.Monad.foldM_"});
}

bool sifts_small_items(const Expr* list, LongWork& work) {
  const auto sifts = [](const Var* var) { return is_library_name(var, "Lazuli.List.filter"); };
  const auto reads = [&](const Var* var) {
    return var != nullptr && (sifts(var) || var->role == Role::Foldr);
  };
  const auto result_of = [](const Expr* expr) {
    while (is_let(expr)) expr = expr->body;
    return expr;
  };
  Definitions locals;
  std::vector<const Expr*> spines{result_of(list)};  // The calls that make the list and its sources.
  const Var* cons = nullptr;
  bool skips = false;
  bool is_small = true;
  for_each_node(list, [&](const Expr* node) {
    for (const auto& [var, value] : node->bindings) locals[var] = value;
  });
  const auto value_of = [&](const Expr* atom) {
    const auto found = locals.find(head_of(atom));
    return found != locals.end() ? result_of(found->second) : atom;
  };
  if (head_of(spines[0]) != nullptr && head_of(spines[0])->role == Role::Build && !spines[0]->args.empty()) {
    if (const Expr* maker = value_of(spines[0]->args[0]); maker->kind == Kind::Lam) cons = maker->params[0];
  }
  for_each_node(list, [&](const Expr* node) {
    if (node->kind == Kind::App && reads(head_of(node))) spines.push_back(value_of(node->args.back()));
    if (node->kind != Kind::Lam || node->params.size() != 2) return;
    for_each_node(node->body, [&](const Expr* inner) {
      for (const Alt& alt : inner->alts) skips |= is_var(alt.body, node->params[1]);
    });
  });
  for_each_node(list, [&](const Expr* node) {
    const Var* head = node->kind == Kind::App ? head_of(node) : nullptr;
    skips |= sifts(head);
    if (node->kind != Kind::App || (head != nullptr && (head == cons || head->role == Role::Foldr))) return;
    const bool is_spine = head != nullptr && std::ranges::count(spines, node) > 0 &&
                          (sifts(head) || (node == spines[0] && cons != nullptr) ||
                           (head->is_library && head->name.starts_with("Lazuli.Enum.")));
    is_small = is_small && (is_spine || (head != nullptr && head->is_global && !work.may_loop(node)));
  });
  return skips && is_small;
}

}  // namespace lazuli::core
