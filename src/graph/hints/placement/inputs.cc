#include "graph/hints/placement/inputs.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "graph/codec/packet.h"
#include "policy/inputs.h"

namespace lazuli::graph {
namespace {

bool is_waiting(Value value) { return !value.is_evaluated() && value.header().is_thunk(); }

}  // namespace

std::span<const Value> Inputs::of(Value spark, Value sibling) {
  if (is_waiting(sibling)) find(sibling);
  find(spark);
  return inputs_;
}

void Inputs::find(Value spark) {
  inputs_.clear();
  codes_.clear();
  add_variables(spark);
}

// A chain of thunks of one code is followed no further, since each was made for a reader of its own.
void Inputs::add_variables(Value thunk) {
  if (codes_.size() == policy::kMaxThunks || std::ranges::count(codes_, thunk.header().low()) > 0) return;
  codes_.push_back(thunk.header().low());
  absl::InlinedVector<Value, 8> variables;
  for (const Value variable : thunk.pointers()) {
    if (variables.size() < policy::kMaxVariables) variables.push_back(follow_selectors(variable));
  }
  const uint64_t shared = shared_variables(thunk, variables);
  for (size_t i = 0; i < variables.size(); ++i) {
    if ((shared >> i & 1) != 0 || variables[i].is_immediate()) continue;
    if (is_waiting(variables[i])) {
      add_variables(variables[i]);
    } else if (std::ranges::count(inputs_, variables[i]) == 0) {
      inputs_.push_back(variables[i]);
    }
  }
}

// A thunk that has ended may have been an earlier walk of the same part.
uint64_t Inputs::shared_variables(Value thunk, std::span<const Value> variables) {
  Last& last = last_[thunk.header().low()];
  const uint64_t collections = heap_.statistics().minor_collections + heap_.statistics().major_collections;
  if (last.collections == collections && last.thunk != thunk && last.variables.size() == variables.size() &&
      !follow(last.thunk).is_evaluated()) {
    last.shared = 0;
    for (size_t i = 0; i < variables.size(); ++i) {
      if (variables[i] == last.variables[i] && !is_leaf(variables[i])) last.shared |= uint64_t{1} << i;
    }
  }
  last.thunk = thunk;
  last.variables.assign(variables.begin(), variables.end());
  last.collections = collections;
  return last.shared;
}

}  // namespace lazuli::graph
