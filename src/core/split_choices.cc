// Makes invariants of work that a loop changes only through a choice among invariants.
//
//   let r = case x of { A -> a; B -> b } in ... work r ...
//     =>  let tag = case x of { A -> 0; B -> 1 }; r = case tag of { 0 -> a; 1 -> b }
//         in ... case tag of { 0 -> work a; 1 -> work b } ...
//
// if `work r` is a call that may loop, and surely evaluates r. Floating then computes each outcome once. The
// choice may lie in a helper, and the call may use several choices, also through other bindings, which are
// copied with it. Of a list, only the start is kept: see kept_lists.h.
//
// A costly binding that is used twice is never copied. It may be such a call itself.
#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <ranges>

#include "core/forcing.h"
#include "core/fused_readers.h"
#include "core/kept_lists.h"
#include "core/long_work.h"
#include "core/passes.h"
#include "core/small_items.h"
#include "core/traverse.h"

namespace lazuli::core {
namespace {

constexpr size_t kMostSize = 400;  // Of a choice, a call or a binding that it needs.
constexpr size_t kMostOutcomes = 16;
constexpr size_t kMostCopiedSize = 4000;  // For one global.

// Grows with each enclosing lambda that may run twice, as in float_out.cc.
using Level = uint32_t;

struct Choice {
  Var* var = nullptr;
  Expr* tree = nullptr;  // The variable's value, or a copy of the helper that it calls.
  std::vector<Expr**> leaves;
  Level changes_at = 0;
  Var* tag = nullptr;  // Set once the choice is used, with the next two.
  std::vector<Expr*> outcomes;
  std::vector<Binding> costly_outcomes;
};

// What a value depends on: the variables of a level, and some choices.
struct Inputs {
  Level level = 0;
  std::vector<Choice*> choices;
};

using Picks = std::vector<Binding>;  // An outcome for each choice.

bool is_small(const Expr* expr) { return code_size(expr, kMostSize) <= kMostSize; }

// It ends in a case or a jump.
bool branches(const Expr* expr) {
  expr = after_lets(expr);
  return expr->kind == Kind::Case || (head_of(expr) != nullptr && head_of(expr)->usage.is_join);
}

class Splitter {
 public:
  explicit Splitter(Program& program) : program_(program), work_(program) {
    for (const auto& [var, value] : program.globals) definitions_[var] = value;
  }

  void global(Binding& binding) {
    floor_ = binding.value->kind == Kind::Lam && repeats(binding.value, nullptr) ? 0 : 1;
    room_ = kMostCopiedSize;
    has_choice_ = false;
    note(binding.value, floor_, nullptr);
    if (!has_choice_) return;
    for (const Reading& reading : fused_readings(binding.value))
      locals_[reading.list].is_fused = reading.list->usage.count == 1;
    lift_within(binding.value);
    find_calls(binding.value, nullptr);
    has_changed_ = has_changed_ || !splits_.empty();
    // Copies are made of the text as it was, so nothing has changed until now.
    for (const auto& [place, split] : std::exchange(splits_, {})) *place = split;
    for (Choice& choice : std::exchange(choices_, {})) {
      if (choice.tag != nullptr) bind_tag(choice);
    }
  }

  [[nodiscard]] bool has_changed() const { return has_changed_; }

 private:
  struct Local {
    Level level = 0;
    Expr* let = nullptr;
    const Var* whole = nullptr;  // What a case takes apart to bind it.
    bool is_fused = false;
    bool is_inside_choice = false;
    std::optional<Inputs> inputs;
  };

  void note(Expr* expr, Level level, const Var* name) {
    if (expr->kind == Kind::Lam && repeats(expr, name)) ++level;
    if (expr->alts.size() == 1 && expr->var->rep == Rep::Pointer && level > floor_ &&
        may_choose(expr->body)) {
      Var* chosen = program_.new_var("chosen");
      chosen->usage.count = 1;
      Expr* choice = std::exchange(expr->body, program_.ref(chosen));
      *expr = *program_.let(chosen, choice, program_.add(*expr));
      has_changed_ = true;
    }
    for_each_binder(*expr, [&](const Var* var) { locals_[var] = {level, is_let(expr) ? expr : nullptr}; });
    if (expr->alts.size() == 1 && expr->body->kind == Kind::Var) note_parts(*expr);
    for (const auto& [var, value] : expr->bindings) definitions_[var] = value;
    for (const auto& [var, value] : expr->bindings) {
      has_choice_ = has_choice_ || (level > floor_ && may_choose(value));
      note(value, level, var);
    }
    if (expr->body != nullptr) note(expr->body, level, nullptr);
    for (const Alt& alt : expr->alts) note(alt.body, level, nullptr);
  }

