// Core has no types. This finds that of a value from where it may come from. Not thread-safe.
#pragma once

#include <vector>

#include "core/terms.h"

namespace lazuli::core {

class Origins {
 public:
  explicit Origins(const Program& program);

  // Null if no constructor is to be seen. A function stands for its result.
  const DataType* type_of(const Expr* value);

 private:
  struct Known {
    const Expr* value = nullptr;
    std::vector<const Expr*> sources;
    size_t search = 0;  // The last that came here.
  };

  void bind(const Var* var, const Expr* value);
  void collect(const Expr* node);

  VarTable<Known> known_;
  size_t search_ = 0;
};

}  // namespace lazuli::core
