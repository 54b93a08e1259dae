// Demand analysis: a backward analysis from the demand on an expression to those on its free variables.
//
//  - A thunk is analysed after its scope, under the demand that the scope puts on it.
//  - A function is analysed before its scope, into a signature that each call uses. A recursive one starts
//    from the signature of a function that always fails, and is analysed again until the signature stays the
//    same.
//  - Nothing after a barrier (Spark, or the Lazy of pseq) is strict. action_barriers.cc puts one after each
//    call that may hold one.
//  - A parameter that may be padding is only ever passed whole, so that no caller looks into it.

#include <deque>

#include "core/analyses.h"
#include "core/dependencies.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

// Each step copies a product's demand, so a huge record is only ever needed whole.
constexpr size_t kMostFields = 32;

const Demand kStored{Strictness::Lazy, Use::Whole};
const Demand kEvaluated{Strictness::Strict, Use::Whole};
const Demand kReturned{Strictness::Strict, Use::Returned};

struct Signature {
  std::vector<Demand> params;
  Demands free;

  bool operator==(const Signature&) const = default;
};

class DemandAnalyser {
 public:
  explicit DemandAnalyser(BranchDemands* branches) : branches_(branches) {}

  VarTable<Demand> run(const Program& program) && {
    for (const BindingGroup& group : dependency_groups(program.globals)) {
      functions(group.bindings, group.is_recursive, kReturned);
      for (const auto& [var, value] : group.bindings) {
        if (value->kind != Kind::Lam) analyse(value, kEvaluated);
      }
    }
    return std::move(demands_);
  }

 private:
  Demands analyse(const Expr* expr, const Demand& demand) {
    switch (expr->kind) {
      case Kind::Var:
      case Kind::App:
        return application(expr, demand);
      case Kind::Lam:
        return suspended(signature(expr, kReturned).free);
      case Kind::Let:
        return let(expr, demand);
      case Kind::LetRec:
        return let_rec(expr, demand);
      case Kind::Case:
        return case_of(expr, demand);
      default:
        return arguments(expr, demand);
    }
  }

  static Demands suspended(Demands demands) {
    demands.make_lazy();
    return demands;
  }

  void use(Demands& demands, const Expr* atom, const Demand& demand) {
    if (atom->kind != Kind::Var) return;
    demands.add(atom->var, demand);
    const Signature* function = signatures_[atom->var];
    if (function != nullptr && !atom->var->is_global) demands.both(suspended(function->free));
  }

  Demands arguments(const Expr* expr, const Demand& demand) {
    const bool raises = expr->kind == Kind::Prim && expr->primitive == Primitive::Raise;
    Demands demands = raises ? Demands::failure() : Demands{};
    const bool is_known =
        expr->kind == Kind::Con && (demand.product == nullptr || demand.product == expr->constructor);
    for (size_t i = 0; i < expr->args.size(); ++i)
      use(demands, expr->args[i], is_known ? demand.field(i) : kStored);
    return demands;
  }

  Demands application(const Expr* expr, const Demand& demand) {
    const Var* head = head_of(expr);
    const Signature* function = head != nullptr ? signatures_[head] : nullptr;
    if (function != nullptr && expr->args.size() < function->params.size()) function = nullptr;
    Demands demands;
    if (function != nullptr) {
      demands = function->free;
    } else if (expr->kind == Kind::Var) {
      use(demands, expr, demand);
    } else {
      demands = analyse(expr->body, kEvaluated);
    }
    for (size_t i = 0; i < expr->args.size(); ++i) {
      const bool is_known = function != nullptr && i < function->params.size();
      use(demands, expr->args[i], is_known ? function->params[i] : kStored);
    }
    return demands;
  }

  Signature signature(const Expr* lambda, const Demand& result) {
    Signature found{.free = analyse(lambda->body, result)};
    for (const Var* param : lambda->params) {
      const Demand demand = found.free.remove(param);
      const bool is_opaque = param->may_be_padding && demand.use != Use::Absent;
      found.params.push_back(demands_[param] = is_opaque ? kStored : demand);
    }
    return found;
  }

