// Bindings, and the queues of their copies.
#include <algorithm>

#include "desugar/match.h"
#include "desugar/translator.h"

namespace lazuli::desugar {

using core::Expr;
using core::Var;
using syntax::Binding;
using syntax::Entity;

namespace {

core::Inlining inlining_of(const Entity& variable) {
  if (variable.inlining == syntax::Inlining::Auto) return core::Inlining::Auto;
  return variable.inlining == syntax::Inlining::Always ? core::Inlining::Always : core::Inlining::Never;
}

}  // namespace

Translator::Translator(syntax::ModuleSet& modules, types::Checker& checker, core::Program& program)
    : modules_(modules),
      checker_(checker),
      program_(program),
      representation_(modules, checker, program),
      dictionaries_(checker) {
  for (const syntax::Module* module : modules.modules()) {
    for (const syntax::Specialisation& specialisation : module->specialisations) {
      const syntax::Expr& function = *specialisation.function->items[0];
      replacements_[{function.entity, dictionaries_for(function)}] = specialisation.replacement;
    }
  }
}

void Translator::translate_program(const Entity& entry) {
  program_.entry = request_copy(*entry.binding, {})[0];
  translate_queue(global_queue_, program_.globals);
}

Var* Translator::new_global(std::string name, const syntax::Module& module) {
  Var* var = program_.new_var(std::move(name));
  var->is_global = true;
  var->is_library = module.file->is_library();
  return var;
}

Expr* Translator::primitive(const Entity& entity) {
  Var*& var = values_[&entity];
  if (var == nullptr) {
    var = new_global(qualified_name(entity), *entity.module);
    var->inlining = inlining_of(entity);
    program_.globals.push_back({var, representation_.primitive_function(entity)});
  }
  return program_.ref(var);
}

const std::vector<Var*>& Translator::request_copy(Binding& binding, const DictionaryList& dictionaries) {
  Copies& copies = copies_.try_emplace(&binding, Copies{&global_queue_}).first->second;
  const auto [entry, is_new] = copies.variables.try_emplace(dictionaries);
  std::vector<Var*>& variables = entry->second;
  if (!is_new) return variables;

  const bool is_global = copies.queue == &global_queue_;
  const std::string suffix = name_suffix(dictionaries);
  for (const Entity* variable : binding.variables) {
    variables.push_back(is_global ? new_global(qualified_name(*variable) + suffix, *variable->module)
                                  : program_.new_var(std::string(variable->name.text())));
    variables.back()->inlining = inlining_of(*variable);
    variables.back()->is_exported =
        is_global && variable->module->has_header && variable->module->exports.has_under_any_name(variable);
    if (!is_global && binding.is_function() && !current_global_->module->file->is_library())
      variables.back()->origin =
          program_.new_var(qualified_name(*current_global_) + " " + variables.back()->name);
  }
  if (binding.pattern != nullptr) {
    variables.push_back(is_global ? program_.new_part(variables[0], ".whole") : program_.new_var("whole"));
  }
  const Origin& origin = origins_.emplace_back(Origin{&binding, depth_of(dictionaries), current_origin_});
  copies.queue->push_back({&binding, &origin, dictionaries, variables});
  return variables;
}

void Translator::translate_queue(std::deque<Copy>& queue, std::vector<core::Binding>& out) {
  const Origin* const outer = current_origin_;
  for (; !queue.empty(); queue.pop_front()) {
    const Copy& copy = queue.front();
    current_origin_ = copy.origin;
    if (&queue == &global_queue_) current_global_ = copy.binding->variables[0];
    std::ranges::copy(translate_copy(copy), std::back_inserter(out));
  }
  current_origin_ = outer;
}

std::vector<core::Binding> Translator::translate_copy(const Copy& copy) {
  Binding& binding = *copy.binding;
  const types::EvidenceList& parameters = checker_.parameters(binding);
  std::vector<core::Binding> result;
  if (copy.dictionaries.size() != parameters.size()) {
    for (size_t i = 0; i < binding.variables.size(); ++i)
      result.push_back({copy.variables[i], generic_value(binding, *binding.variables[i])});
    return result;
  }
  DictionaryList dictionaries;
  std::vector<Var*> stacks;
  for (size_t i = 0; i < parameters.size(); ++i) {
    if (copy.dictionaries[i] == dictionaries_.any_stack()) {
      stacks.push_back(dictionary_parameters({parameters[i]}, dictionaries)[0]);
    } else {
      dictionaries.push_back(copy.dictionaries[i]);
    }
  }
  substitute(parameters, dictionaries, substitution_);
  Var* whole = copy.variables.back();
  result.push_back({whole, program_.lam(std::move(stacks), right_side(binding))});
  if (binding.pattern != nullptr)
    Matcher(*this).destructure(*binding.pattern, whole, binding.variables, copy.variables, result);
  return result;
}

// A function of the dictionaries. So each variable of a pattern has the right side to itself.
Expr* Translator::generic_value(Binding& binding, const Entity& variable) {
  const types::EvidenceList& parameters = checker_.parameters(binding);
  DictionaryList dictionaries;
  std::vector<Var*> variables = dictionary_parameters(parameters, dictionaries);
  substitute(parameters, dictionaries, substitution_);
  Expr* value = right_side(binding);
  if (binding.pattern != nullptr) {
    value = Matcher(*this).strict_binding(*binding.pattern, value,
                                          [&] { return program_.ref(value_of(variable)); });
  }
  return program_.lam(std::move(variables), value);
}

// One that takes dictionaries is a function of them, so there is nothing to evaluate.
bool Translator::is_forced(Binding& binding) {
  return binding.is_strict() && checker_.parameters(binding).empty();
}

Expr* Translator::right_side(const Binding& binding) {
  return lambda(binding.clauses, binding.name ? fmt::format("no equation of `{}` matches", binding.name)
                                              : "no guard of a pattern binding holds");
}

Expr* Translator::with_declarations(const syntax::Declarations* declarations, Body body) {
  if (declarations == nullptr) return body();
  return with_groups(binding_groups(declarations->bindings, syntax::Follow::AllUses), body);
}

Expr* Translator::with_groups(std::span<const syntax::BindingGroup> groups, Body body) {
  if (groups.empty()) return body();
  const auto rest = [&] { return with_groups(groups.subspan(1), body); };
  Binding& first = *groups[0].bindings[0];
  syntax::check_depth(first.position);
  if (!is_forced(first) || groups[0].is_recursive) return with_group(groups[0], rest);
  return Matcher(*this).strict_binding(*first.pattern, right_side(first), rest);
}

// The body goes first, since it says which copies are needed.
Expr* Translator::with_group(const syntax::BindingGroup& group, Body body) {
  std::deque<Copy> queue;
  for (const Binding* binding : group.bindings) copies_[binding] = {&queue};
  Expr* result = after_forcing(group.bindings, body);
  std::vector<core::Binding> made;
  translate_queue(queue, made);
  for (const Binding* binding : group.bindings) copies_.erase(binding);

  if (group.is_recursive && !made.empty()) return program_.let_rec(std::move(made), result);
  for (size_t i = made.size(); i-- > 0;) result = program_.let(made[i].var, made[i].value, result);
  return result;
}

Expr* Translator::after_forcing(std::span<Binding* const> bindings, Body body) {
  const auto strict = std::ranges::find_if(bindings, [&](Binding* binding) { return is_forced(*binding); });
  if (strict == bindings.end()) return body();
  Expr* whole = program_.ref(request_copy(**strict, {}).back());
  return Matcher(*this).strict_binding(*(*strict)->pattern, whole,
                                       [&] { return after_forcing({strict + 1, bindings.end()}, body); });
}

}  // namespace lazuli::desugar
