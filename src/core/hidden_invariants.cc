// Finds the functions that hide an invariant of a loop, and marks them to be inlined so that it can float
// out.
//
//   f = \a x -> ... g a ...         \x -> ... f a x ...   or   map (f a) xs
//
// where g may loop. GHC shares `g a` if it happens to inline f. The work may also lie in a function that f
// calls.
//
// Each parameter of a global and of the lambdas in it has a bit, and each variable the set of those it
// depends on.
#include <deque>

#include "core/long_work.h"
#include "core/passes.h"
#include "core/traverse.h"

namespace lazuli::core {
namespace {

constexpr size_t kMostSize = 150;  // Of a function to inline.
constexpr size_t kMostStreamSize =
    40;  // A shared stream may leak, so it is shared only where GHC too would inline.
constexpr size_t kMostWorks = 8;  // That are kept for one function.

using Bits = uint64_t;

struct Work {
  Bits inputs = 0;
  bool is_stream = false;
  std::vector<Var*> hiders;  // The functions to inline before it is in sight.
};

struct Summary {
  std::vector<Bits> params;
  std::vector<Work> works;
};

class Finder {
 public:
  explicit Finder(const Program& program) : work_(program) {}

  void global(const Binding& binding) {
    if (binding.var->is_library) return note_stream(binding);
    next_bit_ = 0;
    std::vector<Work> works;
    bind(binding, 0, works);
  }

 private:
  void note_stream(const Binding& binding) {
    gives_stream_[binding.var] = builds_list(binding.var->role) || gives_stream(binding.value);
  }

  // Some result is seen to be a constructor that ends in a lazy field.
  bool gives_stream(const Expr* expr) {
    if (expr->kind == Kind::Con) return expr->args.size() > 1 && !expr->constructor->fields.back().strict;
    if (expr->kind == Kind::Var) return gives_stream_[expr->var];
    for (const Binding& binding : expr->bindings) {
      if (binding.value->kind == Kind::Lam) note_stream(binding);
    }
    if (expr->kind != Kind::Case) return expr->body != nullptr && gives_stream(expr->body);
    return std::ranges::any_of(expr->alts, [&](const Alt& alt) { return gives_stream(alt.body); });
  }

  // Gives what `expr` depends on. `loop` is the parameters of the innermost lambda that may run twice.
  Bits visit(const Expr* expr, Bits loop, std::vector<Work>& works) {
    if (expr->kind == Kind::Var) return inputs_[expr->var];
    if (expr->kind == Kind::Lam) return lambda(expr, nullptr, loop, works);
    Bits inputs = 0;
    for (const Binding& binding : expr->bindings) inputs |= bind(binding, loop, works);
    if (expr->kind == Kind::Case) for_each_binder(*expr, [&](const Var* var) { inputs_[var] = loop; });
    if (expr->body != nullptr) inputs |= visit(expr->body, loop, works);
    for (const Expr* arg : expr->args) inputs |= visit(arg, loop, works);
    for (const Alt& alt : expr->alts) inputs |= visit(alt.body, loop, works);
    if (expr->kind == Kind::App && head_of(expr) != nullptr) call(expr, inputs, loop, works);
    return inputs;
  }

  Bits bind(const Binding& binding, Bits loop, std::vector<Work>& works) {
    const auto& [var, value] = binding;
    note_stream(binding);
    const Bits inputs =
        value->kind == Kind::Lam ? lambda(value, var, loop, works) : visit(value, loop, works);
    if (!var->is_global) inputs_[var] = inputs;
    return inputs;
  }

  Bits lambda(const Expr* expr, Var* name, Bits loop, std::vector<Work>& outer) {
    Summary summary;
    Bits own = 0;
    for (const Var* param : expr->params) {
      next_bit_ = std::min(next_bit_ + 1, 63U);
      own |= summary.params.emplace_back(inputs_[param] = Bits{1} << next_bit_);
    }
    if (is_one_shot(expr)) return visit(expr->body, loop, outer) & ~own;
    const Bits inputs = visit(expr->body, own, summary.works) & ~own;
    for (const Work& work : summary.works) {
      if ((work.inputs & own) == 0 && outer.size() < kMostWorks) outer.push_back(work);
    }
    const size_t size = code_size(expr, kMostSize);
    std::erase_if(summary.works, [&](const Work& work) {
      return (work.inputs & own) == own || (work.inputs & own) == 0 ||
             (work.is_stream && size > kMostStreamSize);
    });
    if (name != nullptr && !name->usage.is_loop_breaker && size <= kMostSize) {
      summaries_[name] = &storage_.emplace_back(std::move(summary));
    }
    return inputs;
  }

  void call(const Expr* expr, Bits inputs, Bits loop, std::vector<Work>& works) {
    Var* function = head_of(expr);
    const bool is_long = function->is_global ? work_.may_loop(function) : function->usage.is_loop_breaker;
    if (is_long && works.size() < kMostWorks && !work_.makes_list(expr))
      works.push_back({inputs, gives_stream_[function]});
    const Summary* summary = summaries_[function];
    if (summary == nullptr) return;
    const bool is_partial = expr->args.size() < summary->params.size();
    for (const Work& inner : summary->works) {
      Work work{inputs_[function], inner.is_stream, inner.hiders};
      work.hiders.push_back(function);
      bool has_arguments = true;
      for (size_t i = 0; i < summary->params.size(); ++i) {
        if ((inner.inputs & summary->params[i]) == 0) continue;
        has_arguments = has_arguments && i < expr->args.size();
        if (has_arguments && expr->args[i]->kind == Kind::Var) work.inputs |= inputs_[expr->args[i]->var];
      }
      if (!has_arguments) continue;
      if (is_partial || ((work.inputs & loop) == 0 && (inputs & loop) != 0)) {
        for (Var* hider : work.hiders) hider->hides_invariant = true;
      }
      if (works.size() < kMostWorks) works.push_back(std::move(work));
    }
  }

  LongWork work_;
  VarTable<Bits> inputs_;
  VarTable<bool> gives_stream_;
  VarTable<const Summary*> summaries_;
  std::deque<Summary> storage_;
  unsigned next_bit_ = 0;
};

}  // namespace

void find_hidden_invariants(Program& program) {
  Finder finder(program);
  for (const Binding& global : program.globals) finder.global(global);
}

}  // namespace lazuli::core
