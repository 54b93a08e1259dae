// What type checking leaves for the desugarer: which dictionary each use of an overloaded name needs.
//
// Note [Call stacks]
// The dictionary of the class HasCallStack is the stack itself. The class's one instance is the empty stack,
// so the solver finds the innermost given stack, or else that one, and never infers the constraint. As in
// GHC, each use of a name that needs a stack puts itself on top. Uses in the library do not. Nor does a use
// of the library's name with no stack in scope, so a program that never writes the constraint pays nothing.
// A stack that may not be empty is an argument at run time, even to a copy that knows its other dictionaries.
#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <vector>

#include "syntax/entity.h"

namespace lazuli::types {

struct Instance;

// The reason why a predicate holds.
struct Evidence {
  enum class Kind : uint8_t {
    Parameter,   // It is given: the user of a binding, an annotated expression or an instance supplies it.
    Instance,    // `instance`, with parts for its context.
    Superclass,  // Superclass `index` of parts[0].
    Again,       // `parameter`, an Instance that this is a part of. So its dictionary is cyclic.
    Converted,   // parts[0], for a type that the equalities in the other parts have changed.
    Call,        // The stack parts[0], with `call` on top. See Note [Call stacks].
  };
  Kind kind = Kind::Parameter;
  bool is_cyclic = false;  // An Again leads back to it.
  uint32_t index = 0;
  const syntax::Entity* type_class = nullptr;
  const Instance* instance = nullptr;
  const Evidence* parameter = nullptr;  // The Parameter that this is, which is how a copy of it finds it.
  std::vector<const Evidence*> parts;
  const syntax::Expr* call = nullptr;
  const syntax::Module* caller = nullptr;
};

using EvidenceList = std::vector<const Evidence*>;

// Only what is overloaded has an entry.
struct Overloading {
  // Of a Var, a number, or a Typed expression with a context.
  absl::node_hash_map<const syntax::Expr*, EvidenceList> arguments;
  absl::node_hash_map<const syntax::Binding*, EvidenceList> binding_parameters;
  // Of a variable with a signature, in an overloaded pattern binding: the arguments for that binding.
  absl::node_hash_map<const syntax::Entity*, EvidenceList> supplied;
  // Of a Typed expression, or of a pattern whose constructor has a context.
  absl::node_hash_map<const syntax::Expr*, EvidenceList> annotation_parameters;
  // Of an expression that stands where a polytype with a context is expected. It takes them at run time.
  absl::node_hash_map<const syntax::Expr*, EvidenceList> polytype_parameters;
  // Of a variable, and of a clause's body, that is converted: the equalities. See infer_equalities.cc.
  absl::node_hash_map<const syntax::Expr*, EvidenceList> conversions;
  absl::node_hash_map<const syntax::Expr*, EvidenceList> result_conversions;
};

}  // namespace lazuli::types
