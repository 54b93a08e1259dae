// Full laziness: programs that were tuned under GHC rely on it to compute an invariant once.
//
//   \x -> ... let t = e in b ...   =>   let t = e in \x -> ... b ...      if e does not use x, and may loop
//
// A scrutinee, an alternative or the call that makes a function floats in the same way, and so do the cheap
// bindings that e needs. A list stays if it is used once, and is cheap or will fuse. This
// runs before inlining, and only on the program's own code, which has no effects to move.
//
// It runs once more when results have been unboxed. Then only a call of one of the program's own functions
// floats, if it gives a number, which cannot leak. A loop's last call stays, since it runs once anyway.

#include "core/dependencies.h"
#include "core/fused_readers.h"
#include "core/long_work.h"
#include "core/passes.h"
#include "core/plain_lists.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kAliasSize = 12;  // A function this small is inlined without being told to be.

// Grows with each enclosing lambda that may run twice.
using Level = uint32_t;

// Such an expression stays where it is, or a long `do` block would take quadratic time.
bool is_huge(const Expr* expr) {
  constexpr size_t kMostSize = 2000;
  return code_size(expr, kMostSize) > kMostSize;
}

bool repeats(const Expr* lambda, const Var* name) {
  return !is_one_shot(lambda) && (name == nullptr || !name->usage.is_join || name->usage.is_loop_breaker);
}

class Floater {
 public:
  enum class Stage : uint8_t { Early, Late };

  Floater(Program& program, Stage stage)
      : program_(program), work_(program), plain_(program, work_), stage_(stage) {}

  void run() {
    if (stage_ == Stage::Early) note_globals();
    for (size_t i = program_.globals.size(); i-- > 0;) {
      const auto [var, value] = program_.globals[i];
      if (var->is_library) continue;
      floor_ = value->kind == Kind::Lam && repeats(value, nullptr) ? 0 : 1;
      if (stage_ == Stage::Early) note_folded_lists(value);
      plan(value, floor_, floor_);
      // GHC floats an invariant reader together with its list, and so makes that only once.
      for (const Var* list : std::exchange(left_to_fuse_, {})) {
        const Var* stage = fused_[list].stage;
        const Level lowest = known_[list].lowest;
        if (feeds_invariant_[list] || (stage != nullptr && known_[stage].lowest <= lowest))
          float_binding(list);
      }
      floated_.assign(floor_ + 1, {});
      if (value->kind == Kind::Lam) {
        move_in_lambda(value, nullptr);
      } else {
        program_.globals[i].value = move(value);
      }
      for (const Binding& binding : floated_[0]) {
        binding.var->is_global = true;
        binding.var->is_library = var->is_library;
        binding.var->name = var->name + "." + binding.var->name;
        program_.globals.push_back(binding);
      }
    }
  }

 private:
  struct Known {
    Level level = 0;   // Where it is bound.
    Level lowest = 0;  // Where it could be.
    const Expr* let = nullptr;
    const Expr* function = nullptr;
    bool floats = false;
    bool folds_list = false;
  };

  void note_globals() {
    for (const BindingGroup& group : dependency_groups(program_.globals)) {
      for (const auto& [var, value] : group.bindings) {
        known_[var].folds_list = folds_list(var, value);
        known_[var].function = value->kind == Kind::Lam ? value : nullptr;
      }
    }
  }

  // Whether GHC too would fuse this global with a list that it is given. If not, GHC floats the list.
  bool folds_list(const Var* var, const Expr* value) {
    if (var->role == Role::Foldr || is_library_name(var, "Lazuli.Base..")) return true;
    if (!is_fused_by_ghc(var)) return false;
    return (var->inlining == Inlining::Always || code_size(value, kAliasSize) <= kAliasSize) &&
           std::ranges::any_of(globals_used(value), [&](const Var* used) { return known_[used].folds_list; });
  }

  void note_folded_lists(const Expr* expr) {
    for (const Reading& reading : fused_readings(expr)) fused_[reading.list] = reading;
    for_each_node(expr, [&](const Expr* node) {
      const Var* reader = node->kind == Kind::App ? head_of(node) : nullptr;
      for (size_t i = 0; reader != nullptr && i < node->args.size(); ++i) {
        const Var* list = head_of(node->args[i]);
        if (list == nullptr) continue;
        is_folded_[list] |= known_[reader].folds_list;
        is_walked_[list] |= reader->is_library ? !known_[reader].folds_list || is_walked_by_ghc(reader, i)
                                               : reader->usage.is_loop_breaker;
      }
    });
    // The second list of `++` is the end of its result, and is walked if that is.
    for_each_node(expr, [&](const Expr* node) {
      if (node->kind != Kind::Let || !is_walked_[node->bindings[0].var]) return;
      const Expr* call = node->bindings[0].value;
      while (is_let(call)) call = call->body;
      if (call->args.size() == 2 && is_library_name(head_of(call), "Lazuli.List.++") &&
          head_of(call->args[1]))
        is_walked_[head_of(call->args[1])] = true;
    });
  }

