// Replaces an expression that is closed, finite and quick to evaluate with its value, as constant data. A
// node then reads it from its block, and neither computes nor fetches it. A large value goes to
// Program::data, where no pass spends time on it.
//
//   moves = [(a, b) | a <- [0, 1], b <- [0, 1]]   =>   moves = [(0, 0), (0, 1), (1, 0), (1, 1)]
#include "core/interpreter.h"
#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {
namespace {

// A step takes about 50 ns, and a constant that is endless or slow wastes all that it is given.
constexpr Budget kForAConstant{.steps = 300'000, .nodes = 6'000};
constexpr int64_t kStepsForAllConstants = 900'000;

constexpr int64_t kLeastTableSize = 128;
constexpr int64_t kStepsForATableNode = 400;
// A value is read back as a tree, so a table that mentions a shared or cyclic constant could be of any size.
// This keeps all tables together in step with the program's text.
constexpr int64_t kNodesForATableNode = 8;

// NOINLINE keeps a constant from being evaluated early, also by another that mentions it.
bool is_kept_lazy(const Var* var) { return var->inlining == Inlining::Never && !var->is_library; }

class Precomputer {
 public:
  explicit Precomputer(Program& program) : program_(program), definitions_(program.var_count()) {
    for (const auto& [var, value] : program.globals) {
      if (value->kind == Kind::Lam || !is_kept_lazy(var)) definitions_[var->id] = value;
    }
    for (const auto& [var, value] : program.data) definitions_[var->id] = value;
  }

  bool constants() {
    bool changed = false;
    int64_t steps_left = kStepsForAllConstants;
    for (Binding& global : program_.globals) {
      const auto [var, value] = global;
      if (is_value(value) || is_atom(value) || unpacked_literal(value) != nullptr) continue;
      if (is_kept_lazy(var)) continue;
      Budget budget{std::min(steps_left, kForAConstant.steps), kForAConstant.nodes};
      steps_left -= budget.steps;
      Expr* result = evaluate_fully(program_, definitions_, value, budget);
      steps_left += std::max<int64_t>(budget.steps, 0);
      if (result == nullptr) continue;
      changed = true;
      var->inlining = Inlining::Auto;
      definitions_[var->id] = global.value = with_hidden_parts(result, var);
    }
    return changed;
  }

  void tables(Expr*& expr, const Var* owner) {
    if (expr->kind != Kind::Con) return for_each_child(*expr, [&](Expr*& child) { tables(child, owner); });
    const int64_t size = table_size(expr);
    Budget budget{kStepsForATableNode * size, kNodesForATableNode * size};
    if (Expr* value =
            size < kLeastTableSize ? nullptr : evaluate_fully(program_, definitions_, expr, budget)) {
      expr = hide(value, owner);
    } else {
      tables_in_items(expr, owner);
    }
  }

 private:
  static int64_t table_size(const Expr* expr) {
    auto size = static_cast<int64_t>(1 + expr->bytes.size());
    for (const Expr* arg : expr->args) size += table_size(arg);
    return size;
  }

  void tables_in_items(Expr* constructor, const Var* owner) {
    for (Expr*& arg : constructor->args)
      arg->kind == Kind::Con ? tables_in_items(arg, owner) : tables(arg, owner);
  }

  // The fields of a product stay in sight, so that the simplifier finds an array's bounds.
  Expr* with_hidden_parts(Expr* value, const Var* owner) {
    if (is_atom(value)) return value;
    if (value->kind != Kind::Con || !is_product(value->constructor)) return hide(value, owner);
    for (Expr*& field : value->args) {
      if (!is_atom(field)) field = hide(field, owner);
    }
    return value;
  }

  Expr* hide(Expr* value, const Var* owner) {
    Var* var = program_.new_part(owner, ".data");
    var->is_global = var->is_evaluated = true;
    program_.data.push_back({var, value});
    definitions_.resize(program_.var_count());
    definitions_[var->id] = value;
    return program_.ref(var);
  }

  Program& program_;
  std::vector<const Expr*> definitions_;
};

}  // namespace

void precompute_tables(Program& program) {
  Precomputer precomputer(program);
  for (Binding& global : program.globals) {
    if (!global.var->is_library) precomputer.tables(global.value, global.var);
  }
}

bool precompute_constants(Program& program) { return Precomputer(program).constants(); }

}  // namespace lazuli::core
