// Marks each named list that must not fuse with its consumer, since that would repeat its work.
//
//   let primes = filter isPrime xs in replicateM_ n (forM_ primes print)
//
// A list that is used once moves to its use, and becomes part of that loop. If the loop gives an action, it
// then takes the action's token (see arity.cc), and so does the list's work on each run. So if a list's steps
// are costly, and it feeds an action that is not seen to run only once, then it stays where it is bound, or
// a list that is picked from it does. A needless mark only loses the fusion.
//
// This runs before anything has moved. It finds implications between facts about variables, and follows them.

#include <absl/container/flat_hash_set.h>

#include <array>
#include <optional>
#include <string_view>

#include "core/dependencies.h"
#include "core/long_work.h"
#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

enum Fact : uint8_t {
  kRunsAgain,  // Its value may be called, or run, more than once.
  kRepeats,    // It runs again, and gives an action.
  kFeeds,      // Its one use is a part of something that repeats.
  kIsCalled,   // It is called, perhaps by a function that it is passed to.
  kFacts,
};

// What an expression may give, once it has all its arguments.
enum class Gives : uint8_t { Other, Argument, Action };

constexpr auto kAddNoItems = std::to_array<std::string_view>(
    {"filter", "take", "takeWhile", "drop", "dropWhile", "map", "fmap", "mapMaybe", "catMaybes", "zip",
     "zipWith", "findIndices", "elemIndices"});

const Expr* result_of(const Expr* expr) {
  while (is_let(expr)) expr = expr->body;
  return expr;
}

bool has_one_generator(const Expr* comprehension) {
  size_t folds = 0;
  for_each_node(comprehension, [&](const Expr* node) {
    folds += node->kind == Kind::Var && node->var->role == Role::Foldr ? 1 : 0;
  });
  return folds == 1;
}

class Marker {
 public:
  Marker(Program& program, size_t named) : program_(program), work_(program), named_(named) {}

  void run() {
    for (const BindingGroup& group : dependency_groups(program_.globals)) bind(group.bindings);
    while (!news_.empty()) {
      const auto [var, fact] = news_.back();
      news_.pop_back();
      if (fact == kRunsAgain && known_[var].gives == Gives::Action) learn({var, kRepeats});
      for (const Claim& claim : known_[var].implies[fact]) learn(claim);
    }
    for (const auto& [var, value] : thunks_) {
      if (!known_[var].holds[kFeeds] || known_[var].gives == Gives::Action || !has_costly_steps(value))
        continue;
      last_list(var)->is_shared_list = true;
    }
  }

 private:
  using Claim = std::pair<const Var*, Fact>;

  struct Known {
    std::array<bool, kFacts> holds{};
    std::array<std::vector<Claim>, kFacts> implies;
    const Expr* function = nullptr;
    const Expr* value = nullptr;
    Var* user = nullptr;  // The innermost binding around its use, if it has only one.
    const Var* parameter =
        nullptr;       // That this use fills, of one of the program's functions that gives an action.
    size_t depth = 0;  // How many bindings enclose its own.
    Gives gives = Gives::Other;
    std::optional<bool> has_costly_steps;
  };

  void learn(Claim claim) {
    if (!std::exchange(known_[claim.first].holds[claim.second], true)) news_.push_back(claim);
  }

  void imply(Claim premise, Claim conclusion) {
    known_[premise.first].implies[premise.second].push_back(conclusion);
  }

  // Null, unless the call is of a known function that has a parameter for this argument.
  const Var* parameter_for(const Expr* call, size_t index) {
    const Expr* callee =
        call->kind == Kind::App && head_of(call) != nullptr ? known_[head_of(call)].function : nullptr;
    return callee != nullptr && index < callee->params.size() ? callee->params[index] : nullptr;
  }

