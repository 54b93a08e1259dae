// Computes once a branch that has become constant by being given what follows it.
//
//   f = \x -> let j = \y -> b in case x of A -> j 1; B -> j 2
//     =>   f = \x -> case x of A -> c1; B -> c2      with new globals  c1 = let j = \y -> b in j 1  ...
//
// if j uses nothing of f's, and may loop. Floating cannot see this, since only strictness makes such a join
// point. The branch must give f's own result, which no effect of the library can depend on. That must be a
// number or the like, so that no list is kept.
//
// Of any other branch that only passes constants to a join point or a loop, the start is computed once, up to
// where only numbers are live: see closed_start.h. So a search is shared though its result goes into a text.

#include <array>
#include <optional>

#include "core/closed_start.h"
#include "core/dependencies.h"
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
      if (value->kind != Kind::Lam || (var->is_library && var != program_.entry)) continue;
      function_ = {var, value};
      room_ = kMostCopiedSize;
      if (var != program_.entry && code_size(value, kMostCopiedSize) <= kMostCopiedSize)
        visit_tail(value->body);
      share_starts(value->body, var != program_.entry);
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

  // A join point is in scope here only after its own body, as above.
  void share_starts(Expr*& expr, bool is_repeated) {
    if (is_repeated && expr->kind == Kind::LetRec && share_start(expr)) return;
    for (auto& [var, value] : expr->bindings) {
      share_starts(value, is_repeated || (value->kind == Kind::Lam &&
                                          (!var->usage.is_join || var->usage.is_loop_breaker)));
    }
    for (const auto& [var, value] : expr->bindings) {
      if (var->usage.is_join && code_size(value, room_) <= room_) joins_[var] = expr;
    }
    if (expr->body != nullptr) share_starts(expr->body, is_repeated);
    for (Alt& alt : expr->alts) {
      if (!is_repeated || expr->alts.size() == 1 || alt.body->kind == Kind::LetRec || !share_start(alt.body))
        share_starts(alt.body, is_repeated);
    }
  }

  // The branch with the join point that it passes constants to, or null.
  const Expr* with_join(Expr* branch) {
    constexpr size_t kMostBranchSize = 100;
    if (branch->kind == Kind::LetRec && branch->body->kind == Kind::App)
      return std::ranges::all_of(branch->body->args, [](const Expr* arg) { return arg->kind != Kind::Var; })
                 ? branch
                 : nullptr;
    if (code_size(branch, kMostBranchSize) > kMostBranchSize) return nullptr;
    const std::vector<Var*> free = free_variables(branch);
    if (free.size() != 1 || joins_[free[0]] == nullptr) return nullptr;
    return program_.let_rec(joins_[free[0]]->bindings, branch);
  }

  bool share_start(Expr*& branch) {
    const Expr* whole = with_join(branch);
    if (whole == nullptr) return false;
    const size_t size = code_size(whole, room_);
    if (size > room_ || !has_loop(whole)) return false;
    std::optional<ClosedStart> parts = cut_closed_start(program_, clone(program_, whole));
    if (!parts || !has_loop(parts->start) || may_write(parts->start)) return false;
    room_ -= size;
    Var* constant = program_.new_part(function_.var, ".branch");
    constants_.push_back({constant, parts->start});
    branch = program_.case_of(program_.ref(constant), program_.new_var("_"), std::move(parts->exits));
    return true;
  }

  // An action that is given the first token has no variable to show that it must run each time.
  bool may_write(const Expr* start) {
    constexpr std::array kWrites{Primitive::PutChar, Primitive::PutAscii, Primitive::PutBytes,
                                 Primitive::WriteLog, Primitive::Exit};
    const auto writes = [&](const Expr* expr) {
      bool found = false;
      for_each_node(expr, [&](const Expr* node) {
        found = found || (node->kind == Kind::Var && writes_[node->var]) ||
                (node->kind == Kind::Prim && std::ranges::count(kWrites, node->primitive) > 0);
      });
      return found;
    };
    if (!std::exchange(knows_writes_, true)) {
      for (const BindingGroup& group : dependency_groups(program_.globals)) {
        const bool any = std::ranges::any_of(group.bindings, writes, &Binding::value);
        for (const Binding& binding : group.bindings) writes_[binding.var] = any;
      }
    }
    return writes(start);
  }

  // Thunks, and paths that fail, do not count.
  bool has_loop(const Expr* expr) {
    if (expr->kind == Kind::Case && expr->alts.empty()) return false;
    const Var* callee = expr->kind == Kind::App ? head_of(expr) : nullptr;
    const auto calls_itself = [](const Binding& binding) {
      return std::ranges::count(free_variables(binding.value), binding.var) > 0;
    };
    bool has = (callee != nullptr && callee->is_global && work_.may_loop(callee)) ||
               (expr->kind == Kind::LetRec && std::ranges::any_of(expr->bindings, calls_itself));
    for (const auto& [var, value] : expr->bindings)
      has = has || (value->kind == Kind::Lam && has_loop(value));
    for (const Alt& alt : expr->alts) has = has || has_loop(alt.body);
    return has || (expr->body != nullptr && has_loop(expr->body));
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
  VarTable<const Expr*> joins_;   // The let of each join point that is small enough to copy.
  VarTable<bool> writes_;
  bool knows_writes_ = false;
  std::vector<Binding> constants_;
  Binding function_;
  size_t room_ = 0;
};

}  // namespace

bool float_constant_branches(Program& program) { return BranchFloater(program).run(); }

}  // namespace lazuli::core
