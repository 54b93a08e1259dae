// Call-pattern specialisation: a loop that passes itself a new constructor, only to take it apart again, gets
// a copy that takes the fields.
//
//   f = \x -> ... case x of ... f (C a b) ...
//     =>  f  = \x -> ... f' a b ...
//         f' = \a b -> let x = C a b in ... f' a b ...

#include "core/passes.h"
#include "core/terms.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostSize = 150;
constexpr size_t kMostCopies = 2;
constexpr size_t kMostParameters = 9;

// For each parameter, the constructor that is passed, or null.
using Pattern = std::vector<const Constructor*>;

struct Copy {
  Pattern pattern;
  Var* function = nullptr;
};

class Specialiser {
 public:
  explicit Specialiser(Program& program) : program_(program) {}

  bool run() {
    std::vector<Expr*> groups;
    for (const Binding& global : program_.globals) {
      note_constructors(global.value);
      for_each_node(global.value, [&](Expr* node) {
        if (node->kind == Kind::LetRec) groups.push_back(node);
      });
    }
    for (size_t i = groups.size(); i-- > 0;) {
      if (!specialise(groups[i]->bindings)) continue;
      redirect_calls(groups[i]);
      changed_ = true;
    }
    if (specialise(program_.globals)) {
      for (const Binding& global : program_.globals) redirect_calls(global.value);
      changed_ = true;
    }
    return changed_;
  }

 private:
  // Those that are made only to be passed. A box costs little to make twice.
  void note_constructors(const Expr* expr) {
    for_each_node(expr, [&](const Expr* node) {
      if (node->kind != Kind::Let) return;
      const auto& [var, value] = node->bindings[0];
      if (value->kind == Kind::Con && (var->usage.count == 1 || is_box(value->constructor)))
        made_[var] = value;
    });
  }

  const Expr* constructed(const Expr* atom) {
    if (atom->kind == Kind::Var) return made_[atom->var];
    return atom->kind == Kind::Con ? atom : nullptr;
  }

  bool matches(const Pattern& pattern, const Expr* call) {
    for (size_t i = 0; i < pattern.size(); ++i) {
      const Expr* value = constructed(call->args[i]);
      if (pattern[i] != nullptr && (value == nullptr || value->constructor != pattern[i])) return false;
    }
    return true;
  }

  // The patterns of the recursive calls, at the parameters that the function takes apart.
  std::vector<Pattern> patterns(const Var* function, const Expr* lambda) {
    const std::vector<Var*>& params = lambda->params;
    std::vector<bool> is_matched(params.size());
    std::vector<const Expr*> calls;
    for_each_node(lambda, [&](const Expr* node) {
      if (node->kind == Kind::App && head_of(node) == function && node->args.size() == params.size()) {
        calls.push_back(node);
      }
      if (node->kind != Kind::Case || node->alts.empty() || node->alts[0].kind != Alt::Kind::Con) return;
      for (size_t i = 0; i < params.size(); ++i)
        is_matched[i] = is_matched[i] || is_var(node->body, params[i]);
    });
    std::vector<Pattern> found;
    for (const Expr* call : calls) {
      Pattern pattern(params.size());
      size_t count = params.size();
      for (size_t i = 0; i < params.size(); ++i) {
        const Expr* value = is_matched[i] ? constructed(call->args[i]) : nullptr;
        if (value == nullptr || count + value->args.size() - 1 > kMostParameters) continue;
        pattern[i] = value->constructor;
        count = count + value->args.size() - 1;
      }
      if (pattern != Pattern(params.size()) && std::ranges::count(found, pattern) == 0)
        found.push_back(pattern);
    }
    return found;
  }

  Expr* copy_for(const Pattern& pattern, const Expr* original) {
    Expr* lambda = clone(program_, original);
    std::vector<Var*> params;
    for (size_t i = 0; i < pattern.size(); ++i) {
      Var* param = lambda->params[i];
      param->is_one_shot = false;
      if (pattern[i] == nullptr) {
        params.push_back(param);
        continue;
      }
      const std::vector<Var*> fields = new_field_vars(program_, pattern[i]);
      for (size_t j = 0; j < fields.size(); ++j) fields[j]->is_evaluated = pattern[i]->fields[j].strict;
      params.insert(params.end(), fields.begin(), fields.end());
      param->is_evaluated = false;
      param->usage.count = 1;
      lambda->body = program_.let(param, program_.con(pattern[i], refs(program_, fields)), lambda->body);
    }
    if (params.empty()) params.push_back(program_.new_var("_", Rep::Word));
    lambda->params = std::move(params);
    note_constructors(lambda);
    return lambda;
  }

  bool specialise(std::vector<Binding>& group) {
    const size_t count = group.size();
    for (size_t i = 0; i < count; ++i) {
      const auto [var, value] = group[i];
      if (value->kind != Kind::Lam || !var->usage.is_loop_breaker || code_size(value, kMostSize) > kMostSize)
        continue;
      const std::vector<Pattern> found = patterns(var, value);
      if (found.size() > kMostCopies) continue;
      for (const Pattern& pattern : found) {
        Var* function = program_.new_part(var, "~");
        function->result = var->result;
        group.push_back({function, copy_for(pattern, value)});
        copies_[var].push_back({pattern, function});
      }
    }
    return group.size() > count;
  }

  void redirect_calls(Expr* scope) {
    for_each_node(scope, [&](Expr* node) {
      if (node->kind != Kind::App || head_of(node) == nullptr) return;
      for (const Copy& copy : copies_[head_of(node)]) {
        if (node->args.size() != copy.pattern.size() || !matches(copy.pattern, node)) continue;
        redirect(node, copy);
        return;
      }
    });
  }

  void redirect(Expr* call, const Copy& copy) {
    std::vector<Expr*> args;
    for (size_t i = 0; i < call->args.size(); ++i) {
      if (copy.pattern[i] == nullptr) {
        args.push_back(call->args[i]);
      } else {
        std::ranges::copy(constructed(call->args[i])->args, std::back_inserter(args));
      }
    }
    if (args.empty()) args.push_back(program_.word(0));
    call->body = program_.ref(copy.function);
    call->args = std::move(args);
  }

  Program& program_;
  VarTable<const Expr*> made_;
  VarTable<std::vector<Copy>> copies_;
  bool changed_ = false;
};

}  // namespace

bool specialise_call_patterns(Program& program) { return Specialiser(program).run(); }

}  // namespace lazuli::core