  // Defines each variable of a case that has one alternative by a case of its own.
  void note_parts(const Expr& match) {
    for_each_binder(match, [&](Var* part) {
      if (part->rep != Rep::Pointer) return;
      locals_[part].whole = match.body->var;
      definitions_[part] = clone(program_, force(program_, match.body, match.var, program_.ref(part),
                                                 match.alts[0].constructor, match.alts[0].vars));
    });
  }

  // The lambda of the program's own function that `expr` ends by calling, if that could be inlined.
  const Expr* helper_of(const Expr* expr) {
    const Expr* call = after_lets(expr);
    const Var* head = call->kind == Kind::App ? head_of(call) : nullptr;
    if (head == nullptr || head->is_library || head->usage.is_loop_breaker || head->usage.is_join ||
        head->inlining == Inlining::Never)
      return nullptr;
    for (; expr != call; expr = expr->body) {
      if (std::ranges::count(expr->bindings, head, &Binding::var) > 0) return nullptr;
    }
    const Expr* lambda = definitions_[head];
    return lambda != nullptr && lambda->params.size() == call->args.size() ? lambda : nullptr;
  }

  bool may_choose(const Expr* expr) {
    const Expr* helper = helper_of(expr);
    const Expr* tree = helper != nullptr ? helper->body : expr;
    return branches(tree) && is_small(tree);
  }

  void find_leaves(Expr*& expr, std::vector<Expr**>& leaves) {
    if (!branches(expr)) {
      if (!work_.fails(expr)) leaves.push_back(&expr);
      return;
    }
    for (auto& [var, value] : expr->bindings) {
      if (var->usage.is_join) find_leaves(value->kind == Kind::Lam ? value->body : value, leaves);
    }
    if (is_let(expr)) find_leaves(expr->body, leaves);
    for (Alt& alt : expr->alts) find_leaves(alt.body, leaves);
  }

  Expr* with_helper_inlined(const Expr* call, Level level) {
    Expr* tree = clone(program_, call);
    Expr** last = &tree;
    while (is_let(*last)) last = &(*last)->body;
    const Expr* helper = clone(program_, helper_of(call));
    const std::vector<Expr*> args = (*last)->args;
    *last = helper->body;
    for (size_t i = 0; i < args.size(); ++i) *last = program_.let(helper->params[i], args[i], *last);
    note(tree, level, nullptr);
    return tree;
  }

  // `inputs` are those of the variable's value as a whole.
  Inputs as_choice(Var* var, Inputs inputs) {
    const Local& local = locals_[var];
    Expr* value = local.let->bindings[0].value;
    if (local.let->kind != Kind::Let || var->inlining == Inlining::Never || !may_choose(value)) return inputs;
    Choice choice{.var = var, .tree = value, .changes_at = inputs.level};
    if (helper_of(value) != nullptr) choice.tree = with_helper_inlined(value, local.level);
    find_leaves(choice.tree, choice.leaves);
    if (choice.leaves.size() < 2 || choice.leaves.size() > kMostOutcomes) return inputs;
    Inputs of_leaves{floor_};
    for (Expr** leaf : choice.leaves) add(of_leaves, *leaf);
    if (of_leaves.level >= inputs.level || !of_leaves.choices.empty()) return inputs;
    for_each_node(choice.tree, [&](const Expr* node) {
      for (const Binding& binding : node->bindings) locals_[binding.var].is_inside_choice = true;
    });
    return {of_leaves.level, {&choices_.emplace_back(std::move(choice))}};
  }

  void add(Inputs& inputs, const Expr* expr, const Expr* own_let = nullptr) {
    for (Var* var : free_variables(expr)) {
      if (own_let != nullptr && locals_[var].let == own_let) continue;
      const Inputs& more = inputs_of(var);
      inputs.level = std::max(inputs.level, more.level);
      for (Choice* choice : more.choices) {
        if (std::ranges::count(inputs.choices, choice) == 0) inputs.choices.push_back(choice);
      }
    }
  }

