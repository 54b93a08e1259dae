// The simplifier's main loop, and its rules for bindings.
//
//   let x = atom in b                    =>  b[atom/x]
//   let x = e in b                       =>  b[e/x]        if x occurs once, and no work is repeated
//   let x = e in b                       =>  let x _ = e in b[x 0/x]      if x is only ever b's result
//   K[let j x = e in b]                  =>  let j x = K[e] in K[b]       if j is a join point
//   let x = (let y = e in value) in b    =>  let y = e in let x = value in b
//   let x = e in b                       =>  case e of x -> b             if e is cheap and cannot fail

#include "core/occurrences.h"
#include "core/simplifier.h"
#include "core/speculation.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

// A pass may copy this much code into one global. One that runs out, as it will if it recurses through a data
// type, takes only INLINE functions from then on.
constexpr size_t kBaseFuel = 4000;
constexpr size_t kFuelPerNode = 12;
constexpr size_t kMostFuel = 60000;

// The longest chain of primitives and selections that is run early to expose a value.
constexpr size_t kMostEagerSteps = 24;

bool moves_to_its_occurrence(const Var* var, const Expr* value) {
  const Usage& usage = var->usage;
  if (usage.count != 1 || usage.is_copied || var->inlining == Inlining::Never) return false;
  if (value->kind != Kind::Lam) return !usage.is_repeated;
  return !usage.is_repeated || (usage.fewest_args >= value->params.size() && !is_loop_exit(var));
}

// Such as `flip` or `(.)`: it only applies its parameters to each other.
bool is_combinator(const Expr* value) {
  constexpr size_t kMostSize = 20;
  if (value->kind != Kind::Lam || code_size(value, kMostSize) > kMostSize) return false;
  bool is_plain = true;
  for_each_node(value, [&](const Expr* node) {
    is_plain = is_plain && (node->kind == Kind::Var ? !node->var->is_global
                                                    : node->kind == Kind::Lam || node->kind == Kind::App ||
                                                          node->kind == Kind::Let);
    for (const Var* param : node->params) is_plain = is_plain && !param->is_one_shot && !param->is_action;
  });
  return is_plain;
}

// The box that some result of `expr` is seen to be. A join point counts only once a jump to it is met: one
// whose jumps were all inlined may have come from an expression of another type.
const Constructor* result_box(const Expr* expr, std::vector<Binding>& joins) {
  for (; is_let(expr); expr = expr->body) {
    const Binding& binding = expr->bindings[0];
    if (binding.var->usage.is_join && binding.value->kind == Kind::Lam) joins.push_back(binding);
  }
  if (expr->kind == Kind::Con) return is_box(expr->constructor) ? expr->constructor : nullptr;
  if (expr->kind == Kind::App) {
    const auto join = std::ranges::find(joins, head_of(expr), &Binding::var);
    if (join == joins.end()) return nullptr;
    const Expr* body = join->value->body;
    joins.erase(join);
    return result_box(body, joins);
  }
  for (const Alt& alt : expr->alts) {
    if (const Constructor* box = result_box(alt.body, joins)) return box;
  }
  return nullptr;
}

}  // namespace

void simplify(Program& program, Phase phase) { Simplifier(program, phase).run(); }

void Simplifier::run() {
  for (const auto& [var, value] : program_.globals) {
    if (value->kind == Kind::Lam) facts_[var] = {.value = value, .is_evaluated = true};
  }
  std::vector<Binding> output;
  for (const Binding& binding : program_.globals) global(binding, output);
  program_.globals = std::move(output);
}

// A constant lives as long as the job, so one that is used once, by code that runs once, moves there.
void Simplifier::global(const Binding& binding, std::vector<Binding>& output) {
  const auto& [var, value] = binding;
  if (phase_ == Phase::Own && var->is_library) {
    if (is_combinator(value)) record(var, value);
    output.push_back(binding);
    return;
  }
  const Usage& usage = var->usage;
  const bool is_plain = phase_ != Phase::Own && !usage.is_loop_breaker && !usage.is_repeated &&
                        var != program_.entry && !fuses(var) && !is_cold(var);
  if (is_plain && !is_atom(value) && moves_to_its_occurrence(var, value) &&
      (value->kind != Kind::Lam || usage.fewest_args >= value->params.size())) {
    facts_[var] = {.pending = value};
    moved_nodes_ += usage.nodes;
    var->is_global = false;
    return;
  }
  global_ = var;
  is_cold_ = is_cold(var);

  fuel_ = var->is_overgrown ? usage.nodes / 8
                            : kBaseFuel + std::min(kFuelPerNode * (usage.nodes + moved_nodes_), kMostFuel);
  const size_t first = output.size();
  bind_member(binding, output);
  for (size_t i = first; i < output.size(); ++i) {
    Var* member = output[i].var;
    const bool is_qualified = member->name.find('.') != std::string::npos;
    if (!std::exchange(member->is_global, true) && !is_qualified) {
      member->name = var->name + "." + member->name;
      member->is_library = var->is_library;
    }
  }
  frames_.clear();
}