  // A list that is used once is not kept if it will fuse, or if making an item costs no more than reading
  // one. But one that skips items is a search, which GHC makes once unless it fuses.
  bool is_better_remade(const Var* var, const Expr* value) {
    if (var->usage.count != 1 || var->usage.is_repeated) return false;
    if (plain_.is_plain(var, value, PlainLists::Reader::Any)) return true;
    if (!work_.makes_list(value)) {
      if (fused_[var].list == nullptr || !plain_.is_plain(var, value, PlainLists::Reader::FusedByGhc))
        return false;
      left_to_fuse_.push_back(var);
      return true;
    }
    if (is_walked_[var] && sifts_small_items(value, work_)) return false;
    bool has_costly_items = false;
    for_each_node(value, [&](const Expr* node) {
      if (node->kind != Kind::Var) return;
      feeds_invariant_[node->var] = true;
      const Known& known = known_[node->var];
      has_costly_items |=
          node->var->is_global
              ? work_.may_loop(node->var) && !work_.makes_list(node) && node->var->role == Role::None
              : known.let != nullptr && known.let->bindings[0].value->kind == Kind::Lam;
    });
    return is_folded_[var] || !has_costly_items;
  }

  bool is_worth_floating(const Var* var, const Expr* value) {
    if (stage_ == Stage::Late) return is_number_[var];
    return work_.is_expensive(value) && !is_better_remade(var, value) && !only_makes_function(value);
  }

  // A recursive call that only makes a closure. Sharing it would keep the function from taking more
  // arguments.
  bool only_makes_function(const Expr* expr) {
    const auto is_quick = [&](const Expr* part) {
      for (; part->kind == Kind::Let; part = part->body) {
        const Expr* value = part->bindings[0].value;
        if (!is_value(value) && work_.may_loop(value)) return static_cast<const Expr*>(nullptr);
      }
      return part;
    };
    while (is_let(expr)) expr = expr->body;
    const Var* head = expr->kind == Kind::App ? head_of(expr) : nullptr;
    const Expr* callee = head != nullptr && head->usage.is_loop_breaker ? known_[head].function : nullptr;
    const Expr* result =
        callee != nullptr && expr->args.size() == callee->params.size() ? is_quick(callee->body) : nullptr;
    if (result == nullptr || result->kind == Kind::Lam) return result != nullptr;
    const Expr* last = head_of(result) != nullptr ? known_[head_of(result)].function : nullptr;
    return last != nullptr && result->args.size() < last->params.size();
  }

  // Boxes the result of a call that could float below `level`, in a thunk that then does.
  void name_number(Expr*& call, Level level) {
    const Var* function = call->kind == Kind::App ? head_of(call) : nullptr;
    if (function == nullptr || function->result == Rep::Pointer || function->usage.is_join) return;
    const bool is_own = function->is_global ? !function->is_library && work_.may_loop(function)
                                            : function->is_own() && function->usage.is_loop_breaker;
    if (!is_own || level == floor_ || lowest_level(call) >= level) return;
    const Constructor* box = function->result == Rep::Word ? program_.word_box : program_.double_box;
    Var* name = program_.new_var("t");
    Var* computed = program_.new_var("r", function->result);
    Var* read = program_.new_var("r", function->result);
    is_number_[name] = true;
    call = program_.let(
        name, force(program_, call, computed, program_.con(box, {program_.ref(computed)})),
        force(program_, program_.ref(name), program_.new_var("_"), program_.ref(read), box, {read}));
  }

  Level lowest_level(const Expr* expr) {
    Level level = floor_;
    for (const Var* var : free_variables(expr)) level = std::max(level, known_[var].lowest);
    return level;
  }

  void float_binding(const Var* var) {
    const Expr* let = known_[var].let;
    if (known_[var].floats || known_[var].lowest == known_[var].level) return;
    for (const Binding& binding : let->bindings) known_[binding.var].floats = true;
    for (const Binding& binding : let->bindings) {
      for (const Var* used : free_variables(binding.value)) float_binding(used);
    }
  }

  // A tail call here leaves every loop above the level `exit`.
  void plan(Expr* expr, Level level, Level exit, const Var* name = nullptr) {
    if (expr->kind == Kind::Lam && repeats(expr, name)) ++level;
    const auto exit_of = [&](const Expr* child) {
      const bool is_tail =
          expr->kind == Kind::Lam ? name != nullptr && name->usage.is_join : child != expr->body;
      return is_tail ? exit : level;
    };
    if (stage_ == Stage::Early) name_made_function(*expr, level);
    if (is_let(expr)) {
      plan_let(expr, level, exit);
      return;
    }
    for_each_binder(*expr, [&](const Var* var) { known_[var] = {level, level}; });
    if (stage_ == Stage::Late) {
      for_each_child(*expr, [&](Expr*& child) { name_number(child, exit_of(child)); });
    } else if (expr->kind == Kind::Case && level > floor_) {
      if (expr->var->rep == Rep::Pointer) name_invariant(expr->body, level);
      for (Alt& alt : expr->alts) {
        if (!is_plain_library_call(alt.body)) name_invariant(alt.body, level);
      }
    }
    for_each_child(*expr, [&](Expr* child) { plan(child, level, exit_of(child)); });
  }