  // An inner loop starts from the signature that it had in the outer loop's last round, which is no greater.
  void functions(const std::vector<Binding>& bindings, bool is_recursive, const Demand& context) {
    for (const auto& [var, value] : bindings) {
      if (value->kind != Kind::Lam || signatures_[var] != nullptr) continue;
      signatures_[var] = &storage_.emplace_back(
          Signature{std::vector(value->params.size(), Demand{Strictness::Doomed}), Demands::failure()});
    }
    for (bool changed = true; changed;) {
      changed = false;
      for (const auto& [var, value] : bindings) {
        if (value->kind != Kind::Lam) continue;
        Signature found = signature(value, var->usage.is_join ? context : kReturned);
        Signature& old = *signatures_[var];
        if (is_recursive) {
          found.free.either(old.free);
          for (size_t i = 0; i < old.params.size(); ++i) {
            demands_[value->params[i]] = found.params[i] = either(found.params[i], old.params[i]);
          }
          changed |= found != old;
        }
        old = std::move(found);
      }
    }
  }

  Demands let(const Expr* expr, const Demand& demand) {
    const auto& [var, value] = expr->bindings[0];
    functions(expr->bindings, false, demand);
    Demands demands = analyse(expr->body, demand);
    const Demand wanted = demands.remove(var);
    if (value->kind == Kind::Lam) return demands;
    demands_[var] = wanted;
    if (wanted.use == Use::Absent) return demands;
    Demand when_evaluated = wanted;
    when_evaluated.strictness = Strictness::Strict;
    if (wanted.strictness == Strictness::Doomed) when_evaluated.use = Use::Whole;
    Demands own = analyse(value, when_evaluated);
    if (wanted.strictness != Strictness::Strict) own.make_lazy();
    demands.both(own);
    return demands;
  }

  Demands let_rec(const Expr* expr, const Demand& demand) {
    functions(expr->bindings, true, demand);
    Demands demands = analyse(expr->body, demand);
    for (const auto& [var, value] : expr->bindings) {
      if (value->kind != Kind::Lam) demands.both(suspended(analyse(value, kEvaluated)));
    }
    for (const auto& [var, value] : expr->bindings) {
      demands.remove(var);
      demands_[var] = kStored;
    }
    return demands;
  }

  Demands case_of(const Expr* expr, const Demand& demand) {
    Demands demands = Demands::failure();
    Demand wanted = kEvaluated;
    for (const Alt& alt : expr->alts) {
      Demands branch = analyse(alt.body, demand);
      if (branches_ != nullptr && branches_->contains(alt.body)) branches_->at(alt.body) = branch;
      Demand matched{Strictness::Strict, Use::Fields};
      for (const Var* var : alt.vars) matched.fields.push_back(branch.remove(var));
      const Demand of_binder = branch.remove(expr->var);
      if (alt.kind == Alt::Kind::Con && is_product(alt.constructor) && alt.vars.size() <= kMostFields)
        matched.product = alt.constructor;
      if (expr->alts.size() == 1 && (matched.product != nullptr || alt.kind == Alt::Kind::Default)) {
        wanted = both(matched, of_binder);
      }
      if (&alt == &expr->alts.front()) {
        demands = std::move(branch);
      } else {
        demands.either(branch);
      }
    }
    if (expr->alts.size() == 1) demands_[expr->var] = wanted;
    if (is_barrier(expr->body)) demands.make_lazy();
    if (wanted.strictness == Strictness::Doomed) {
      // A number for a message is passed unboxed, or every check would keep a box ready for it.
      const bool is_number = wanted.product != nullptr && is_box(wanted.product);
      wanted = is_number ? Demand{Strictness::Strict, Use::Whole, wanted.product, {kStored}} : kEvaluated;
    }
    if (expr->body->kind == Kind::Var) {
      use(demands, expr->body, wanted);
    } else {
      demands.both(analyse(expr->body, wanted));
    }
    return demands;
  }

  BranchDemands* branches_;
  VarTable<Demand> demands_;
  VarTable<Signature*> signatures_;
  std::deque<Signature> storage_;
};

}  // namespace

VarTable<Demand> analyse_demands(const Program& program, BranchDemands* branches) {
  return DemandAnalyser(branches).run(program);
}

}  // namespace lazuli::core
