// A stream is a constant whose type has a constructor that ends in a lazy field, as a list has. Core has no
// types, so one is found by following the constant's result back to any constructor. If there is none to be
// seen, it counts as a stream.
//
// A mention may be the last if the entry reaches it without passing through recursion, except by a path that
// leaves a loop. Any other mention is in code that is needed again afterwards, and keeps the value under GHC
// too.
#include "core/streams.h"

#include "core/origins.h"
#include "core/traverse.h"

namespace lazuli::core {
namespace {

constexpr size_t kMostLoopFunctions = 4;

// A constructor grows only through the thunks that it mentions.
bool may_grow(const Binding& global) {
  return !is_value(global.value) && !global.var->is_library && unpacked_literal(global.value) == nullptr;
}

bool ends_in_lazy_field(const Constructor* constructor) {
  return !constructor->fields.empty() && !constructor->fields.back().strict;
}

size_t count_mentions(const Expr* expr, const auto& matches) {
  size_t count = 0;
  for_each_node(expr,
                [&](const Expr* node) { count += node->kind == Kind::Var && matches(node->var) ? 1 : 0; });
  return count;
}

class LastMentions {
 public:
  // Among those that `start` leads to.
  LastMentions(const Expr* start, const std::vector<BindingGroup>& groups) {
    visit(start);
    for (size_t i = groups.size(); i-- > 0;) visit_group(groups[i].bindings, groups[i].is_recursive);
  }

  VarTable<bool> take() && { return std::move(may_be_last_); }

 private:
  bool has(const Var* var) { return may_be_last_[var]; }

  // Its scope has been visited.
  void visit_group(const std::vector<Binding>& group, bool is_recursive) {
    if (std::ranges::none_of(group, [&](const Binding& each) { return has(each.var); })) return;
    for (const Binding& binding : group) may_be_last_[binding.var] = true;
    for (const Binding& binding : group) {
      if (!is_recursive || binding.value->kind != Kind::Lam) {
        visit(binding.value);
      } else if (is_loop(binding, group)) {
        for (const Binding& member : group) goes_round_[member.var] = true;
        visit_exits(binding.value->body);
        for (const Binding& member : group) goes_round_[member.var] = false;
      }
    }
  }

  // Unlike a search, which has other calls waiting when one returns.
  static bool is_loop(const Binding& function, const std::vector<Binding>& group) {
    const auto is_member = [&](const Var* var) { return std::ranges::count(group, var, &Binding::var) > 0; };
    return function.var->usage.is_join ||
           (group.size() <= kMostLoopFunctions && count_mentions(function.value, is_member) == 1);
  }

  bool goes_round(const Expr* expr) {
    return count_mentions(expr, [&](const Var* var) { return goes_round_[var]; }) > 0;
  }

  void visit_exits(const Expr* expr) {
    if (!goes_round(expr)) return visit(expr);
    for (const auto& [var, value] : expr->bindings) {
      goes_round_[var] = goes_round(value);
      if (var->usage.is_join) visit_exits(value->kind == Kind::Lam ? value->body : value);
    }
    if (is_let(expr)) visit_exits(expr->body);
    if (expr->kind != Kind::Case || goes_round(expr->body)) return;
    for (const Alt& alt : expr->alts) visit_exits(alt.body);
  }

  void visit(const Expr* expr) {
    if (expr->kind == Kind::Var) may_be_last_[expr->var] = true;
    if (!is_let(expr)) return for_each_child(*expr, [&](const Expr* child) { visit(child); });
    visit(expr->body);
    visit_group(expr->bindings, expr->kind == Kind::LetRec);
  }

  VarTable<bool> may_be_last_;
  VarTable<bool> goes_round_;  // Using it may lead to another turn of the loop that is being visited.
};

}  // namespace

Streams::Streams(const Program& program, const std::vector<BindingGroup>& groups) : groups_(groups) {
  if (std::ranges::none_of(program.globals, may_grow)) return;
  const Expr entry{.var = program.entry};
  may_be_last_ = LastMentions(&entry, groups).take();
  Origins origins(program);
  for (const Binding& global : program.globals) {
    if (!may_grow(global)) continue;
    const DataType* type = origins.type_of(global.value);
    if (type != nullptr && std::ranges::none_of(type->constructors, ends_in_lazy_field)) continue;
    is_stream_[global.var] = true;
    streams_.push_back(global.var);
  }
}

bool Streams::may_be_read_last_by(const Expr* code) const {
  VarTable<bool> last = LastMentions(code, groups_).take();
  return std::ranges::any_of(streams_, [&](const Var* stream) { return last[stream]; });
}

}  // namespace lazuli::core