  // Splits a call with more arguments than its function takes, as `memo f x`, if its first part could float.
  void name_made_function(Expr& call, Level level) {
    const Var* head = call.kind == Kind::App ? head_of(&call) : nullptr;
    if (head == nullptr || !head->is_global || head->role == Role::Foldr || !work_.may_loop(head)) return;
    const Expr* function = known_[head].function;
    if (function == nullptr || call.args.size() <= function->params.size()) return;
    const auto later = call.args.begin() + std::ssize(function->params);
    Expr* made = program_.app(call.body, {call.args.begin(), later});
    if (lowest_level(made) == level) return;
    Var* name = program_.new_var("t");
    call = *program_.let(name, made, program_.app(program_.ref(name), {later, call.args.end()}));
  }

  // Such as `fail "..."` or `return 0`, which will be cheap once it is inlined.
  bool is_plain_library_call(const Expr* expr) {
    while (is_let(expr)) expr = expr->body;
    const Var* head = head_of(expr);
    return head != nullptr && head->is_global && head->is_library && !known_[head].folds_list;
  }

  // Binds a call that could float to a variable, so that it does.
  void name_invariant(Expr*& expr, Level level) {
    const Expr* call = expr;
    while (is_let(call)) call = call->body;
    if (call->kind != Kind::App || head_of(call) == nullptr || head_of(call)->usage.is_join) return;
    if (work_.makes_list(call) || is_huge(expr) || lowest_level(expr) == level) return;
    Var* name = program_.new_var("t");
    expr = program_.let(name, expr, program_.ref(name));
  }

  void plan_let(Expr* expr, Level level, Level exit) {
    Level lowest = 0;
    for (const auto& [var, value] : expr->bindings) {
      const bool is_pinned = (var->usage.is_join && value->kind == Kind::Lam) || is_huge(value);
      lowest = std::max(lowest, is_pinned || level == floor_ ? level : lowest_level(value));
    }
    for (const Binding& binding : expr->bindings)
      known_[binding.var] = {level, lowest, expr, binding.value->kind == Kind::Lam ? binding.value : nullptr};
    for (const auto& [var, value] : expr->bindings) {
      if (lowest < level && is_worth_floating(var, value)) float_binding(var);
    }
    for (const auto& [var, value] : expr->bindings) {
      if (!is_number_[var]) plan(value, level, var->usage.is_join ? exit : level, var);
    }
    if (stage_ == Stage::Late) name_number(expr->body, exit);
    plan(expr->body, level, exit);
  }

  // Gives what floats to just outside the lambda, unless that is the top level.
  std::vector<Binding> move_in_lambda(Expr* lambda, const Var* name) {
    if (!repeats(lambda, name)) {
      lambda->body = move(lambda->body);
      return {};
    }
    floated_.emplace_back();
    lambda->body = move(lambda->body);
    floated_.pop_back();
    return floated_.size() > 1 ? std::exchange(floated_.back(), {}) : std::vector<Binding>{};
  }

  Expr* move(Expr* expr) {
    if (expr->kind == Kind::Lam) {
      std::vector<Binding> outside = move_in_lambda(expr, nullptr);
      return outside.empty() ? expr : program_.let_rec(std::move(outside), expr);
    }
    if (is_let(expr)) return move_let(expr);
    for_each_child(*expr, [&](Expr*& child) { child = move(child); });
    return expr;
  }

  Expr* move_let(Expr* expr) {
    for (size_t i = expr->bindings.size(); i-- > 0;) {
      const auto [var, value] = expr->bindings[i];
      if (value->kind != Kind::Lam) {
        expr->bindings[i].value = move(value);
        continue;
      }
      for (const Binding& outside : move_in_lambda(value, var)) {
        expr->bindings.push_back(outside);
        expr->kind = Kind::LetRec;
      }
    }
    const Known& known = known_[expr->bindings[0].var];
    if (!known.floats) {
      expr->body = move(expr->body);
      return expr;
    }
    std::vector<Binding>& target = floated_[known.lowest];
    target.insert(target.end(), expr->bindings.begin(), expr->bindings.end());
    return move(expr->body);
  }

  Program& program_;
  LongWork work_;
  PlainLists plain_;
  Stage stage_;
  VarTable<Known> known_;
  VarTable<bool> is_number_;
  VarTable<bool> is_folded_;
  VarTable<bool> is_walked_;  // Under GHC, by a function that needs its cells.
  VarTable<Reading> fused_;
  VarTable<bool> feeds_invariant_;
  std::vector<const Var*> left_to_fuse_;
  Level floor_ = 0;  // Level 0 is the top. Nothing leaves a constant for it, to live as long as the job.
  std::vector<std::vector<Binding>> floated_;  // By the level that they go to.
};

}  // namespace

void float_out(Program& program) { Floater(program, Floater::Stage::Early).run(); }
void float_numbers(Program& program) { Floater(program, Floater::Stage::Late).run(); }

}  // namespace lazuli::core
