#include "core/terms.h"

#include <array>
#include <string_view>
#include <utility>

#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kCallSize = 2;
constexpr size_t kClosureSize = 4;

size_t own_size(const Expr* expr) {
  switch (expr->kind) {
    case Kind::App:
      return (expr->body->kind == Kind::Var && expr->body->var->usage.is_join ? 1 : kCallSize) +
             expr->args.size() / 2;
    case Kind::Con:
      return is_atom(expr) ? 0 : 1 + expr->args.size() / 2;
    case Kind::Prim:
      return info(expr->primitive).where == PrimitiveInfo::Where::Runtime ? kCallSize : 1;
    case Kind::Case:
      return (expr->body->kind == Kind::Var ? 1 : 0) + expr->alts.size() / 2;
    case Kind::Let:
    case Kind::LetRec: {
      size_t size = 0;
      for (const auto& [var, value] : expr->bindings) {
        size += var->usage.is_join                                       ? 1
                : value->kind == Kind::Con || value->kind == Kind::Bytes ? 0
                                                                         : kClosureSize;
      }
      return size;
    }
    default:
      return 0;
  }
}

void add_size(const Expr* expr, size_t limit, size_t& size) {
  if (size > limit) return;
  size += own_size(expr);
  for_each_child(*expr, [&](const Expr* child) { add_size(child, limit, size); });
}

bool ends_in_call(const Expr* expr, const Var* function) {
  if (is_let(expr)) return ends_in_call(expr->body, function);
  if (expr->kind == Kind::App) return head_of(expr) == function;
  return std::ranges::any_of(expr->alts, [&](const Alt& alt) { return ends_in_call(alt.body, function); });
}

}  // namespace

bool is_droppable(const Expr* expr) {
  return expr->kind == Kind::Prim && info(expr->primitive).purity != PrimitiveInfo::Purity::Effect &&
         expr->primitive != Primitive::Raise && !is_barrier(expr);
}

size_t code_size(const Expr* expr, size_t limit) {
  size_t size = 0;
  add_size(expr, limit, size);
  return size;
}

bool is_cold(const Var* global) {
  static constexpr auto kPrefixes =
      std::to_array<std::string_view>({"Text.Printf.", "Numeric.", "Lazuli.Lex.", "Lazuli.Read",
                                       "Lazuli.ShowFloat.", "Lazuli.Text.packString"});
  const auto starts = [&](std::string_view prefix) { return global->name.starts_with(prefix); };
  return global->is_library && std::ranges::any_of(kPrefixes, starts) && !starts("Numeric.Natural.");
}

const Expr* unpacked_literal(const Expr* expr) {
  const Expr* call = expr->kind == Kind::Let ? expr->body : expr;
  const Var* head = head_of(call);
  if (call->args.size() != 1 || !is_library_name(head, "Lazuli.Text.unpackString")) return nullptr;
  if (call != expr && !is_var(call->args[0], expr->bindings[0].var)) return nullptr;
  const Expr* literal = call != expr ? expr->bindings[0].value : call->args[0];
  return literal->kind == Kind::Bytes ? literal : nullptr;
}

bool may_spark(const Expr* node) {
  if (node->kind == Kind::Prim) return node->primitive == Primitive::Spark;
  if (node->kind != Kind::Var || !node->var->is_library || !node->var->name.starts_with("Control.Parallel"))
    return false;
  // A strategy that is a constant floats away, and leaves only the function that applies it.
  constexpr std::array kNames{".par", ".spark", ".rpar", ".using", ".withStrategy"};
  return std::ranges::any_of(
      kNames, [&](const char* name) { return node->var->name.find(name) != std::string::npos; });
}

bool is_thunk(const Binding& binding) {
  return !is_value(binding.value) && !is_atom(binding.value) && !binding.var->usage.is_join &&
         binding.var->inlining != Inlining::Never;
}

size_t suspended_calls(const Expr* expr, const Var* function) {
  size_t count = is_let(expr) ? suspended_calls(expr->body, function) : 0;
  for (const auto& [var, value] : expr->bindings) {
    if (is_thunk({var, value}) && ends_in_call(value, function)) ++count;
    if (var->usage.is_join && value->kind == Kind::Lam)
      count = std::max(count, suspended_calls(value->body, function));
  }
  for (const Alt& alt : expr->alts) count = std::max(count, suspended_calls(alt.body, function));
  return count;
}

std::vector<Expr*> refs(Program& program, const std::vector<Var*>& vars) {
  std::vector<Expr*> result;
  result.reserve(vars.size());
  for (Var* var : vars) result.push_back(program.ref(var));
  return result;
}

std::vector<Var*> clone_vars(Program& program, const std::vector<Var*>& vars) {
  std::vector<Var*> result;
  result.reserve(vars.size());
  for (const Var* var : vars) result.push_back(clone_var(program, var));
  return result;
}

std::vector<Var*> new_field_vars(Program& program, const Constructor* constructor) {
  std::vector<Var*> result;
  result.reserve(constructor->fields.size());
  for (const Field& field : constructor->fields) result.push_back(program.new_var("f", field.rep));
  return result;
}

Expr* dummy(Program& program, Rep rep) {
  if (rep == Rep::Double) return program.real(0);
  return rep == Rep::Word ? program.word(0) : program.con(program.word_box, {program.word(0)});
}

Expr* force(Program& program, Expr* scrutinee, Var* var, Expr* body, const Constructor* constructor,
            std::vector<Var*> fields) {
  const auto kind = constructor != nullptr ? Alt::Kind::Con : Alt::Kind::Default;
  return program.case_of(
      scrutinee, var, {{.kind = kind, .constructor = constructor, .vars = std::move(fields), .body = body}});
}

}  // namespace lazuli::core
