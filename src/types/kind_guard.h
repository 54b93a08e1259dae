// Finds where GHC could pass over an instance or an equation because of a kind. Not thread-safe.
//
// Note [Kinds in patterns]
// GHC matches a pattern's kinds too. Here a kind is only a shape of arrows, and all promoted kinds are `*`.
// So where a later equation or a less specific instance would apply instead, a choice is refused unless its
// kinds are known to fit.
//
// A place is *open* if it may hold types of several kinds: an argument of Proxy or the like, of a variable,
// or of a declaration that PolyKinds may have generalised. A variable of a pattern is *loose* if it stands
// only at open places. Kinds can differ only there, and at a promoted constructor such as '[], which has
// several. Under PolyKinds these fit every kind, unless the clause writes one or uses the variable at a place
// that is not open.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "syntax/module_set.h"

namespace lazuli::types {

struct Type;

// Whether the type of a value has a kind variable that no `forall` lists. To GHC that takes a type argument
// too.
bool has_unlisted_kind_variable(const syntax::Entity& entity);

class KindGuard {
 public:
  enum class Fit : uint8_t { Doubtful, Undecided, Sure };  // Undecided waits for an Unknown.

  // An instance or an equation.
  struct Clause {
    const syntax::Module* module = nullptr;
    Type* pattern = nullptr;  // The class or the family, applied.
    std::vector<Type*> context;
    Type* result = nullptr;
    std::span<const syntax::TypeExpr* const> annotated;  // Those of its parts whose kinds are written.
    std::vector<const syntax::TypeExpr*> written;
  };

  KindGuard() = default;  // Everything fits.
  KindGuard(const Clause& clause, const syntax::ModuleSet& modules);

  // Given what the whole pattern and its Bound variables have matched.
  [[nodiscard]] Fit fit(Type* whole, std::span<Type* const> variables) const;

 private:
  [[nodiscard]] std::string kind_of(Type* type) const;

  const syntax::ModuleSet* modules_ = nullptr;
  bool is_doubtful_ = false;
  std::vector<std::pair<size_t, std::string>> needs_;  // A variable, and its kind as text.
  std::vector<std::pair<size_t, bool>> repeated_;      // A variable, and whether it is loose.
};

}  // namespace lazuli::types
