// Finds the lists that take a bounded amount of arithmetic for each item, whichever functions spell them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "core/long_work.h"

namespace lazuli::core {

// Such a list is a range or an `iterate`, under any of `map`, `take`, `init` and `tail`. Nothing in it skips
// items, as `filter` does, so making it again slows a reader only by a constant factor.
//
// For a reader that GHC fuses, a list may have `filter` and arithmetic on Integers in place of `init` and
// `tail`. GHC makes that again too, so a program can count on its taking no memory.
class PlainLists {
 public:
  enum class Reader : uint8_t { Any, FusedByGhc };

  PlainLists(const Program& program, LongWork& work);

  // Also true of the functions and lists that one was found to be made of.
  bool is_plain(const Var* name, const Expr* list, Reader reader);

 private:
  using Arguments = std::vector<const Expr*>;

  struct Local {
    const Expr* value;
    bool can_float;  // It lies in no function.
  };

  void note_floatable(const Expr* expr);
  bool gives_one(const Expr* function, Arguments arguments);
  bool library_gives_one(std::string_view name, const Arguments& arguments);
  // When it is given so many more arguments.
  bool is_arithmetic(const Expr* expr, size_t arguments);
  const Expr* after_lets(const Expr* expr);
  // Null if it is bound outside the list, or can be computed once apart from it, as a range's limit can.
  const Expr* definition(const Var* var, size_t arguments, bool is_list);

  LongWork& work_;
  VarTable<const Expr*> globals_;
  absl::flat_hash_map<const Var*, Local> locals_;
  std::vector<const Var*> parts_;
  VarTable<bool> is_part_;
  Reader reader_ = Reader::Any;
  int steps_left_ = 0;  // Also ends the walk through a recursive function.
};

}  // namespace lazuli::core
