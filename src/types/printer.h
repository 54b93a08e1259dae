// Types as text, for one message: an unknown type has the same name wherever the message shows it.
#pragma once

#include <string>
#include <vector>

#include "types/type.h"

namespace lazuli::types {

class Printer {
 public:
  std::string show(Type* type) { return show(type, Place::Top); }
  std::string show(const Predicate& predicate) { return show(predicate.type); }

 private:
  enum class Place : uint8_t { Top, LeftOfArrow, Argument };

  std::string show(Type* type, Place place);
  std::string show_special(const Spine& spine, Place place);
  std::string show_polytype(const Spine& spine);
  std::string show_head(const Type* head);

  std::vector<const Type*> unknowns_;
  std::vector<const Entity*> constructors_;
  size_t parts_ = 0;
};

}  // namespace lazuli::types
