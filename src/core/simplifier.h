// The simplifier, whose rules open the simplify*.cc files. Use it through `simplify` in passes.h.
//
// It takes an expression apart into a focus and a stack of frames that wait for the focus's value, and
// appends what it cannot reduce to the current block of output.
//
// Invariants:
//  - Input is consumed once, and its nodes and variables are reused as output. To simplify anything a second
//    time, copy it. So one table of facts serves as the substitution, and needs no scopes for it.
//  - A pending expression is input that waits for its variable's only occurrence. Output never mentions one.
//  - Only a shared frame is resumed more than once.
//  - The frames around a join point's binding are in its body, so a jump discards its own.
#pragma once

#include <cstddef>
#include <deque>
#include <utility>
#include <vector>

#include "core/inlining.h"
#include "core/passes.h"
#include "core/terms.h"

namespace lazuli::core {

class Simplifier {
 public:
  Simplifier(Program& program, Phase phase) : program_(program), phase_(phase) {}

  void run();

 private:
  struct Frame {
    enum class Kind : uint8_t {
      Apply,   // [] args
      Select,  // case [] of the alternatives of `node`
      Fold,    // foldr args[0] args[1] [], where `node` is foldr
    };
    Kind kind = Kind::Apply;
    bool is_shared = false;
    Expr* node = nullptr;
    std::vector<Expr*> args;
    const Frame* next = nullptr;
  };

  // What to simplify next. With no focus, the block is complete.
  struct Step {
    Expr* focus = nullptr;
    const Frame* frames = nullptr;
  };

  // A call or a primitive that an enclosing case has computed.
  struct Computed {
    const Expr* expr = nullptr;
    Expr* result = nullptr;  // An atom, or a tuple of atoms.
    const Computed* next = nullptr;
  };

  struct Facts {
    Expr* substitute = nullptr;  // An atom.
    Expr* pending = nullptr;
    const Expr* value = nullptr;         // A constructor of atoms, or a lambda.
    const Expr* failed = nullptr;        // A case of which this variable reached the Default alternative.
    Var* whole = nullptr;                // The value of which this variable is a field.
    const Computed* computed = nullptr;  // Those of which this variable is the first variable argument.
    const Guidance* guidance = nullptr;
    bool is_evaluated = false;
    bool can_inline = false;
    bool is_join = false;
    bool was_thunk = false;  // A join point that takes a dummy, which its occurrences do not pass yet.
    bool diverges = false;   // Evaluating it, or calling it with all its arguments, fails.
  };

  static bool is(const Frame* frame, Frame::Kind kind) { return frame != nullptr && frame->kind == kind; }
  const Frame* push(Frame frame) { return &frames_.emplace_back(std::move(frame)); }

  // simplify.cc: blocks and bindings.
  void global(const Binding& binding, std::vector<Binding>& output);
  Expr* block(Expr* expr, const Frame* frames);
  Step reduce(Expr* expr, const Frame* frames);
  Step close(Expr* expr);
  void emit(Expr* node, Expr*& hole);
  Facts& assume(const Var* var);
  void retract(size_t mark);
  Expr* resolve(Expr* atom);
  Expr* materialise(Expr* atom);
  void materialise(std::vector<Expr*>& atoms);
  void substitute(Var* var, Expr* atom);
  void bind(Var* var, Expr* value, const Frame*& frames);
  void bind_join(Var* var, Expr* value, const Frame*& frames);
  void bind_input(Var* var, Expr* value);
  void bind_output(Var* var, Expr* value);
  void bind_recursive(Expr* expr, const Frame*& frames);
  void bind_member(const Binding& binding, std::vector<Binding>& group);
  Expr* float_prefix(Expr* value);
  void record(Var* var, const Expr* value);
  bool is_evaluated(const Var* var) { return var->is_evaluated || facts_[var].is_evaluated; }
  bool diverges(const Expr* expr);

  // simplify_call.cc: variables, calls and primitives.
  Step variable(Expr* atom, const Frame* frames);
  Step lambda(Expr* expr, const Frame* frames);
  Step beta(Expr* expr, const Frame* frame);
  Step jump(Expr* join, const Frame* frames);
  Step call(Expr* function, const Frame* frame);
  Step expand_partial_call(Expr* function, const Frame* frame);
  Step primitive(Expr* expr, const Frame* frames);
  Step rebuild(Expr* expr, const Frame* frames);
  const Frame* apply(std::vector<Expr*> args, const Frame* next);
  const Frame* drop_arguments(const Frame* frame, size_t count);
  Expr* unfold(Var* function, const Frame* frame);
  const Guidance& guidance(const Var* function);
  Interest value_interest(const Expr* value);
  Interest interest(Expr* expr);

  // simplify_case.cc: constructors and cases.
  Step constructor(Expr* expr, const Frame* frames);
  Step select(Expr* scrutinee, const Frame* frame);
  Step select_known(Expr* scrutinee, const Expr* value, Expr* node, const Frame* frames);
  Step select_unknown(Expr* scrutinee, Expr* node, const Frame* frames);
  void prune_alternatives(Expr* node, const Expr* failed);
  void assume_match(Var* var, const Expr* node, const Alt& alt);
  Expr* unreachable();
  const Frame* share(const Frame* frames, const Expr* branching);
  const Frame* share_select(Expr* node, const Frame* next);
  Alt share_alternative(const Expr* node, const Alt& alt, Var* binder, const Frame* next);

  // simplify_sharing.cc: common subexpressions.
  void assume_computed(const Expr* node);
  Expr* existing_result(const Expr* expr);
  Expr* known_difference(const Expr* left, const Expr* right);
  Expr* existing_value(const Expr* expr);

  // simplify_fusion.cc: foldr.
  bool fuses(const Var* function) const { return phase_ == Phase::Fusion && function->role != Role::None; }
  Step fuse(Expr* function, const Frame* frame);
  Step fold_constructor(Expr* list, const Frame* frame);
  Step leave_fold(Expr* list, const Frame* frame);
  const Frame* share_fold(const Frame* frame, const Expr* branching);
  Expr* suspend(Expr* expr);
  Expr* suspend_fold(const Frame* frame, Expr* list);
  size_t count_lists(const Expr* expr);
  bool mark_for_copying(Expr* atom, size_t most_size);
  bool is_small_function(Expr* atom, size_t most_size);
  size_t known_cells(const Expr* list);
  bool gives_empty_list(const Expr* expr);
  bool is_nil(Expr* atom);

  Program& program_;
  Phase phase_;
  VarTable<Facts> facts_;
  std::vector<std::pair<const Var*, Facts>> assumptions_;  // What to restore on leaving a branch.
  std::deque<Frame> frames_;
  std::deque<Computed> computed_;
  std::deque<Guidance> guidance_;
  Expr** hole_ = nullptr;   // Where the rest of the current block goes.
  Var* global_ = nullptr;   // The one being simplified.
  bool is_cold_ = false;    // Whether it is cold.
  size_t fuel_ = 0;         // How much more code may be copied into the current global.
  size_t moved_nodes_ = 0;  // Of the globals that have moved into others.
};

}  // namespace lazuli::core
