// Computes once a branch that has become constant by being given what follows it.
//
//   f = \x -> let j = \y -> b in case x of A -> j 1; B -> j 2
//     =>   f = \x -> case x of A -> c1; B -> c2      with new globals  c1 = let j = \y -> b in j 1  ...
//
// if j uses nothing of f's, and may loop. Floating cannot see this, since only strictness makes such a join
// point. The branch must give f's own result, which no effect of the library can depend on. That must be a
// number or the like, so that no list is kept.

#include <optional>

#include "core/long_work.h"
#include "core/origins.h"
#include "core/passes.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostCopiedSize = 4000;  // For one function.

// Such as Bool, Int and Integer.
bool is_scalar(const DataType* type) {
  return type != nullptr && std::ranges::all_of(type->constructors, [](const Constructor* constructor) {
           const std::vector<Field>& fields = constructor->fields;
           return fields.empty() ||
                  (fields.size() == 1 && (fields[0].strict || fields[0].rep != Rep::Pointer));
         });
}

class BranchFloater {
 public:
  explicit BranchFloater(Program& program) : program_(program), work_(program) {}

  bool run() {
    for (const auto& [var, value] : std::vector(program_.globals)) {
      if (var->is_library || var == program_.entry || value->kind != Kind::Lam) continue;
      function_ = {var, value};
      room_ = kMostCopiedSize;
      if (code_size(value, kMostCopiedSize) <= kMostCopiedSize) visit_tail(value->body);
    }
    program_.globals.insert(program_.globals.end(), constants_.begin(), constants_.end());
    return !constants_.empty();
  }

 private:
  void visit_tail(Expr* expr) {
    if (is_let(expr)) return visit_let(expr);
    for (Alt& alt : expr->alts) {
      if (expr->alts.size() == 1 || !float_branch(alt.body)) visit_tail(alt.body);
    }
  }

  // A loop counts as closed only after it, so that none of its own rounds starts a copy of it.
  void visit_let(Expr* let) {
    for (const auto& [var, value] : let->bindings) {
      if (var->usage.is_join && value->kind == Kind::Lam) visit_tail(value->body);
    }
    const auto is_known = [&](const Var* var) {
      return closed_[var] != nullptr || std::ranges::count(let->bindings, var, &Binding::var) > 0;
    };
    const auto is_closed = [&](const Binding& binding) {
      return is_value(binding.value) && std::ranges::all_of(free_variables(binding.value), is_known);
    };
    if (std::ranges::all_of(let->bindings, is_closed)) {
      for (const Binding& binding : let->bindings) closed_[binding.var] = let;
    }
    visit_tail(let->body);
  }

  // The expression inside the closed lets that it needs, which share their nodes with the originals.
  Expr* with_lets(Expr* expr) {
    const std::vector<Var*> free = free_variables(expr);
    if (free.empty()) return expr;
    if (!std::ranges::all_of(free, [&](const Var* var) { return closed_[var] != nullptr; })) return nullptr;
    std::vector<Binding> bindings;
    for (std::vector<Var*> left = free; !left.empty();) {
      const Var* var = left.back();
      left.pop_back();
      if (std::ranges::count(bindings, var, &Binding::var) > 0) continue;
      const Binding& binding = *std::ranges::find(closed_[var]->bindings, var, &Binding::var);
      bindings.push_back(binding);
      std::ranges::copy(free_variables(binding.value), std::back_inserter(left));
    }
    return program_.let_rec(std::move(bindings), expr);
  }

  bool may_loop(const Expr* whole, const Expr* branch) {
    return work_.may_loop(branch) ||
           (whole != branch && std::ranges::any_of(whole->bindings, [&](const Binding& binding) {
              return binding.var->usage.is_loop_breaker || work_.may_loop(binding.value);
            }));
  }

  bool gives_scalar() {
    if (function_.var->result != Rep::Pointer) return true;
    if (!origins_) origins_.emplace(program_);
    return is_scalar(origins_->type_of(function_.value));
  }

  bool float_branch(Expr*& branch) {
    const Expr* whole = with_lets(branch);
    if (whole == nullptr || !may_loop(whole, branch) || !gives_scalar()) return false;
    const size_t size = code_size(whole, room_);
    if (size > room_) return false;
    room_ -= size;
    Var* constant = program_.new_part(function_.var, ".branch");
    Expr* value = clone(program_, whole);
    branch = program_.ref(constant);
    if (const Rep rep = function_.var->result; rep != Rep::Pointer) {
      const Constructor* box = rep == Rep::Word ? program_.word_box : program_.double_box;
      Var* computed = program_.new_var("r", rep);
      Var* read = program_.new_var("r", rep);
      value = force(program_, value, computed, program_.con(box, {program_.ref(computed)}));
      branch = force(program_, branch, program_.new_var("_"), program_.ref(read), box, {read});
    }
    constants_.push_back({constant, value});
    return true;
  }

  Program& program_;
  LongWork work_;
  std::optional<Origins> origins_;
  VarTable<const Expr*> closed_;  // The let of a local value that uses no locals but such values.
  std::vector<Binding> constants_;
  Binding function_;
  size_t room_ = 0;
};

}  // namespace

bool float_constant_branches(Program& program) { return BranchFloater(program).run(); }

}  // namespace lazuli::core
