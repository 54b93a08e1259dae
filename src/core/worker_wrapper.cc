// Uses the demands: evaluates strict bindings at once, and splits each function that can take or give unboxed
// values into a worker that does, and an INLINE wrapper.
//
//   let x = e in b     =>  case e of x -> b             if x is strict
//   let x = e in b     =>  let x = dummy in b           if x is absent
//
//   f = \x y -> b      =>  f  = \x y -> case x of Box n -> case f' n of r -> Box r
//                          f' = \n -> let x = Box n; y = dummy in case b of Box r -> r
//
// where x is strict or ready, y is absent, and the result is a new Box. A product that the function needs
// whole stays boxed.

#include "core/analyses.h"
#include "core/passes.h"
#include "core/traverse.h"

namespace lazuli::core {

namespace {

constexpr size_t kMostArgumentRegisters = 9;

bool is_split(const Layout& layout) { return layout.product != nullptr || layout.is_absent; }

Layout layout_for(const Demand& demand, bool is_ready) {
  if (demand.use == Use::Absent) return {.is_absent = true};
  const Constructor* product = demand.product;
  if (product == nullptr || !(is_ready || demand.strictness == Strictness::Strict)) return {};
  if (is_box(product)) return {product, false, {Layout{.is_absent = demand.fields[0].use == Use::Absent}}};
  if (demand.use == Use::Whole) return {};
  Layout layout{product};
  for (const Demand& field : demand.fields) layout.fields.push_back(layout_for(field, false));
  return layout;
}

// Builds straight-line code from the top down.
class Sequence {
 public:
  explicit Sequence(Program& program) : program_(program) {}

  // Takes `value` apart, and appends its registers.
  void unpack(Expr* value, const Layout& layout, std::vector<Expr*>& registers) {
    if (layout.is_absent) return;
    if (layout.product == nullptr) {
      registers.push_back(value);
      return;
    }
    const std::vector<Var*> fields = new_field_vars(program_, layout.product);
    match(force(program_, value, program_.new_var("whole"), nullptr, layout.product, fields));
    for (size_t i = 0; i < fields.size(); ++i) unpack(program_.ref(fields[i]), layout.fields[i], registers);
  }

  // An expression that puts a value together from new variables, which it appends.
  Expr* pack(const Layout& layout, const Field& place, std::vector<Var*>& registers) {
    if (layout.is_absent) return dummy(program_, place.rep);
    if (layout.product == nullptr) {
      registers.push_back(program_.new_var("w", place.rep));
      registers.back()->is_evaluated = place.strict;
      return program_.ref(registers.back());
    }
    std::vector<Expr*> args;
    for (size_t i = 0; i < layout.fields.size(); ++i) {
      args.push_back(pack(layout.fields[i], layout.product->fields[i], registers));
    }
    Var* whole = program_.new_var("whole");
    bind(whole, program_.con(layout.product, std::move(args)));
    return program_.ref(whole);
  }

  void bind(Var* var, Expr* value) {
    Expr* node =
        var->rep == Rep::Pointer ? program_.let(var, value, nullptr) : force(program_, value, var, nullptr);
    *std::exchange(hole_, is_let(node) ? &node->body : &node->alts[0].body) = node;
  }

  Expr* end(Expr* result) {
    *hole_ = result;
    return first_;
  }

 private:
  void match(Expr* node) { *std::exchange(hole_, &node->alts[0].body) = node; }

  Program& program_;
  Expr* first_ = nullptr;
  Expr** hole_ = &first_;
};

class Splitter {
 public:
  explicit Splitter(Program& program) : program_(program) {}

  void run() {
    VarTable<Demand> demands = analyse_demands(program_);
    VarTable<bool> ready = find_ready_parameters(program_, demands);
    for_each_group([&](std::vector<Binding>& group, Expr* /*let*/) {
      for (const Binding& binding : group) choose_parameters(binding, demands, ready);
    });
    for (const Binding& global : program_.globals) {
      for_each_node(global.value, [&](Expr* node) {
        if (node->kind == Kind::Let) use_demand(node, demands[node->bindings[0].var]);
        if (node->alts.size() == 1) unbox_early(node->alts[0], demands[node->var]);
      });
    }
    results_ = analyse_results(program_, parameters_);
    for_each_group([&](std::vector<Binding>& group, Expr* let) { split_group(group, let); });
  }

