// Moves the making of a list's items into the sparks of `parListChunk`. Otherwise one node makes a thunk for
// every item, and each has to be lent by itself. This way a chunk is plain data: the inputs of its items.
//
//   mapInChunks n s f (build (\c z -> ... let x = e in c x r ...))
//     =>  mapInChunks n s (\(a, b) -> f e) (build (\c z -> ... c (a, b) r ...))
//
// if that is the only use of c, and a and b are the variables of e that the producer binds. The library keeps
// mapInChunks from being inlined until this pass has run.
#include <absl/container/flat_hash_set.h>

#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {
namespace {

constexpr std::string_view kMapInChunks = "Control.Parallel.Strategies.mapInChunks";
constexpr size_t kFunctionArgument = 2;
constexpr size_t kListArgument = 3;
constexpr size_t kMostInputs = 16;

Expr* after_lets(Expr* expr) {
  while (is_let(expr)) expr = expr->body;
  return expr;
}

// The place of the bindings that end in a call of `cons`.
Expr** find_site(Expr*& expr, const Var* cons) {
  const Expr* end = after_lets(expr);
  if (head_of(end) == cons && end->args.size() == 2) return &expr;
  Expr** site = nullptr;
  for_each_child(*expr, [&](Expr*& child) { site = site != nullptr ? site : find_site(child, cons); });
  return site;
}

// The bindings before `c x r`, innermost first.
struct Site {
  std::vector<const Expr*> for_item;
  std::vector<const Expr*> for_rest;
};

Site divide(Expr* lets) {
  std::vector<const Expr*> all;
  for (; is_let(lets); lets = lets->body) all.push_back(lets);
  absl::flat_hash_set<const Var*> needed{head_of(lets->args[1])};
  Site site;
  for (size_t i = all.size(); i-- > 0;) {
    const std::vector<Binding>& bindings = all[i]->bindings;
    if (std::ranges::none_of(bindings, [&](const Binding& each) { return needed.contains(each.var); })) {
      site.for_item.push_back(all[i]);
      continue;
    }
    site.for_rest.push_back(all[i]);
    for (const Binding& binding : bindings)
      std::ranges::copy(free_variables(binding.value), std::inserter(needed, needed.end()));
  }
  return site;
}

class Deferrer {
 public:
  Deferrer(Program& program, const Var* map_in_chunks) : program_(program), map_in_chunks_(map_in_chunks) {}

  void visit(Expr*& expr) {
    for_each_child(*expr, [&](Expr*& child) { visit(child); });
    if (head_of(expr) == map_in_chunks_ && expr->args.size() > kListArgument) {
      if (const Var* list = head_of(expr->args[kListArgument])) calls_[list] = &expr;
    }
    if (expr->kind != Kind::Let) return;
    const Var* list = expr->bindings[0].var;
    if (calls_[list] != nullptr && list->usage.count == 1 && !list->usage.is_repeated)
      defer(expr, *calls_[list]);
  }

 private:
  void defer(Expr*& let, Expr*& call) {
    Expr*& list = let->bindings[0].value;
    Expr** last = &list;
    while (is_let(*last) && is_let((*last)->body)) last = &(*last)->body;
    const Var* build = (*last)->kind == Kind::Let ? head_of((*last)->body) : nullptr;
    if (build == nullptr || build->role != Role::Build || (*last)->body->args.size() != 1) return;
    const auto [name, producer] = (*last)->bindings[0];
    if (!is_var((*last)->body->args[0], name) || producer->params.size() != 2) return;
    Expr* make_item = take_out_item(producer);
    if (make_item == nullptr) return;

    Var* maker = program_.new_var("make");
    compose(call, maker);
    // What the list binds before its producer comes into the scope of both.
    Expr* built = std::exchange(*last, program_.let(maker, make_item, let));
    let = std::exchange(list, built);
  }

  void compose(Expr*& call, Var* maker) {
    Var* inputs = program_.new_var("inputs");
    Var* item = program_.new_var("item");
    Var* both = program_.new_var("f");
    Expr* function = std::exchange(call->args[kFunctionArgument], program_.ref(both));
    Expr* body = program_.let(item, program_.app(program_.ref(maker), {program_.ref(inputs)}),
                              program_.app(function, {program_.ref(item)}));
    call = program_.let(both, program_.lam({inputs}, body), call);
  }

  // Leaves the producer giving inputs, and gives the function from those to an item. Or null, with no change.
  Expr* take_out_item(Expr* producer) {
    const Var* cons = producer->params[0];
    Expr** place = cons->usage.count == 1 ? find_site(producer->body, cons) : nullptr;
    if (place == nullptr) return nullptr;
    Expr* call = after_lets(*place);
    const Site site = divide(*place);
    const auto makes_thunk = [](const Expr* let) { return is_thunk(let->bindings[0]); };
    if (std::ranges::none_of(site.for_item, makes_thunk)) return nullptr;
    Expr* item = wrap(site.for_item, call->args[0]);
    std::vector<Var*> inputs = free_variables(item);
    const std::vector<Var*> outer = free_variables(producer);
    std::erase_if(inputs, [&](Var* var) { return std::ranges::count(outer, var) > 0; });
    if (inputs.size() > kMostInputs) return nullptr;

    const Constructor* record = record_of(inputs);
    Var* packed = program_.new_var("inputs");
    call->args[0] = program_.ref(packed);
    Expr* value = record != nullptr ? program_.con(record, refs(program_, inputs)) : program_.ref(inputs[0]);
    *place = wrap(site.for_rest, program_.let(packed, value, call));
    return unpacking(record, inputs, item);
  }

  Expr* unpacking(const Constructor* record, const std::vector<Var*>& inputs, const Expr* item) {
    Var* param = program_.new_var("inputs");
    if (record == nullptr) return program_.lam({param}, clone(program_, item, {{inputs[0], param}}));
    const std::vector<Var*> fields = new_field_vars(program_, record);
    std::vector<std::pair<Var*, Var*>> renaming;
    for (size_t i = 0; i < inputs.size(); ++i) renaming.emplace_back(inputs[i], fields[i]);
    Expr* body = clone(program_, item, renaming);
    return program_.lam({param},
                        force(program_, program_.ref(param), program_.new_var("_"), body, record, fields));
  }

  // Null for one Pointer, which stands for itself.
  const Constructor* record_of(const std::vector<Var*>& inputs) {
    if (inputs.size() == 1 && inputs[0]->rep == Rep::Pointer) return nullptr;
    std::vector<Field> fields;
    for (const Var* input : inputs) fields.push_back({input->rep, input->rep != Rep::Pointer});
    return program_.add_constructor(program_.new_type("Inputs"), "Inputs", std::move(fields));
  }

  Expr* wrap(const std::vector<const Expr*>& lets, Expr* body) {
    for (const Expr* let : lets)
      body = program_.add({.kind = let->kind, .body = body, .bindings = let->bindings});
    return body;
  }

  Program& program_;
  const Var* map_in_chunks_;
  VarTable<Expr**> calls_;  // By their lists.
};

}  // namespace

bool defer_items(Program& program) {
  const auto found = std::ranges::find_if(
      program.globals, [](const Binding& global) { return is_library_name(global.var, kMapInChunks); });
  if (found == program.globals.end()) return false;
  found->var->inlining = Inlining::Always;
  Deferrer deferrer(program, found->var);
  for (Binding& global : program.globals) deferrer.visit(global.value);
  return true;
}

}  // namespace lazuli::core
