// Brings the front end's Core into normal form, and recognises the library functions that the optimiser
// knows.
//
//   f e          =>  let x = e in f x                     likewise for constructors and primitives
//   let x = (let y = e in C y) in b  =>  let y = e in let x = C y in b
//   f $ e        =>  f e
//   (f a) b      =>  f a b
//   oneShot f    =>  \x -> f x                            where x is marked one-shot; likewise actionShot
//   build (\c n -> e)                                    c and n are marked one-shot
//   Lazy e       =>  case Lazy 0 of _ -> e                a barrier, which `finish` removes

#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

Role role_of(const Var* global) {
  if (is_library_name(global, "Lazuli.Base.build")) return Role::Build;
  if (is_library_name(global, "Lazuli.Base.augment")) return Role::Augment;
  return is_library_name(global, "Lazuli.Base.foldr") ? Role::Foldr : Role::None;
}

bool makes_list(const Var* var) { return builds_list(role_of(var)); }

class Normaliser {
 public:
  explicit Normaliser(Program& program) : program_(program) {}

  void global(Binding& binding) {
    Var* var = binding.var;
    var->role = role_of(var);
    if (var->role != Role::None) var->inlining = Inlining::Always;
    if (is_library_name(var, "Lazuli.Base.oneShot") || is_library_name(var, "Lazuli.Base.actionShot")) {
      var->inlining = Inlining::Always;
      binding.value =
          marker(is_library_name(var, "Lazuli.Base.oneShot") ? &Var::is_one_shot : &Var::is_action);
    } else {
      binding.value = expression(binding.value);
    }
    if (!var->is_library) return set_origins(binding.value, var);
    for_each_node(binding.value, [&](Expr* node) {
      for (const Binding& local : node->bindings) {
        if (local.value->kind == Kind::Lam) local.var->origin = var;
      }
    });
  }

 private:
  // The front end has given one to each local function that the program names.
  static void set_origins(Expr* expr, const Var* origin) {
    for_each_binder(*expr, [&](Var* local) { local->origin = local->origin ? local->origin : origin; });
    for (const Binding& binding : expr->bindings) set_origins(binding.value, binding.var->origin);
    if (expr->body != nullptr) set_origins(expr->body, origin);
    for (Expr* arg : expr->args) set_origins(arg, origin);
    for (const Alt& alt : expr->alts) set_origins(alt.body, origin);
  }

  Expr* marker(bool Var::* mark) {
    Var* function = program_.new_var("f");
    Var* argument = program_.new_var("once");
    argument->*mark = true;
    return program_.lam({function, argument}, program_.app(program_.ref(function), {program_.ref(argument)}));
  }

  Expr* expression(Expr* expr) {
    if (expr->kind == Kind::Prim && expr->primitive == Primitive::Lazy) {
      Expr* hidden = expression(std::exchange(expr->args[0], dummy(program_, Rep::Pointer)));
      return force(program_, expr, program_.new_var("barrier"), hidden);
    }
    if (expr->kind == Kind::App && expr->args.size() >= 2 &&
        is_library_name(head_of(expr), "Lazuli.Base.$")) {
      expr->body = expr->args[0];
      expr->args.erase(expr->args.begin());
    }
    if (expr->kind == Kind::App && expr->body->kind == Kind::App) {
      expr->body->args.insert(expr->body->args.end(), expr->args.begin(), expr->args.end());
      return expression(expr->body);
    }
    if (expr->kind == Kind::App && !expr->args.empty() && makes_list(head_of(expr))) {
      for (Var* param : expr->args[0]->params) param->is_one_shot = true;
    }
    if (expr->args.empty()) {
      for_each_child(*expr, [&](Expr*& child) { child = expression(child); });
      return expr;
    }
    std::vector<Binding> bindings;
    name_arguments(expr, bindings);
    if (expr->body != nullptr) expr->body = expression(expr->body);
    for (size_t i = bindings.size(); i-- > 0;) expr = program_.let(bindings[i].var, bindings[i].value, expr);
    return expr;
  }

  void name_arguments(Expr* expr, std::vector<Binding>& bindings) {
    for (Expr*& arg : expr->args) {
      if (is_atom(arg)) continue;
      if (arg->kind == Kind::Con) {
        name_arguments(arg, bindings);
      } else {
        arg = expression(arg);
      }
      Var* name = program_.new_var("t");
      bindings.push_back({name, std::exchange(arg, program_.ref(name))});
    }
  }

  Program& program_;
};

}  // namespace

void normalise(Program& program) {
  Normaliser normaliser(program);
  for (Binding& global : program.globals) normaliser.global(global);
}

}  // namespace lazuli::core
