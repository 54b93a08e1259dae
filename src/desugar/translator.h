// From checked kernel syntax to Core. Not thread-safe.
//
// A binding, global or local, is translated when it is first used, and once for each list of closed
// dictionaries that it is used with. So overloading is gone by the time there is Core:
//
//   f d1 d2            =>  f@d1@d2, a copy of f in which its dictionaries are known
//   method (I d)       =>  the copy, for d, of instance I's method, or of the class's default
//   a literal at Int   =>  a boxed constant, and likewise for the other built-in number types
//
// Polymorphic recursion can ask for copies without end. When a binding keeps leading to copies of itself at
// deeper dictionaries, a use gets the generic copy instead, which takes dictionaries as arguments. A
// dictionary is then a constructor of its superclasses and methods.
//
// The methods are defined in translate_binding.cc, translate_overloading.cc and translate_expression.cc.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <span>
#include <string>
#include <vector>

#include "desugar/dictionary.h"
#include "desugar/representation.h"
#include "syntax/groups.h"

namespace lazuli::desugar {

class Translator {
 public:
  using Body = absl::FunctionRef<core::Expr*()>;

  Translator(syntax::ModuleSet& modules, types::Checker& checker, core::Program& program);

  // Fills the program with this function and all that it reaches.
  void translate_program(const syntax::Entity& entry);

  // The rest is for the Matcher.
  core::Expr* expression(const syntax::Expr& expr);
  core::Expr* with_declarations(const syntax::Declarations* declarations, Body body);  // They may be null.
  core::Expr* failure(syntax::Position position, std::string_view cause);
  void bind(const syntax::Entity& variable, core::Var* value) { values_[&variable] = value; }
  // The fields for the context of a constructor, which all the patterns match.
  std::vector<core::Var*> unpack_dictionaries(const std::vector<const syntax::Pattern*>& patterns);
  core::Var* value_of(const syntax::Entity& variable) { return values_.at(&variable); }
  const syntax::Entity* type_of_number(const syntax::Expr& number);  // Null if it is not known.

  syntax::ModuleSet& modules() { return modules_; }
  core::Program& program() { return program_; }
  Representation& representation() { return representation_; }

 private:
  // Why a copy exists: it is of this binding, at dictionaries this deep, and `parent` first asked for it.
  struct Origin {
    const syntax::Binding* binding = nullptr;
    uint32_t depth = 0;
    const Origin* parent = nullptr;
  };

  // A copy of a binding. With no dictionaries it is the generic copy, or the only one.
  struct Copy {
    syntax::Binding* binding = nullptr;
    const Origin* origin = nullptr;
    DictionaryList dictionaries;
    std::vector<core::Var*>
        variables;  // One for each of the binding's, and for a pattern then one for the whole.
  };

  // The copies of a binding that is in scope, and where to ask for more.
  struct Copies {
    std::deque<Copy>* queue = nullptr;
    absl::flat_hash_map<DictionaryList, std::vector<core::Var*>> variables;
  };

  core::Expr* with_groups(std::span<const syntax::BindingGroup> groups, Body body);
  core::Expr* with_group(const syntax::BindingGroup& group, Body body);
  core::Expr* after_forcing(std::span<syntax::Binding* const> bindings, Body body);
  const std::vector<core::Var*>& request_copy(syntax::Binding& binding, const DictionaryList& dictionaries);
  void translate_queue(std::deque<Copy>& queue, std::vector<core::Binding>& out);
  std::vector<core::Binding> translate_copy(const Copy& copy);
  core::Expr* generic_value(syntax::Binding& binding, const syntax::Entity& variable);
  bool is_forced(syntax::Binding& binding);
  core::Expr* right_side(const syntax::Binding& binding);
  core::Var* new_global(std::string name, const syntax::Module& module);
  core::Expr* primitive(const syntax::Entity& entity);

  core::Expr* use(const syntax::Entity& variable, const DictionaryList& dictionaries);
  core::Expr* use_binding(const syntax::Entity& variable, const DictionaryList& dictionaries);
  core::Expr* use_method(const syntax::Entity& method, const DictionaryList& dictionaries);
  bool can_specialise(syntax::Binding& binding, const DictionaryList& dictionaries);
  std::vector<core::Var*> dictionary_parameters(const types::EvidenceList& parameters, DictionaryList& out);
  core::Expr* pass(core::Expr* function, std::span<const Dictionary* const> dictionaries);
  core::Expr* on_the_word_of(std::span<const Dictionary* const> dictionaries, core::Expr* value);
  core::Expr* converted(const syntax::Expr& expr, core::Expr* value);
  core::Expr* materialise(const Dictionary& dictionary);
  core::Expr* materialise_cycle(const Dictionary& cycle);
  core::Var* call_site(const types::Evidence& evidence);
  core::Var* instance_function(const types::Instance& instance);
  DictionaryList dictionaries_for(const syntax::Expr& use);

  [[nodiscard]] syntax::Position in_program(syntax::Position position) const;
  void count_term(syntax::Position position);
  core::Expr* monomorphic(const syntax::Expr& expr);
  core::Expr* application(const syntax::Expr& expr);
  core::Expr* construct(const syntax::Expr& constructor, std::vector<core::Expr*> arguments);
  core::Expr* lambda(const std::vector<syntax::Clause>& clauses, std::string_view cause);
  std::vector<core::Expr*> expressions(std::span<syntax::Expr* const> items);
  core::Expr* list(const std::vector<core::Expr*>& items);
  core::Expr* number(const syntax::Expr& expr);
  core::Expr* integer(std::string_view text);
  core::Expr* call_with_bytes(std::string_view builtin, std::string bytes);

  syntax::ModuleSet& modules_;
  types::Checker& checker_;
  core::Program& program_;
  Representation representation_;
  Dictionaries dictionaries_;

  // A piece of syntax is never translated inside its own translation, so one table of each kind is enough.
  absl::flat_hash_map<const syntax::Entity*, core::Var*> values_;  // Of patterns' variables, and primitives.
  absl::node_hash_map<const syntax::Binding*, Copies> copies_;
  Substitution substitution_;
  absl::flat_hash_map<const Dictionary*, core::Var*> cycles_;  // That are being materialised.

  std::deque<Copy> global_queue_;
  absl::flat_hash_map<const types::Instance*, core::Var*> instance_functions_;
  absl::flat_hash_map<const types::Evidence*, core::Var*> call_sites_;
  absl::flat_hash_map<std::pair<const syntax::Entity*, DictionaryList>, const syntax::Expr*> replacements_;
  std::deque<Origin> origins_;
  const Origin* current_origin_ = nullptr;
  const syntax::Entity* current_global_ = nullptr;
  size_t translated_terms_ = 0;
};

}  // namespace lazuli::desugar