  void bind(const std::vector<Binding>& bindings) {
    for (const auto& [var, value] : bindings) {
      known_[var].depth = enclosing_.size();
      known_[var].value = value;
      if (value->kind == Kind::Lam) known_[var].function = value;
      if (is_value(value) || is_atom(value) || var->id >= named_ || var->is_library) continue;
      if (!var->is_global && var->origin == nullptr) continue;
      thunks_.push_back({var, value});
      // It is also bound only once for all the runs of the thunks around it.
      for (size_t i = outside_lambda_; i < enclosing_.size(); ++i)
        imply({enclosing_[i], kRepeats}, {var, kFeeds});
    }
    for (const auto& [var, value] : bindings) {
      const bool is_branch = var->usage.is_join && !var->usage.is_loop_breaker;
      if (!is_branch) enclosing_.push_back(var);
      known_[var].gives = visit(value);
      if (!is_branch) enclosing_.pop_back();
    }
  }

  void occur(const Var* var) {
    if (var->usage.count > 1) return learn({var, kRunsAgain});
    if (!enclosing_.empty()) known_[var].user = enclosing_.back();
    for (size_t i = known_[var].depth; i < enclosing_.size(); ++i) {
      imply({enclosing_[i], kRunsAgain}, {var, kRunsAgain});
      imply({enclosing_[i], kRepeats}, {var, kFeeds});
      imply({enclosing_[i], kFeeds}, {var, kFeeds});
    }
  }

  Gives visit(const Expr* expr) {
    if (expr->kind == Kind::Lam) return visit_lambda(expr);
    if (is_let(expr)) {
      bind(expr->bindings);
      return visit(expr->body);
    }
    if (expr->kind == Kind::Case) {
      visit(expr->body);
      for_each_binder(*expr, [&](const Var* var) { known_[var].depth = enclosing_.size(); });
      Gives gives = Gives::Other;
      for (const Alt& alt : expr->alts) gives = std::max(gives, visit(alt.body));
      return gives;
    }
    const Gives passed = visit_arguments(expr);
    const Var* head = head_of(expr);
    if (head == nullptr) return expr->body != nullptr ? std::max(passed, visit(expr->body)) : Gives::Other;
    occur(head);
    if (expr->kind == Kind::App) learn({head, kIsCalled});
    const Known& known = known_[head];
    return known.gives == Gives::Argument && head->is_global && !expr->args.empty() ? passed : known.gives;
  }

  Gives visit_lambda(const Expr* lambda) {
    for (const Var* param : lambda->params) {
      known_[param].depth = enclosing_.size();
      known_[param].gives = Gives::Argument;
    }
    const size_t outer = std::exchange(outside_lambda_, enclosing_.size());
    const Gives gives = visit(lambda->body);
    outside_lambda_ = outer;
    return std::ranges::any_of(lambda->params, &Var::is_action) ? Gives::Action : gives;
  }

  Gives visit_arguments(const Expr* expr) {
    Gives gives = Gives::Other;
    for (size_t i = 0; i < expr->args.size(); ++i) {
      if (expr->args[i]->kind != Kind::Var) continue;
      const Var* argument = expr->args[i]->var;
      occur(argument);
      gives = std::max(gives, known_[argument].gives);
      const Var* param = parameter_for(expr, i);
      if (param == nullptr) learn({argument, kRunsAgain});
      if (param != nullptr && param->origin != nullptr && argument->usage.count == 1 &&
          known_[head_of(expr)].gives == Gives::Action)
        known_[argument].parameter = param;
      for (const Fact fact : {kRunsAgain, kFeeds, kIsCalled}) {
        if (param != nullptr) imply({param, fact}, {argument, fact});
      }
    }
    return gives;
  }

  // The last thunk through which a list reaches its action, short of one that may have more items. So a few
  // items that are picked from a long list do not keep it, and a short list does not keep a long one that is
  // made of it.
  Var* last_list(Var* list) {
    bool is_unbroken = may_give_list(known_[list].value);  // The mark has come as far as the walk.
    for (Var* user = user_of(list); user != nullptr; user = user_of(user)) {
      const Expr* value = known_[user].value;
      if (value->kind == Kind::Lam && is_one_shot(value)) continue;
      if (value->kind == Kind::Lam || known_[user].gives == Gives::Action) break;
      const bool is_list = may_give_list(value);
      // A name asks for sharing, of what is picked from any list, or made by a function of which nothing is
      // known.
      const Var* head = head_of(result_of(value));
      const bool is_asked = user->id < named_ &&
                            (adds_no_items(value) || (is_unbroken && (head == nullptr || !head->is_library)));
      const bool moves =
          !is_value(value) && (is_asked || (is_unbroken && (!is_list || adds_no_items(value))));
      if (moves) list = user;
      is_unbroken = moves && is_list;
    }
    return list;
  }