  const Inputs& inputs_of(Var* var) {
    Local& local = locals_[var];
    if (local.inputs) return *local.inputs;
    local.inputs = {local.level};
    Inputs inputs{floor_};
    if (local.whole != nullptr) {
      add(inputs, definitions_[var]);
      return inputs.choices.empty() ? *local.inputs : *(local.inputs = std::move(inputs));
    }
    if (local.let == nullptr || var->usage.is_join) return *local.inputs;
    for (const Binding& binding : local.let->bindings) {
      if (!is_small(binding.value)) return *local.inputs;
      add(inputs, binding.value, local.let);
    }
    const bool is_shared_work = std::ranges::any_of(
        local.let->bindings, [&](const Binding& binding) { return is_shared(binding.var, binding.value); });
    if (is_shared_work && !inputs.choices.empty()) return *local.inputs;
    return *(local.inputs = as_choice(var, std::move(inputs)));
  }

  bool is_choice(Var* var) {
    if (locals_[var].let == nullptr || !may_choose(definitions_[var])) return false;
    const std::vector<Choice*>& choices = inputs_of(var).choices;
    return !choices.empty() && choices[0]->var == var;
  }

  // Takes the lets of choices out of `expr`, so that they can be bound outside the call that it is a part of.
  //
  //   let t = (let r = choice in a) in f t   =>   let r = choice in let t = a in f t
  std::vector<Expr*> lift_choices(Expr*& expr) {
    Expr* const node = expr;
    std::vector<Expr*> lifted;
    for (auto& [var, value] : node->bindings) {
      if (may_choose(value)) continue;
      if (node->kind == Kind::Let && !var->usage.is_join) {
        lifted = lift_choices(value);
      } else {
        lift_within(value);
      }
      definitions_[var] = value;
    }
    for (Alt& alt : node->alts) lift_within(alt.body);
    if (node->body == nullptr) return lifted;

    const bool is_lifted = node->kind == Kind::Let && is_choice(node->bindings[0].var);
    const bool is_open = is_let(node) || (node->kind == Kind::Lam && is_one_shot(node));
    std::vector<Var*> bound;
    if (is_lifted) {
      lifted.push_back(node);
    } else {
      for_each_binder(*node, [&](Var* var) { bound.push_back(var); });
    }
    std::vector<Expr*> held;
    for (Expr* let : lift_choices(node->body)) {
      const std::vector<Var*> used = free_variables(let->bindings[0].value);
      const bool is_held = !is_open || std::ranges::find_first_of(used, bound) != used.end();
      (is_held ? held : lifted).push_back(let);
      if (is_held) bound.push_back(let->bindings[0].var);
    }
    put_back(held, node->body);
    if (is_lifted) expr = node->body;
    has_changed_ = has_changed_ || is_lifted;
    return lifted;
  }

  void lift_within(Expr*& expr) {
    Expr*& inside = expr->kind == Kind::Lam ? expr->body : expr;
    put_back(lift_choices(inside), inside);
  }

  static void put_back(const std::vector<Expr*>& lets, Expr*& expr) {
    for (Expr* let : std::views::reverse(lets)) let->body = std::exchange(expr, let);
  }

  // A list that is cheap to make is not worth sharing.
  bool is_shared(const Var* var, const Expr* value) {
    return (var->usage.count != 1 || var->usage.is_repeated) && work_.is_expensive(value) &&
           (!work_.makes_list(value) || is_costly_list(value, work_));
  }

  // What a call gives, also through compositions and partial applications.
  Yield::Kind yield_of(const Expr* expr, size_t args) {
    expr = after_lets(expr);
    const Var* head = head_of(expr);
    if (head == nullptr) return Yield::Kind::Unknown;
    args += expr->args.size();
    if (is_library_name(head, "Lazuli.Base..") && args == 3 && !expr->args.empty())
      return yield_of(expr->args[0], 1);
    if (head->yield.args == args && head->yield.kind != Yield::Kind::Unknown) return head->yield.kind;
    const bool is_partial = locals_[head].let != nullptr && locals_[head].let->kind == Kind::Let;
    return is_partial ? yield_of(definitions_[head], args) : Yield::Kind::Unknown;
  }

  void find_calls(Expr*& expr, const Var* name) {
    if (after_lets(expr)->kind == Kind::App && split(expr, name)) return;
    for (auto& [var, value] : expr->bindings) find_calls(value, var);
    if (expr->body != nullptr) find_calls(expr->body, is_let(expr) ? name : nullptr);
    for (Alt& alt : expr->alts) find_calls(alt.body, nullptr);
  }

