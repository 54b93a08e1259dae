// A top-level constant lives as long as the job, where GHC would collect it. So a constant that no loop
// mentions becomes a local of the entry, and so does whatever uses it. A stream that `main` walks once then
// takes flat memory.
//
//   xs = e; entry = \_ -> b   =>   entry = \_ -> let xs = e in b
//
// A constant that a loop mentions costs less to reach where it is, and so does one that is NOINLINE. It
// stays, unless streams.h says that it could leak. Then it moves, and the loops become closures that hold it.
#include "core/dependencies.h"
#include "core/passes.h"
#include "core/streams.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

bool is_function(const Binding& binding) { return binding.value->kind == Kind::Lam; }

class Localiser {
 public:
  explicit Localiser(Program& program)
      : program_(program), groups_(dependency_groups(program.globals)), streams_(program, groups_) {}

  void run() {
    for (size_t i = groups_.size(); i-- > 0;) note_uses(groups_[i]);
    Expr* entry = nullptr;
    std::vector<const BindingGroup*> moved;
    program_.globals.clear();
    for (const BindingGroup& group : groups_) {
      if (group.bindings[0].var == program_.entry) entry = group.bindings[0].value;
      if (should_move(group)) {
        moved.push_back(&group);
        for (const Binding& binding : group.bindings) is_moved_[binding.var] = true;
      } else {
        program_.globals.insert(program_.globals.end(), group.bindings.begin(), group.bindings.end());
      }
    }
    for (size_t i = moved.size(); i-- > 0;) {
      for (const Binding& binding : moved[i]->bindings) binding.var->is_global = false;
      entry->body = program_.let_rec(moved[i]->bindings, entry->body);
    }
  }

 private:
  bool may_move(const BindingGroup& group) {
    return std::ranges::none_of(group.bindings, [&](const Binding& binding) {
      return is_pinned_[binding.var] ||
             (is_function(binding) ? group.is_recursive : binding.var->inlining == Inlining::Never);
    });
  }

  // Users come first, so by now only the group itself can pin it.
  void note_uses(const BindingGroup& group) {
    const auto pin = [&](bool everything) {
      for (const auto& [var, value] : group.bindings)
        pin_uses(value->kind == Kind::Lam ? value->body : value, everything);
    };
    pin(false);
    if (!may_move(group)) pin(true);
  }

  void pin_uses(const Expr* expr, bool repeats) {
    if (expr->kind == Kind::Var && repeats) {
      is_pinned_[expr->var] = true;
    }
    for (const auto& [var, value] : expr->bindings) {
      const bool runs_once = expr->kind == Kind::Let && var->usage.is_join && value->kind == Kind::Lam;
      pin_uses(runs_once ? value->body : value, repeats);
    }
    if (expr->body != nullptr) pin_uses(expr->body, repeats || expr->kind == Kind::Lam);
    for (const Expr* arg : expr->args) pin_uses(arg, repeats);
    for (const Alt& alt : expr->alts) pin_uses(alt.body, repeats);
  }

  bool should_move(const BindingGroup& group) {
    if (group.bindings[0].var == program_.entry) return false;
    const bool is_free = may_move(group);
    return std::ranges::any_of(group.bindings, [&](const Binding& binding) {
      const bool may_grow = !is_value(binding.value) && unpacked_literal(binding.value) == nullptr;
      return streams_.could_leak(binding.var) || (is_free && may_grow) ||
             std::ranges::any_of(globals_used(binding.value),
                                 [&](const Var* used) { return is_moved_[used]; });
    });
  }

  Program& program_;
  std::vector<BindingGroup> groups_;
  Streams streams_;
  VarTable<bool> is_pinned_;  // A loop, or a global that stays, mentions it.
  VarTable<bool> is_moved_;
};

}  // namespace

void localise_constants(Program& program) { Localiser(program).run(); }

}  // namespace lazuli::core
