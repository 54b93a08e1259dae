// The simplifier's rules for variables, calls and primitives.
//
//   (\x -> b) a       =>  let x = a in b
//   f a               =>  (a copy of f's lambda) a      if inlining.h says so
//   f a               =>  \y -> f a y                   if f takes two arguments
//   \x -> \y -> b     =>  \x y -> b
//   K[f a]            =>  case f a of {}                if f always fails
//   Spark x           =>  0                             if x has been evaluated

#include "core/constant_folding.h"
#include "core/occurrences.h"
#include "core/simplifier.h"
#include "core/traverse.h"

namespace lazuli::core {

const Simplifier::Frame* Simplifier::apply(std::vector<Expr*> args, const Frame* next) {
  if (args.empty()) return next;
  if (is(next, Frame::Kind::Apply)) {
    args.insert(args.end(), next->args.begin(), next->args.end());
    next = next->next;
  }
  return push({.kind = Frame::Kind::Apply, .args = std::move(args), .next = next});
}

const Simplifier::Frame* Simplifier::drop_arguments(const Frame* frame, size_t count) {
  return apply({frame->args.begin() + static_cast<ptrdiff_t>(count), frame->args.end()}, frame->next);
}

Simplifier::Step Simplifier::variable(Expr* atom, const Frame* frames) {
  atom = resolve(atom);
  if (atom->kind != Kind::Var) return {atom, frames};
  Facts& facts = facts_[atom->var];
  if (facts.pending != nullptr) return {std::exchange(facts.pending, nullptr), frames};
  if (facts.is_join) return jump(atom, frames);
  if (facts.diverges && facts.value == nullptr)
    return close(program_.case_of(atom, program_.new_var("_"), {}));
  const bool is_function = facts.value != nullptr && facts.value->kind == Kind::Lam;
  return is_function && is(frames, Frame::Kind::Apply) ? call(atom, frames) : rebuild(atom, frames);
}

Simplifier::Step Simplifier::lambda(Expr* expr, const Frame* frames) {
  if (is(frames, Frame::Kind::Apply)) return beta(expr, frames);
  Expr* body = expr->body = block(expr->body, nullptr);
  if (body->kind == Kind::Lam && !has_unboxed_parameter(expr)) {
    expr->params.insert(expr->params.end(), body->params.begin(), body->params.end());
    expr->body = body->body;
  }
  return rebuild(expr, frames);
}

Simplifier::Step Simplifier::beta(Expr* expr, const Frame* frame) {
  const size_t count = std::min(expr->params.size(), frame->args.size());
  const std::vector<Var*> params = std::move(expr->params);
  expr->params.assign(params.begin() + static_cast<ptrdiff_t>(count), params.end());
  const bool is_partial = !expr->params.empty();
  const Frame* frames = drop_arguments(frame, count);
  for (size_t i = 0; i < count; ++i) {
    if (is_partial) {
      params[i]->usage.is_repeated |= !is_one_shot(expr);
      params[i]->usage.is_only_result = false;
    }
    params[i]->is_evaluated = params[i]->is_one_shot = false;
    bind(params[i], frame->args[i], frames);
  }
  return {is_partial ? expr : expr->body, frames};
}

Simplifier::Step Simplifier::jump(Expr* join, const Frame* frames) {
  const Facts& facts = facts_[join->var];
  std::vector<Expr*> args;
  if (facts.was_thunk) {
    args = {program_.word(0)};
  } else {
    args.assign(frames->args.begin(), frames->args.begin() + std::ssize(facts.value->params));
  }
  const Frame* frame = apply(std::move(args), nullptr);
  if (Expr* copy = unfold(join->var, frame)) return {copy, frame};
  return rebuild(join, frame);
}

Simplifier::Step Simplifier::call(Expr* function, const Frame* frame) {
  const Facts& facts = facts_[function->var];
  const size_t arity = facts.value->params.size();
  if (frame->args.size() < arity) return expand_partial_call(function, frame);
  if (fuses(function->var)) return fuse(function, frame);
  // Of the functions that always fail, only the wrappers that unbox their numbers are worth copying.
  if (!facts.diverges || (function->var->inlining == Inlining::Always && phase_ >= Phase::Main)) {
    if (Expr* copy = unfold(function->var, frame)) return {copy, frame};
  }
  if (!facts.diverges && (frame->args.size() == arity || !has_unboxed_parameter(facts.value)))
    return rebuild(function, frame);
  std::vector<Expr*> args(frame->args.begin(), frame->args.begin() + static_cast<ptrdiff_t>(arity));
  materialise(args);
  Expr* result = program_.app(function, std::move(args));
  if (facts.diverges) return close(program_.case_of(result, program_.new_var("_"), {}));
  return rebuild(result, drop_arguments(frame, arity));
}

Simplifier::Step Simplifier::expand_partial_call(Expr* function, const Frame* frame) {
  const std::vector<Var*>& all = facts_[function->var].value->params;
  std::vector<Var*> params = clone_vars(program_, {all.begin() + std::ssize(frame->args), all.end()});
  for (Var* param : params) param->usage = {.count = 1};
  std::vector<Expr*> args = frame->args;
  if (!std::ranges::all_of(params, &Var::is_one_shot)) materialise(args);
  for (Var* param : params) args.push_back(program_.ref(param));
  return {program_.lam(std::move(params), program_.app(function, std::move(args))), frame->next};
}

// A copy of the function to use for this call, or null if the call should stay.
Expr* Simplifier::unfold(Var* function, const Frame* frame) {
  if (!facts_[function].can_inline) return nullptr;
  const Guidance& advice = guidance(function);
  if (global_->is_overgrown && function->inlining != Inlining::Always) return nullptr;
  CallSite site{.phase = phase_, .is_cold = is_cold_ || (function->is_global && is_cold(function))};
  for (size_t i = 0; i < advice.params.size(); ++i) site.args.push_back(interest(frame->args[i]));
  site.result.function = frame->args.size() > advice.params.size();
  site.result.constructor = !site.result.function && is(frame->next, Frame::Kind::Select) &&
                            !frame->next->node->alts.empty() &&
                            frame->next->node->alts[0].kind == Alt::Kind::Con;
  site.result.list = !site.result.function && is(frame->next, Frame::Kind::Fold);
  if (!should_inline(function, advice, site)) return nullptr;
  if (advice.size >= fuel_) {
    global_->is_overgrown = true;
    return nullptr;
  }
  fuel_ -= advice.size + 1;
  return analyse_occurrences(program_, clone(program_, facts_[function].value));
}

const Guidance& Simplifier::guidance(const Var* function) {
  Facts& facts = facts_[function];
  if (facts.guidance == nullptr) facts.guidance = &guidance_.emplace_back(study(facts.value));
  return *facts.guidance;
}

Interest Simplifier::value_interest(const Expr* value) {
  const auto is_function = [&](Expr* field) {
    field = resolve(field);
    if (field->kind != Kind::Var) return false;
    const Expr* known =
        facts_[field->var].pending != nullptr ? facts_[field->var].pending : facts_[field->var].value;
    return known != nullptr && known->kind == Kind::Lam;
  };
  const bool is_constructor = value->kind == Kind::Con;
  return {.constructor = is_constructor,
          .literal = is_literal(value),
          .function = value->kind == Kind::Lam || (is_constructor && is_product(value->constructor) &&
                                                   std::ranges::any_of(value->args, is_function))};
}

// What an argument, or a pending expression, is seen to be.
Interest Simplifier::interest(Expr* expr) {
  while (is_let(expr)) expr = expr->body;
  expr = resolve(expr);
  if (expr->kind == Kind::Var) {
    const Facts& facts = facts_[expr->var];
    if (facts.pending != nullptr) return interest(facts.pending);
    return facts.value != nullptr ? value_interest(facts.value) : Interest{};
  }
  if (expr->kind != Kind::App) return value_interest(expr);
  const Var* head = head_of(resolve(expr->body));
  if (head == nullptr || facts_[head].value == nullptr) return {};
  const size_t arity = facts_[head].value->params.size();
  if (expr->args.size() != arity) return {.function = expr->args.size() < arity};
  if (fuses(head)) return {.list = head->role != Role::Foldr};
  return {.list = facts_[head].can_inline && guidance(head).result.list};
}

Simplifier::Step Simplifier::primitive(Expr* expr, const Frame* frames) {
  materialise(expr->args);
  const Expr* first = expr->args[0];
  const Expr* value = first->kind == Kind::Var ? facts_[first->var].value : first;
  switch (expr->primitive) {
    case Primitive::Raise:
      return close(expr);
    case Primitive::ConstructorIndex:
      if (value != nullptr && value->kind == Kind::Con)
        return {program_.word(value->constructor->index), frames};
      break;
    case Primitive::Spark:
      if (first->kind != Kind::Var || is_evaluated(first->var)) return {program_.word(0), frames};
      break;
    case Primitive::Sub:
      if (Expr* difference = known_difference(first, expr->args[1])) return {difference, frames};
      [[fallthrough]];
    default:
      if (Expr* folded = fold_constants(program_, expr)) return {folded, frames};
  }
  return rebuild(expr, frames);
}

// Gives the frames an expression that is already output.
Simplifier::Step Simplifier::rebuild(Expr* expr, const Frame* frames) {
  if (Expr* result = existing_result(expr)) return {result, frames};
  if (frames == nullptr) return close(expr);
  if (frames->kind == Frame::Kind::Select) return select(expr, frames);
  if (frames->kind == Frame::Kind::Fold) return leave_fold(expr, frames);
  if (is_atom(expr) && expr->kind != Kind::Var) return close(unreachable());
  if (expr->kind != Kind::Var) {
    Var* function = program_.new_var("f");
    Expr* node = force(program_, expr, function, nullptr);
    emit(node, node->alts[0].body);
    expr = program_.ref(function);
  }
  std::vector<Expr*> args = frames->args;
  materialise(args);
  return rebuild(program_.app(expr, std::move(args)), frames->next);
}

}  // namespace lazuli::core