 private:
  // Inner groups come first.
  void for_each_group(const auto& visit) {
    std::vector<Expr*> lets;
    for (const Binding& global : program_.globals) {
      for_each_node(global.value, [&](Expr* node) {
        if (is_let(node)) lets.push_back(node);
      });
    }
    for (size_t i = lets.size(); i-- > 0;) visit(lets[i]->bindings, lets[i]);
    visit(program_.globals, nullptr);
  }

  [[nodiscard]] bool may_split(const Binding& binding) const {
    const Var* var = binding.var;
    return binding.value->kind == Kind::Lam && var != program_.entry && var->usage.most_args > 0 &&
           (var->inlining != Inlining::Always || var->usage.is_loop_breaker);
  }

  void choose_parameters(const Binding& binding, VarTable<Demand>& demands, VarTable<bool>& ready) {
    if (!may_split(binding)) return;
    const std::vector<Var*>& params = binding.value->params;
    if (params.size() == 1 && params[0]->rep == Rep::Word) return;  // It could only become another dummy.
    size_t registers = params.size();
    for (const Var* param : params) {
      Layout layout = layout_for(demands[param], ready[param]);
      if (layout.registers() > 1 && registers + layout.registers() - 1 > kMostArgumentRegisters) continue;
      registers = registers + layout.registers() - 1;
      parameters_[param] = std::move(layout);
    }
  }

  void use_demand(Expr* let, const Demand& demand) {
    auto& [var, value] = let->bindings[0];
    if (value->kind == Kind::Lam) return;
    if (demand.use == Use::Absent) {
      value = dummy(program_, Rep::Pointer);
    } else if (demand.strictness == Strictness::Strict && !is_value(value) && !var->usage.is_join) {
      const Constructor* product = demand.product;
      *let = *force(program_, value, var, let->body, product,
                    product != nullptr ? new_field_vars(program_, product) : std::vector<Var*>{});
    }
  }

  // A number that is evaluated here and used later is unboxed here, outside any loop.
  void unbox_early(Alt& alt, const Demand& demand) {
    if (alt.kind != Alt::Kind::Default || demand.product == nullptr || !is_box(demand.product)) return;
    alt = {Alt::Kind::Con, demand.product, 0, new_field_vars(program_, demand.product), alt.body};
  }

  // A function like `span` would only box its result again, in the thunk of its next call.
  Layout result_layout(const Binding& function) {
    const auto& [var, value] = function;
    const Layout& layout = results_[var];
    if (var->usage.is_join || layout.product == nullptr) return {};
    if (is_box(layout.product) || !var->usage.is_loop_breaker || suspended_calls(value->body, var) != 1)
      return layout;
    bool awaits_itself = false;
    for_each_node(value, [&](const Expr* node) {
      awaits_itself |= node->kind == Kind::Case && head_of(node->body) == function.var;
    });
    return awaits_itself ? layout : Layout{};
  }

  void split_group(std::vector<Binding>& group, Expr* let) {
    for (size_t i = group.size(); i-- > 0;) {
      if (!may_split(group[i])) continue;
      const Layout result = result_layout(group[i]);
      const auto has_layout = [&](const Var* param) { return is_split(parameters_[param]); };
      if (!is_split(result) && std::ranges::none_of(group[i].value->params, has_layout)) continue;
      const Binding worker = split(group[i], result);
      if (let == nullptr || let->kind == Kind::LetRec) {
        group.push_back(worker);
      } else {
        const Binding wrapper = std::exchange(group[0], worker);
        let->body = program_.let(wrapper.var, wrapper.value, let->body);
      }
    }
  }

