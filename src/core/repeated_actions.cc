// Keeps the start of a costly list that an action walks, if the action may be run again.
//
//   let act = forM_ (filter p xs) f in replicateM_ n act
//
// Otherwise the list would fuse into the action's loop, and be made for each run. See kept_lists.h.
#include "core/kept_lists.h"
#include "core/passes.h"
#include "core/small_items.h"
#include "core/traverse.h"

namespace lazuli::core {
namespace {

const Var* walked_list(const Expr* call) {
  const Var* head = head_of(call);
  if (call->args.size() != 2 || head == nullptr || !head->name.starts_with("Data.Foldable.") ||
      head->name.find("_@[]@") == std::string::npos)
    return nullptr;
  if (is_one_of(head, {"forM_", "for_"})) return head_of(call->args[0]);
  return is_one_of(head, {"mapM_", "traverse_"}) ? head_of(call->args[1]) : nullptr;
}

class Keeper {
 public:
  explicit Keeper(Program& program) : program_(program), work_(program) {}

  void visit(Expr* expr, bool may_run_again) {
    if (expr->kind == Kind::App) note_call(expr, may_run_again);
    if (expr->body != nullptr) visit(expr->body, may_run_again && is_let(expr));
    for (const Alt& alt : expr->alts) visit(alt.body, may_run_again);
    for (auto& [var, value] : expr->bindings) {
      const bool is_shared = !var->usage.is_join && (var->usage.count > 1 || var->usage.is_repeated);
      if (is_walked_[var] && !is_shared && has_small_items(value, work_) && is_costly_list(value, work_)) {
        const auto [shared, reader] =
            keep_start(program_, value, kMostSmallItems, work_, Remade::WhatWouldFuse);
        value = program_.let_rec({shared.begin(), shared.end()}, reader);
        has_changed_ = true;
      } else {
        visit(value, is_shared || is_run_again_[var]);
      }
    }
  }

  [[nodiscard]] bool has_changed() const { return has_changed_; }

 private:
  void note_call(const Expr* call, bool may_run_again) {
    const Var* head = head_of(call);
    if (const Var* list = may_run_again ? walked_list(call) : nullptr) is_walked_[list] = true;
    if (head == nullptr) return;
    if (head->is_library && !is_one_of(head, {"replicateM", "replicateM_", "forever"}) &&
        !(may_run_again && is_one_of(head, {">>", ">>=", "*>", "when", "unless"})))
      return;
    for (const Expr* arg : call->args) {
      if (arg->kind == Kind::Var) is_run_again_[arg->var] = true;
    }
  }

  Program& program_;
  LongWork work_;
  VarTable<bool> is_run_again_;
  VarTable<bool> is_walked_;
  bool has_changed_ = false;
};

}  // namespace

bool keep_lists_of_repeated_actions(Program& program) {
  Keeper keeper(program);
  for (const auto& [var, value] : program.globals) {
    if (!var->is_library) keeper.visit(value, var->usage.count > 1 || var->usage.is_repeated);
  }
  return keeper.has_changed();
}

}  // namespace lazuli::core