  // Also of a function, for the list that it will be given.
  bool adds_no_items(const Expr* value) {
    const Expr* call = result_of(value);
    const Var* head = head_of(call);
    if (head == nullptr) return false;
    const auto argument = [&](size_t i) {
      return i < call->args.size() && call->args[i]->kind == Kind::Var ? call->args[i] : nullptr;
    };
    if (!head->is_global)
      return call->kind == Kind::Var && known_[head].value != nullptr && !head->usage.is_loop_breaker &&
             adds_no_items(known_[head].value);
    if (is_library_name(head, "Lazuli.Base.."))
      return argument(0) != nullptr && argument(1) != nullptr && adds_no_items(argument(0)) &&
             adds_no_items(argument(1));
    if (head->role == Role::Build) return has_one_generator(value);
    const std::string_view name = std::string_view(head->name).substr(head->name.rfind('.') + 1);
    return head->is_library && std::ranges::count(kAddNoItems, name) > 0;
  }

  Var* user_of(const Var* var) {
    while (known_[var].parameter != nullptr) var = known_[var].parameter;
    return known_[var].user;
  }

  bool may_give_list(const Expr* value) {
    const Var* head = head_of(result_of(value));
    return head == nullptr || !head->is_library || is_library_name(head, "Lazuli.Base..") ||
           work_.makes_list(value);
  }

  // Whether it calls a slow function for each item. Work that is done once, such as finding a bound, does not
  // count.
  bool has_costly_steps(const Expr* list) {
    const std::vector<Var*> free = free_variables(list);
    return has_costly_steps(list, {free.begin(), free.end()}, false);
  }

  bool has_costly_steps(const Expr* expr, const absl::flat_hash_set<const Var*>& free, bool is_step) {
    const auto is_slow = [&](const Expr* atom) {
      if (atom->kind != Kind::Var) return false;
      if (atom->var->is_global)
        return work_.may_loop(atom->var) && !work_.makes_list(atom) && atom->var->role == Role::None;
      const Expr* function = known_[atom->var].function;
      return free.contains(atom->var) && (function == nullptr || work_.is_expensive(function->body));
    };
    if (expr->kind == Kind::App && head_of(expr) != nullptr) {
      const bool is_partial = parameter_for(expr, expr->args.size()) != nullptr;
      if (((is_step || is_partial) && is_slow(expr->body)) || makes_costly_list(head_of(expr))) return true;
      for (size_t i = 0; i < expr->args.size(); ++i) {
        const Var* param = parameter_for(expr, i);
        if (param != nullptr && known_[param].holds[kIsCalled] && is_slow(expr->args[i])) return true;
      }
    }
    is_step |= expr->kind == Kind::Lam && !is_one_shot(expr);
    bool found = false;
    for_each_child(*expr,
                   [&](const Expr* child) { found = found || has_costly_steps(child, free, is_step); });
    return found;
  }

  // One of the program's own functions, which may be inlined.
  bool makes_costly_list(const Var* function) {
    Known& known = known_[function];
    if (!function->is_global || function->is_library || known.function == nullptr) return false;
    if (!known.has_costly_steps) {
      known.has_costly_steps = false;
      known.has_costly_steps = has_costly_steps(known.function->body, {}, false);
    }
    return *known.has_costly_steps;
  }

  Program& program_;
  LongWork work_;
  size_t named_;
  VarTable<Known> known_;
  std::vector<Claim> news_;      // Facts whose implications are yet to be followed.
  std::vector<Binding> thunks_;  // That the program has named.
  std::vector<Var*> enclosing_;
  size_t outside_lambda_ = 0;  // How many of those are outside the innermost lambda.
};

}  // namespace

void mark_shared_lists(Program& program, size_t named) { Marker(program, named).run(); }

}  // namespace lazuli::core