  // Leaves the wrapper in `binding`, and gives the worker.
  Binding split(Binding& binding, const Layout& result) {
    Var* worker = program_.new_part(binding.var, "'");
    worker->inlining = binding.var->inlining == Inlining::Never ? Inlining::Never : Inlining::Auto;
    worker->is_overgrown = binding.var->is_overgrown;
    worker->origin = binding.var->origin;
    worker->result = result.product != nullptr && is_box(result.product) ? result.product->fields[0].rep
                                                                         : binding.var->result;
    binding.var->inlining = Inlining::Always;

    const Expr* original = binding.value;
    const std::vector<Var*> outer_params = clone_vars(program_, original->params);
    Sequence outer(program_);
    Sequence inner(program_);
    std::vector<Expr*> args;
    std::vector<Var*> params;
    for (size_t i = 0; i < outer_params.size(); ++i) {
      Var* param = original->params[i];
      const Layout& layout = parameters_[param];
      outer.unpack(program_.ref(outer_params[i]), layout, args);
      param->is_one_shot = false;
      if (is_split(layout)) {
        param->is_evaluated = false;
        inner.bind(param, inner.pack(layout, {param->rep}, params));
      } else {
        params.push_back(param);
      }
    }
    if (params.empty()) {
      params.push_back(program_.new_var("_", Rep::Word));
      args.push_back(program_.word(0));
    }
    Expr* call = program_.app(program_.ref(worker), std::move(args));
    binding.value = program_.lam(outer_params, outer.end(box_result(call, result)));
    return {worker, program_.lam(std::move(params), inner.end(unbox_result(original->body, result)))};
  }

  Expr* unbox_result(Expr* body, const Layout& layout) {
    if (layout.product == nullptr) return body;
    if (!is_product(layout.product)) return unbox_optional(body, layout);
    Sequence sequence(program_);
    std::vector<Expr*> registers;
    sequence.unpack(body, layout, registers);
    const bool is_number = registers.size() == 1 && registers[0]->var->rep != Rep::Pointer;
    return sequence.end(is_number ? registers[0] : program_.tuple(registers));
  }

  Expr* box_result(Expr* call, const Layout& layout) {
    if (layout.product == nullptr) return call;
    if (!is_product(layout.product)) return box_optional(call, layout);
    Sequence sequence(program_);
    std::vector<Var*> registers;
    Expr* body = sequence.end(sequence.pack(layout, {}, registers));
    if (registers.size() == 1 && registers[0]->rep != Rep::Pointer)
      return force(program_, call, registers[0], body);
    return program_.case_of(call, program_.new_var("_"),
                            {{.kind = Alt::Kind::Tuple, .vars = std::move(registers), .body = body}});
  }

  Expr* unbox_optional(Expr* body, const Layout& layout) {
    Sequence sequence(program_);
    std::vector<Expr*> present{program_.word(1)};
    sequence.unpack(body, layout, present);
    Expr* absent = program_.tuple({program_.word(0)});
    absent->is_padded = true;
    for (size_t i = 1; i < present.size(); ++i) absent->args.push_back(dummy(program_, present[i]->var->rep));
    Expr* match = sequence.end(program_.tuple(std::move(present)));
    match->alts.push_back(
        {.kind = Alt::Kind::Con, .constructor = other_constructor(layout.product), .body = absent});
    return match;
  }

  Expr* box_optional(Expr* call, const Layout& layout) {
    Sequence sequence(program_);
    std::vector<Var*> registers{program_.new_var("present", Rep::Word)};
    Expr* present = sequence.end(sequence.pack(layout, {}, registers));
    for (Var* field : registers) field->may_be_padding = field->rep == Rep::Pointer;
    Expr* absent = program_.con(other_constructor(layout.product), {});
    Expr* body = program_.case_of(program_.ref(registers[0]), program_.new_var("_", Rep::Word),
                                  {{.kind = Alt::Kind::Word, .word = 0, .body = absent},
                                   {.kind = Alt::Kind::Word, .word = 1, .body = present}});
    return program_.case_of(call, program_.new_var("_"),
                            {{.kind = Alt::Kind::Tuple, .vars = std::move(registers), .body = body}});
  }

  Program& program_;
  VarTable<Layout> parameters_;
  VarTable<Layout> results_;
};

}  // namespace

void split_workers(Program& program) { Splitter(program).run(); }

}  // namespace lazuli::core
