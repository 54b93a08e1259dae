#include "core/plain_lists.h"

#include <initializer_list>
#include <string_view>

#include "core/traverse.h"

namespace lazuli::core {
namespace {

constexpr int kMostSteps = 2000;

// Stands for an argument that has been found to be plain.
constexpr const Expr* kPlain = nullptr;

bool starts_with_any(std::string_view name, std::initializer_list<std::string_view> starts) {
  return std::ranges::any_of(starts, [&](std::string_view start) { return name.starts_with(start); });
}

bool is_range(std::string_view name, bool admits_integers) {
  return starts_with_any(name, {"Lazuli.Enum.Enum.Int.enumFrom", "Lazuli.Enum.Enum.Char.enumFrom"}) ||
         (admits_integers && name.starts_with("Lazuli.Enum.Enum.Integer.enumFrom"));
}

bool is_integer_method(const Var* var) {
  return var->is_global && var->is_library &&
         starts_with_any(var->name, {"Lazuli.Num.Num.Integer.", "Lazuli.Ord.Eq.Integer.",
                                     "Lazuli.Ord.Ord.Integer.", "Lazuli.Real.Integral.Integer."});
}

}  // namespace

PlainLists::PlainLists(const Program& program, LongWork& work) : work_(work) {
  for (const auto& [var, value] : program.globals) globals_[var] = value;
}

bool PlainLists::is_plain(const Var* name, const Expr* list, Reader reader) {
  if (is_part_[name]) return true;
  reader_ = reader;
  locals_.clear();
  parts_.clear();
  note_floatable(list);
  steps_left_ = kMostSteps;
  if (!gives_one(list, {})) return false;
  for (const Var* part : parts_) is_part_[part] = true;
  return true;
}

void PlainLists::note_floatable(const Expr* expr) {
  for (; expr->kind == Kind::Let; expr = expr->body) {
    locals_[expr->bindings[0].var] = {expr->bindings[0].value, true};
    note_floatable(expr->bindings[0].value);
  }
}

bool PlainLists::gives_one(const Expr* function, Arguments arguments) {
  if (function == kPlain) return true;
  if (--steps_left_ < 0) return false;
  function = after_lets(function);
  if (function->kind == Kind::App) {
    arguments.insert(arguments.begin(), function->args.begin(), function->args.end());
    return gives_one(function->body, std::move(arguments));
  }
  if (function->kind == Kind::Lam) {
    return function->params.size() == arguments.size() &&
           std::ranges::all_of(arguments, [&](const Expr* each) { return is_arithmetic(each, 0); }) &&
           gives_one(function->body, {});
  }
  if (function->kind != Kind::Var) return false;
  if (function->var->is_global && function->var->is_library)
    return library_gives_one(function->var->name, arguments);
  // GHC inlines one of the program's own functions if it is used once, and not exported. Of any other, that
  // cannot be told.
  const Var& own = *function->var;
  if (reader_ == Reader::FusedByGhc &&
      (own.usage.count != 1 || own.is_exported || own.inlining == Inlining::Never))
    return false;
  const Expr* value = definition(function->var, arguments.size(), /*is_list=*/true);
  return value != nullptr && gives_one(value, std::move(arguments));
}

bool PlainLists::library_gives_one(std::string_view name, const Arguments& arguments) {
  const bool is_fused = reader_ == Reader::FusedByGhc;
  if (is_range(name, is_fused))
    return std::ranges::all_of(arguments, [&](const Expr* each) { return is_arithmetic(each, 0); });
  const auto is = [&](std::string_view function, size_t count) {
    return name == function && arguments.size() == count;
  };
  if (is("Lazuli.Base.$", 2)) return gives_one(arguments[0], {arguments[1]});
  if (is("Lazuli.Base..", 3))
    return gives_one(arguments[1], {arguments[2]}) && gives_one(arguments[0], {kPlain});
  if (is("Lazuli.List.iterate", 2)) return is_arithmetic(arguments[0], 1) && is_arithmetic(arguments[1], 0);
  const bool is_step = (is_fused ? is("Lazuli.List.filter", 2) && is_arithmetic(arguments[0], 1)
                                 : is("Lazuli.List.init", 1) || is("Lazuli.List.tail", 1)) ||
                       (is("Lazuli.List.take", 2) && is_arithmetic(arguments[0], 0)) ||
                       (is("Lazuli.List.map", 2) && is_arithmetic(arguments[0], 1));
  return is_step && gives_one(arguments.back(), {});
}

bool PlainLists::is_arithmetic(const Expr* expr, size_t arguments) {
  if (expr == kPlain || --steps_left_ < 0) return false;
  if (work_.fails(expr)) return true;
  expr = after_lets(expr);
  if (!std::ranges::all_of(expr->args, [&](const Expr* each) { return is_arithmetic(each, 0); }))
    return false;
  switch (expr->kind) {
    case Kind::Var: {
      if (reader_ == Reader::FusedByGhc && is_integer_method(expr->var)) return true;
      const Expr* value = definition(expr->var, arguments, /*is_list=*/false);
      return value != nullptr ? is_arithmetic(value, arguments) : arguments == 0;
    }
    case Kind::App:
      return is_arithmetic(expr->body, arguments + expr->args.size());
    case Kind::Lam:
      return arguments < expr->params.size() || is_arithmetic(expr->body, arguments - expr->params.size());
    case Kind::Case:
      return is_arithmetic(expr->body, 0) && std::ranges::all_of(expr->alts, [&](const Alt& alt) {
               return is_arithmetic(alt.body, arguments);
             });
    default:
      return arguments == 0 && !work_.may_loop(expr);
  }
}

const Expr* PlainLists::after_lets(const Expr* expr) {
  for (; expr->kind == Kind::Let; expr = expr->body)
    locals_.try_emplace(expr->bindings[0].var, Local{expr->bindings[0].value, false});
  return expr;
}

const Expr* PlainLists::definition(const Var* var, size_t arguments, bool is_list) {
  if (var->is_global) return arguments > 0 ? globals_[var] : nullptr;
  const auto found = locals_.find(var);
  if (found == locals_.end() || (found->second.can_float && arguments == 0 && !is_list)) return nullptr;
  if (found->second.can_float) parts_.push_back(var);
  return found->second.value;
}

}  // namespace lazuli::core
