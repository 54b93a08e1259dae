// Which parameters of a type `coerce` must leave alone. Not thread-safe.
//
// A parameter is nominal if the type depends on more than its representation: a class is asked about it, it
// is the argument of a type variable, or it is part of a nominal argument. A few of the library's types have
// invariants that their fields do not show, and have the roles that GHC's declare. No parameter is phantom.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <vector>

#include "types/environment.h"

namespace lazuli::types {

class Roles {
 public:
  explicit Roles(Environment& environment) : environment_(environment) {}

  // For each parameter of a type or class, whether it is nominal.
  const std::vector<bool>& nominal(const Entity& type);

 private:
  struct Unsettled {
    std::vector<bool>* roles = nullptr;
    std::vector<Type*> parts;  // The fields and contexts of its constructors.
  };

  const std::vector<bool>& so_far(const Entity& type);
  bool mark(Type* part, bool is_nominal, std::vector<bool>& roles);  // Whether that changes them.

  Environment& environment_;
  absl::node_hash_map<const Entity*, std::vector<bool>> roles_;
  std::deque<Unsettled> unsettled_;
};

}  // namespace lazuli::types