Expr* Simplifier::block(Expr* expr, const Frame* frames) {
  Expr* result = nullptr;
  Expr** outer_hole = std::exchange(hole_, &result);
  const size_t mark = assumptions_.size();
  for (Step step{expr, frames}; step.focus != nullptr;) step = reduce(step.focus, step.frames);
  retract(mark);
  hole_ = outer_hole;
  return result;
}

Simplifier::Step Simplifier::reduce(Expr* expr, const Frame* frames) {
  switch (expr->kind) {
    case Kind::Var:
      return variable(expr, frames);
    case Kind::App:
      return {expr->body, apply(std::move(expr->args), frames)};
    case Kind::Lam:
      return lambda(expr, frames);
    case Kind::Let:
      if (expr->bindings[0].var->usage.is_join && expr->bindings[0].var->usage.count > 1)
        frames = share(frames, expr);
      bind(expr->bindings[0].var, expr->bindings[0].value, frames);
      return {expr->body, frames};
    case Kind::LetRec: {
      Expr* body = expr->body;
      bind_recursive(expr, frames);
      return {body, frames};
    }
    case Kind::Case:
      return {
          expr->body,
          push({.kind = Frame::Kind::Select, .node = expr, .next = expr->alts.empty() ? nullptr : frames})};
    case Kind::Con:
    case Kind::Tuple:
      return constructor(expr, frames);
    case Kind::Prim:
      return primitive(expr, frames);
    default:
      return rebuild(expr, frames);
  }
}

Simplifier::Step Simplifier::close(Expr* expr) {
  *hole_ = expr;
  return {};
}

void Simplifier::emit(Expr* node, Expr*& hole) {
  *hole_ = node;
  hole_ = &hole;
}

// The facts of `var`, to be changed for the rest of the branch only.
Simplifier::Facts& Simplifier::assume(const Var* var) {
  assumptions_.emplace_back(var, facts_[var]);
  return facts_[var];
}

void Simplifier::retract(size_t mark) {
  for (; assumptions_.size() > mark; assumptions_.pop_back()) {
    facts_[assumptions_.back().first] = assumptions_.back().second;
  }
}

Expr* Simplifier::resolve(Expr* atom) {
  while (atom->kind == Kind::Var && facts_[atom->var].substitute != nullptr)
    atom = facts_[atom->var].substitute;
  return atom;
}

// The atom as output. If it is pending, its binding is made here.
Expr* Simplifier::materialise(Expr* atom) {
  atom = resolve(atom);
  if (atom->kind != Kind::Var || facts_[atom->var].pending == nullptr) return atom;
  bind_input(atom->var, std::exchange(facts_[atom->var].pending, nullptr));
  return resolve(atom);
}

void Simplifier::materialise(std::vector<Expr*>& atoms) {
  for (Expr*& atom : atoms) atom = materialise(atom);
}

void Simplifier::substitute(Var* var, Expr* atom) {
  facts_[var].substitute = atom;
  if (atom->kind != Kind::Var) return;
  atom->var->usage.count += std::max(var->usage.count, 1U) - 1;
  atom->var->usage.is_copied |= var->usage.is_copied;
}

void Simplifier::bind(Var* var, Expr* value, const Frame*& frames) {
  if (var->usage.count == 0) return;
  value = resolve(value);
  if (value->kind == Kind::Var && facts_[value->var].pending != nullptr) {
    bind(var, std::exchange(facts_[value->var].pending, nullptr), frames);
  } else if (is_atom(value)) {
    substitute(var, value);
  } else if (moves_to_its_occurrence(var, value)) {
    facts_[var].pending = value;
  } else if (can_be_join(var, value)) {
    bind_join(var, value, frames);
  } else {
    bind_input(var, value);
  }
}

void Simplifier::bind_input(Var* var, Expr* value) {
  // A constructor's fields are bound here at once. Floating them out of a long list would take quadratic
  // time.
  if (value->kind == Kind::Con) materialise(value->args);
  bind_output(var, block(value, nullptr));
}

void Simplifier::bind_join(Var* var, Expr* value, const Frame*& frames) {
  frames = share(frames, nullptr);
  if (value->kind != Kind::Lam) {
    value = program_.lam({program_.new_var("_", Rep::Word)}, value);
    facts_[var].was_thunk = true;
  }
  value->body = block(value->body, frames);
  var->usage.is_join = facts_[var].is_join = true;
  record(var, value);
  Expr* let = program_.let(var, value, nullptr);
  emit(let, let->body);
}

