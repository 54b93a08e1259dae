// What `coerce` may do to each parameter of a type. Not thread-safe.
//
// A parameter is nominal if the type depends on more than its representation: a class is asked about it, it
// is the argument of a type variable or a family, or it is part of a nominal argument. A few of the library's
// types have invariants that their fields do not show, and have the roles that GHC's declare. It is phantom
// if no field uses it, but the library's primitive types do not show what they hold, so only a declared
// parameter of the library's is. An annotation can only make a role stricter.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <vector>

#include "types/environment.h"

namespace lazuli::types {

enum class Role : uint8_t { Phantom, Representational, Nominal };

class Roles {
 public:
  explicit Roles(Environment& environment) : environment_(environment) {}

  const std::vector<Role>& of(const Entity& type);  // Or of a class.
  // Refuses an annotation that allows more than the type's parts do.
  void check_annotation(const Entity& type);

 private:
  struct Unsettled {
    std::vector<Role>* roles = nullptr;
    std::vector<Type*> parts;  // The fields and contexts of its constructors.
  };

  const std::vector<Role>& so_far(const Entity& type);
  bool mark(Type* part, Role place, std::vector<Role>& roles);  // Whether that changes them.

  Environment& environment_;
  absl::node_hash_map<const Entity*, std::vector<Role>> roles_;
  std::deque<Unsettled> unsettled_;
};

}  // namespace lazuli::types