  bool split(Expr*& call, const Var* name) {
    const Yield::Kind yield = yield_of(call, 0);
    if (yield == Yield::Kind::Unknown || !is_small(call) || !work_.is_expensive(call)) return false;
    if (work_.makes_list(call) &&
        (!is_costly_list(call, work_) || (name != nullptr && locals_[name].is_fused)))
      return false;
    Inputs inputs{floor_};
    add(inputs, call);
    size_t outcomes = 1;
    for (const Choice* choice : inputs.choices) {
      outcomes *= choice->leaves.size();
      if (choice->changes_at <= inputs.level || outcomes > kMostOutcomes ||
          !forces_soon(call, choice->var, definitions_))
        return false;
    }
    if (inputs.choices.empty()) return false;
    const size_t size = outcomes * code_size(with_inputs(call, {}), kMostCopiedSize);
    if (size > room_) return false;
    room_ -= size;
    splits_.emplace_back(&call, branch(call, yield, inputs.choices, {}));
    return true;
  }

  Expr* branch(Expr* call, Yield::Kind yield, const std::vector<Choice*>& choices, const Picks& picks) {
    if (picks.size() < choices.size()) {
      Choice& choice = *choices[picks.size()];
      take_up(choice);
      return by_tag(choice, [&](Expr* outcome) {
        Picks more = picks;
        more.push_back({choice.var, outcome});
        return branch(call, yield, choices, more);
      });
    }
    Expr* copy = clone(program_, with_inputs(call, picks));
    if (yield == Yield::Kind::List) {
      int64_t items = has_small_items(copy, work_) ? kMostSmallItems : kMostOtherItems;
      for (const Choice* choice : choices) items /= std::ssize(choice->outcomes);
      const auto [shared, reader] = keep_start(program_, copy, items, work_, Remade::All);
      return program_.let_rec({shared.begin(), shared.end()}, reader);
    }
    Var* result = program_.new_var("t");
    return program_.let(result, copy, program_.ref(result));
  }

  // The expression inside `bindings` and all that must be copied with it. It shares their nodes.
  Expr* with_inputs(Expr* expr, std::vector<Binding> bindings) {
    for (std::vector<Var*> left = free_variables(expr); !left.empty();) {
      Var* var = left.back();
      left.pop_back();
      const bool is_copied = locals_[var].is_inside_choice || !inputs_of(var).choices.empty();
      if (!is_copied || std::ranges::count(bindings, var, &Binding::var) > 0) continue;
      if (is_choice(var)) continue;
      bindings.push_back({var, program_.add(*definitions_[var])});
      std::ranges::copy(free_variables(definitions_[var]), std::back_inserter(left));
    }
    return program_.let_rec(std::move(bindings), expr);
  }

  void take_up(Choice& choice) {
    if (choice.tag != nullptr) return;
    choice.tag = program_.new_var("tag");
    for (Expr** leaf : choice.leaves) {
      Expr* outcome = clone(program_, with_inputs(*leaf, {}));
      if (is_shared(choice.var, outcome)) {
        choice.costly_outcomes.push_back({program_.new_var("outcome"), outcome});
        outcome = program_.ref(choice.costly_outcomes.back().var);
      }
      choice.outcomes.push_back(outcome);
    }
  }

  Expr* by_tag(const Choice& choice, absl::FunctionRef<Expr*(Expr*)> use) {
    std::vector<Alt> alts;
    for (Expr* outcome : choice.outcomes)
      alts.push_back({.kind = Alt::Kind::Word, .word = std::ssize(alts), .body = use(outcome)});
    alts.back().kind = Alt::Kind::Default;
    Var* number = program_.new_var("n", Rep::Word);
    Expr* chosen = program_.case_of(program_.ref(number), program_.new_var("_", Rep::Word), std::move(alts));
    return force(program_, program_.ref(choice.tag), program_.new_var("_"), chosen, program_.word_box,
                 {number});
  }

  void bind_tag(const Choice& choice) {
    for (int64_t i = 0; Expr * *leaf : choice.leaves)
      *leaf = program_.con(program_.word_box, {program_.word(i++)});
    Expr* let = locals_[choice.var].let;
    let->kind = Kind::LetRec;
    let->bindings = choice.costly_outcomes;
    let->bindings.push_back({choice.tag, choice.tree});
    let->bindings.push_back({choice.var, by_tag(choice, [](Expr* outcome) { return outcome; })});
  }

  Program& program_;
  LongWork work_;
  VarTable<const Expr*> definitions_;
  VarTable<Local> locals_;
  std::deque<Choice> choices_;
  std::vector<std::pair<Expr**, Expr*>> splits_;
  Level floor_ = 0;
  size_t room_ = 0;
  bool has_choice_ = false;
  bool has_changed_ = false;
};

}  // namespace

bool split_choices(Program& program) {
  Splitter splitter(program);
  for (Binding& global : program.globals) {
    if (!global.var->is_library) splitter.global(global);
  }
  return splitter.has_changed();
}

}  // namespace lazuli::core