void Simplifier::bind_output(Var* var, Expr* value) {
  var->usage.is_join = false;
  const bool may_change = var->inlining != Inlining::Never;
  if (may_change) value = float_prefix(value);
  if (is_atom(value)) {
    substitute(var, value);
  } else if (may_change && !is_value(value) &&
             can_speculate(value, [&](const Var* v) { return is_evaluated(v); })) {
    std::vector<Binding> joins;
    const Constructor* box = result_box(value, joins);
    Expr* node = force(program_, value, var, nullptr, box,
                       box != nullptr ? new_field_vars(program_, box) : std::vector<Var*>{});
    facts_[var].is_evaluated = true;
    assume_match(var, node, node->alts[0]);
    emit(node, node->alts[0].body);
  } else {
    record(var, value);
    Expr* let = program_.let(var, value, nullptr);
    emit(let, let->body);
  }
}

// If only bindings and cheap steps come before a value, moves them to the current block and gives the value.
Expr* Simplifier::float_prefix(Expr* value) {
  const IsEvaluated known = [&](const Var* var) { return is_evaluated(var); };
  Expr** rest = &value;
  for (size_t steps = 0;;) {
    if (is_let(*rest)) {
      rest = &(*rest)->body;
    } else if ((*rest)->kind == Kind::Case && ++steps <= kMostEagerSteps &&
               can_speculate_step(*rest, known)) {
      rest = &(*rest)->alts[0].body;
    } else {
      break;
    }
  }
  if (rest == &value || !(is_value(*rest) || is_atom(*rest))) return value;
  Expr* result = *rest;
  emit(value, *rest);
  return result;
}

void Simplifier::bind_recursive(Expr* expr, const Frame*& frames) {
  const bool are_joins = expr->bindings[0].var->usage.is_join;
  if (are_joins) frames = share(frames, expr);
  for (const auto& [var, value] : expr->bindings) {
    if (value->kind == Kind::Lam) facts_[var] = {.value = value, .is_evaluated = true, .is_join = are_joins};
  }
  if (are_joins) {
    for (const auto& [var, value] : expr->bindings) {
      value->body = block(value->body, frames);
      record(var, value);
    }
  } else {
    for (const Binding& binding : std::exchange(expr->bindings, {})) bind_member(binding, expr->bindings);
  }
  emit(expr, expr->body);
}

// Adds a global, or a member of a recursive group, to `group`, after any bindings that float out of it.
void Simplifier::bind_member(const Binding& binding, std::vector<Binding>& group) {
  Var* var = binding.var;
  Expr* value = block(binding.value, nullptr);
  const Expr* rest = value;
  while (is_let(rest)) rest = rest->body;
  const bool is_fixed =
      var->inlining == Inlining::Never || var->usage.is_loop_breaker || var == program_.entry;
  if (is_value(rest) || is_atom(rest)) {
    for (; is_let(value); value = value->body) {
      group.insert(group.end(), value->bindings.begin(), value->bindings.end());
    }
  }
  if (is_atom(value) && !is_fixed) {
    substitute(var, value);
    if (phase_ != Phase::Own || !var->is_global) return;  // The library may mention it still.
  }
  record(var, value);
  group.push_back({var, value});
}

void Simplifier::record(Var* var, const Expr* value) {
  Facts& facts = facts_[var];
  const bool is_open = var->inlining != Inlining::Never && !var->usage.is_loop_breaker;
  facts.is_evaluated = is_value(value);
  if (value->kind == Kind::Lam || (value->kind == Kind::Con && is_open)) facts.value = value;
  facts.diverges = diverges(value->kind == Kind::Lam ? value->body : value);
  facts.can_inline = is_open && value->kind == Kind::Lam;
}

// Whether `expr` is seen to end in an error, without a search of its branches. An error behind a barrier or
// an action does not count: the job may end before it, and nothing may be evaluated early on its account.
bool Simplifier::diverges(const Expr* expr) {
  while (is_let(expr) || expr->kind == Kind::Case) {
    if (is_let(expr)) {
      expr = expr->body;
      continue;
    }
    if (is_barrier(expr->body) || runs_action(expr)) return false;
    if (expr->alts.size() != 1) return expr->alts.empty();
    expr = expr->alts[0].body;
  }
  if (expr->kind == Kind::Prim) return expr->primitive == Primitive::Raise;
  const Var* head = head_of(expr);
  if (head == nullptr || !facts_[head].diverges) return false;
  const Facts& facts = facts_[head];
  return facts.value == nullptr || facts.was_thunk || expr->args.size() >= facts.value->params.size();
}

}  // namespace lazuli::core
