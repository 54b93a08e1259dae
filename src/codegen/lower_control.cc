// Lowering whatever is evaluated now: calls, primitives, cases and join points. lower() always ends the node.
#include <algorithm>

#include "base/error.h"
#include "codegen/apply.h"
#include "codegen/constructors.h"
#include "codegen/lowering.h"

namespace lazuli::codegen {

namespace {

using core::Alt;
using core::Expr;
using core::Var;
using Form = Expr::Kind;

Rep result_rep(const PrimitiveInfo& primitive) {
  if (primitive.result == 'w' || primitive.result == 'b') return Rep::Word;
  return primitive.result == 'd' ? Rep::Double : Rep::Pointer;
}

// Of a primitive that makes an array or bytes. The runtime makes a longer one.
size_t most_inline_length(Primitive primitive) {
  if (primitive == Primitive::ArrayNew) return abi::kMaxInlineArrayLength;
  if (primitive == Primitive::ArrayCopy) return abi::kMaxInlineCopyLength;
  return primitive == Primitive::BytesNew || primitive == Primitive::BytesCopy ? abi::kMaxInlineBytesLength
                                                                               : 0;
}

bool uses_cell(Primitive primitive) {
  return primitive == Primitive::CellRead || primitive == Primitive::CellOpen ||
         primitive == Primitive::CellWrite;
}

Atoms runtime_operands(Primitive primitive, const Atoms& args) {
  Atoms operands{Atom::stub(abi::Stub::Runtime), Atom::number(static_cast<uint64_t>(primitive))};
  operands.insert(operands.end(), args.begin(), args.end());
  return operands;
}

}  // namespace

ProcedureLowering::Destination ProcedureLowering::into(Locals results, bool is_tuple) {
  return {out_.new_node(), std::move(results), is_tuple};
}

void ProcedureLowering::lower(const Expr* expr, const Destination& to) {
  switch (expr->kind) {
    case Form::Var:
      return lower_variable(expr->var, to);
    case Form::App:
      return lower_application(expr, to);
    case Form::Let:
    case Form::LetRec:
      return lower_let(expr, to);
    case Form::Case:
      return lower_case(expr, to);
    case Form::Prim:
      return lower_primitive(expr, to);
    case Form::Tuple:
      return deliver(delay_all(expr->args), to);
    default:
      const Atom value = delay(expr);
      out_.allocate();
      return deliver({value}, to);
  }
}

void ProcedureLowering::deliver(Atoms values, const Destination& to) {
  if (!to.label) return out_.emit({Op::Return, {}, std::move(values)});
  if (values.size() != to.results.size()) return out_.emit({Op::Trap});
  out_.move(to.results, std::move(values));
  out_.jump(*to.label);
}

Atom ProcedureLowering::force(const Expr* expr, Rep rep) {
  if (expr->kind == Form::Var && expr->var->rep == rep) {
    const Atom value = lookup(expr->var);
    if (rep == Rep::Pointer) out_.evaluate(value);
    return value;
  }
  const Destination to = into({out_.new_local(rep)});
  lower(expr, to);
  out_.start(*to.label);
  return Atom::local(to.results[0]);
}

void ProcedureLowering::lower_let(const Expr* let, const Destination& to) {
  if (shared_.usage[let->bindings[0].var->id] == Usage::Join) return lower_join_points(let, to);
  bind_values(let);
  lower(let->body, to);
}

void ProcedureLowering::lower_join_points(const Expr* let, const Destination& to) {
  for (const auto& [var, value] : let->bindings) {
    JoinPoint join{out_.new_node()};
    for (const Var* param : value->params) join.params.push_back(bind(param));
    joins_[var] = std::move(join);
  }
  lower(let->body, to);
  for (const auto& [var, value] : let->bindings) {
    out_.start(joins_.at(var).label);
    lower(value->kind == Form::Lam ? value->body : value, to);
  }
}

void ProcedureLowering::lower_variable(const Var* var, const Destination& to) {
  if (joins_.contains(var)) return out_.jump(joins_.at(var).label);
  const Atom value = lookup(var);
  if (var->rep != Rep::Pointer) return deliver({value}, to);
  // Where a Pointer is not what is wanted, the variable can only be one that fails.
  if (to.label && !to.is_tuple && out_.procedure().locals[to.results[0]] == Rep::Pointer) {
    out_.move(to.results, {value});
    out_.evaluate(Atom::local(to.results[0]));
    return out_.jump(*to.label);
  }
  if (to.label || to.is_unreachable) out_.mark_cold();
  out_.emit({Op::Enter, {}, {value}});
}

void ProcedureLowering::lower_application(const Expr* expr, const Destination& to) {
  if (expr->body->kind != Form::Var) {
    const Atom function = force(expr->body, Rep::Pointer);
    return call_unknown(function, delay_all(expr->args), to);
  }
  const Var* var = shared_.resolve(expr->body->var);
  const Atoms args = delay_all(expr->args);
  if (joins_.contains(var)) return deliver(args, {joins_.at(var).label, joins_.at(var).params});
  const std::optional<KnownFunction>& function = shared_.meaning(var).function;
  if (!function || args.size() < function->arity) return call_unknown(lookup(var), args, to);
  if (args.size() == function->arity) return call_known(var, args, to);
  const Destination result = into({out_.new_local(Rep::Pointer)});
  call_known(var, {args.begin(), args.begin() + function->arity}, result);
  out_.start(*result.label);
  call_unknown(Atom::local(result.results[0]), std::span(args).subspan(function->arity), to);
}

void ProcedureLowering::call_known(const Var* var, Atoms args, const Destination& to) {
  if (var == self_ && !to.label) return deliver(std::move(args), {loop_.label, loop_.params});
  const KnownFunction& function = *shared_.meaning(var).function;
  args.insert(args.begin(), Atom::symbol(Symbol::Kind::Code, function.procedure));
  for (const Var* extra : function.extras) args.push_back(lookup(extra));
  if (function.takes_closure) out_.evaluate(args.emplace_back(lookup(var)));
  call(std::move(args), to);
}

void ProcedureLowering::call_unknown(Atom function, std::span<const Atom> args, const Destination& to) {
  const std::span<const Atom> first = args.first(std::min(args.size(), kMaxArity));
  const Local code = out_.new_local(Rep::Word);
  out_.emit(
      {Op::FindCode, {code}, {function, apply_routine(first.size())}, static_cast<int64_t>(first.size())});
  Atoms operands{Atom::local(code)};
  operands.insert(operands.end(), first.begin(), first.end());
  operands.push_back(function);
  if (args.size() == first.size()) return call(std::move(operands), to);
  const Local result = out_.new_local(Rep::Pointer);
  out_.emit({Op::Call, {result}, std::move(operands)});
  call_unknown(Atom::local(result), args.subspan(first.size()), to);
}

void ProcedureLowering::call(Atoms operands, const Destination& to) {
  if (to.is_unreachable) out_.mark_cold();
  if (!to.label) return out_.emit({Op::TailCall, {}, std::move(operands)});
  out_.emit({.op = Op::Call, .results = to.results, .args = std::move(operands), .gives_tuple = to.is_tuple});
  out_.jump(*to.label);
}

void ProcedureLowering::lower_primitive(const Expr* expr, const Destination& to) {
  const PrimitiveInfo& primitive = info(expr->primitive);
  Atoms args(expr->args.size());
  for (size_t i = 0; i < args.size(); ++i) {
    if (primitive.arguments[i] == 'p') args[i] = force(expr->args[i], Rep::Pointer);
  }
  for (size_t i = 0; i < args.size(); ++i) {
    if (primitive.arguments[i] != 'p') args[i] = delay(expr->args[i]);
  }
  out_.allocate();
  if (expr->primitive == Primitive::InputChunk) shared_.flat.uses_input = true;
  if (expr->primitive == Primitive::Spark) shared_.flat.may_spark = true;
  if (expr->primitive == Primitive::IsEvaluated && args[0].is_local()) {
    out_.emit({Op::Shorten, {args[0].as_local()}, args});
  }
  if (most_inline_length(expr->primitive) > 0) return lower_new_array(expr->primitive, args, to);
  if (expr->primitive == Primitive::CellNew) out_.evaluate(args[1]);
  if (uses_cell(expr->primitive)) args[0] = find_cell(args[0]);
  if (expr->primitive == Primitive::CellOpen)
    args.pop_back();  // Its place among the nodes keeps it in order.
  if (const std::optional<Atom> length = static_length(expr->primitive, args)) return deliver({*length}, to);
  if (primitive.result == 'n') return call(runtime_operands(expr->primitive, args), {.is_unreachable = true});
  const Rep rep = result_rep(primitive);
  const bool is_inline = primitive.where == PrimitiveInfo::Where::Inline;
  deliver({is_inline ? out_.primitive(expr->primitive, args, rep) : call_runtime(expr->primitive, args, rep)},
          to);
}

Atom ProcedureLowering::call_runtime(Primitive primitive, const Atoms& args, Rep rep) {
  const Local result = out_.new_local(rep);
  out_.emit({Op::Call, {result}, runtime_operands(primitive, args)});
  return Atom::local(result);
}

Atom ProcedureLowering::find_cell(Atom reference) {
  const Local cell = out_.new_local(Rep::Pointer);
  out_.emit({Op::FindCell, {cell}, {reference}});
  return Atom::local(cell);
}

std::optional<Atom> ProcedureLowering::static_length(Primitive primitive, const Atoms& args) {
  if (primitive != Primitive::BytesLength && primitive != Primitive::ArrayLength) return std::nullopt;
  if (!args[0].is_symbol() || args[0].symbol_kind != Symbol::Kind::Object) return std::nullopt;
  const Atoms& words = shared_.flat.objects[args[0].value].words;
  return words.empty() ? std::nullopt : std::optional(Atom::number(Header{words[0].value}.low()));
}

void ProcedureLowering::lower_new_array(Primitive primitive, const Atoms& args, const Destination& to) {
  const size_t most = most_inline_length(primitive);
  const Primitive measure =
      primitive == Primitive::BytesCopy ? Primitive::BytesLength : Primitive::ArrayLength;
  const Atom length = info(primitive).arguments == "p" ? out_.primitive(measure, args) : args[0];
  const Label small = out_.new_node();
  const Label large = out_.new_node();
  out_.branch(out_.primitive(Primitive::LeUnsigned, {length, Atom::number(most)}), {{0, large}}, small);
  out_.start(small);
  deliver({out_.primitive(primitive, args, Rep::Pointer)}, to);
  out_.start(large);
  deliver({call_runtime(primitive, args, Rep::Pointer)}, to);
}

void ProcedureLowering::lower_case(const Expr* expr, const Destination& to) {
  if (expr->alts.empty()) return lower(expr->body, {.is_unreachable = true});
  if (const Alt& alt = expr->alts[0]; alt.kind == Alt::Kind::Tuple) {
    Locals results;
    for (const Var* var : alt.vars) results.push_back(bind(var));
    const Destination tuple = into(results, true);
    lower(expr->body, tuple);
    out_.start(*tuple.label);
    return lower(alt.body, to);
  }
  const Atom value = force(expr->body, expr->var->rep);
  Meaning& binder = shared_.meaning(expr->var);
  const Var* source = expr->body->kind == Form::Var ? shared_.resolve(expr->body->var) : nullptr;
  if (!value.is_local()) {
    binder.fixed = value;
  } else if (source != nullptr && !source->is_global && source->rep == expr->var->rep) {
    binder.same_as = source;
  } else {
    locals_[expr->var] = value.as_local();
  }
  std::vector<Label> labels(expr->alts.size());
  std::ranges::generate(labels, [&] { return out_.new_node(); });
  branch(value, expr->alts, labels);
  for (size_t i = 0; i < labels.size(); ++i) {
    out_.start(labels[i]);
    if (!expr->alts[i].vars.empty()) bind_fields(value, expr->alts[i]);
    lower(expr->alts[i].body, to);
  }
}

void ProcedureLowering::branch(Atom value, const std::vector<Alt>& alts, const std::vector<Label>& labels) {
  const bool has_default = alts.back().kind == Alt::Kind::Default;
  const std::optional<Label> fallback = has_default ? std::optional(labels.back()) : std::nullopt;
  const size_t count = alts.size() - (has_default ? 1 : 0);
  if (alts[0].kind != Alt::Kind::Con) {
    std::vector<SwitchCase> cases;
    for (size_t i = 0; i < count; ++i) cases.push_back({static_cast<uint64_t>(alts[i].word), labels[i]});
    return out_.branch(value, std::move(cases), fallback);
  }
  const core::DataType& type = *alts[0].constructor->type;
  std::vector<std::optional<Label>> targets(type.constructors.size(), fallback);
  for (size_t i = count; i > 0; --i) targets[alts[i - 1].constructor->index] = labels[i - 1];
  branch_on_constructor(out_, value, type, targets);
}

void ProcedureLowering::bind_fields(Atom value, const Alt& alt) {
  if (is_word_box(*alt.constructor)) return out_.emit({Op::Unbox, {bind(alt.vars[0])}, {value}});
  const Header header = header_of(*alt.constructor);
  const bool is_record = alt.constructor->type->constructors.size() == 1;
  load_fields(value, header.tag(), {alt.vars.begin(), alt.vars.end()},
              is_record ? std::optional(header) : std::nullopt);
}

}  // namespace lazuli::codegen
