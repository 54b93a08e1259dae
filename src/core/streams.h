// Finds the top-level constants that could leak if they were kept for the whole job.
#pragma once

#include <vector>

#include "core/dependencies.h"
#include "core/terms.h"

namespace lazuli::core {

// The constants that may grow for as long as they are read.
class Streams {
 public:
  // `groups` are the program's globals, and must outlive it. Needs current occurrences.
  Streams(const Program& program, const std::vector<BindingGroup>& groups);

  [[nodiscard]] bool empty() const { return streams_.empty(); }
  // Some code may use the variable after the last loop that mentions it has ended.
  bool may_be_last(const Var* var) { return may_be_last_[var]; }
  bool could_leak(const Var* global) { return is_stream_[global] && may_be_last(global); }
  // Whether one could leak, if this code were the last to run.
  bool may_be_read_last_by(const Expr* code) const;

 private:
  const std::vector<BindingGroup>& groups_;
  std::vector<const Var*> streams_;
  VarTable<bool> is_stream_;
  VarTable<bool> may_be_last_;
};

}  // namespace lazuli::core
