// What the desugarer knows about a class dictionary. Not thread-safe.
//
// A dictionary is closed if it is built only from instances. Equal closed dictionaries are the same object.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "core/core.h"
#include "types/checker.h"

namespace lazuli::desugar {

struct Dictionary;
using DictionaryList = std::vector<const Dictionary*>;

// One of six: an instance applied to parts, a parameter, superclass `index` of parts[0], parts[0] converted
// by the equalities in the other parts, the stack parts[0] with `call` on top, or a cycle. That is parts[0],
// in which it occurs itself, and is never closed. The parts of the instance of Coercible are the assumptions
// that it rests on.
struct Dictionary {
  const syntax::Entity* type_class = nullptr;
  const types::Instance* instance = nullptr;
  core::Var* parameter = nullptr;
  const types::Evidence* call = nullptr;
  uint32_t index = 0;
  DictionaryList parts;
  bool is_cycle = false;
  bool is_converted = false;
  bool is_closed = false;
  uint32_t depth = 1;
};

// The dictionary that each Parameter stands for.
using Substitution = absl::flat_hash_map<const types::Evidence*, const Dictionary*>;

class Dictionaries {
 public:
  explicit Dictionaries(types::Checker& checker) : checker_(checker) {}

  const Dictionary* of_instance(const types::Instance& instance, const DictionaryList& parts);
  const Dictionary* of_parameter(const syntax::Entity& type_class, core::Var* parameter);
  // Stands for a stack among the dictionaries of a copy, which takes it as an argument. It counts as closed.
  const Dictionary* any_stack() const { return &any_stack_; }
  const Dictionary* superclass(const Dictionary& dictionary, uint32_t index);
  // For evidence in terms of the parameters of the dictionary's instance.
  const Dictionary* evaluate_within(const Dictionary& dictionary, const types::Evidence& evidence);
  DictionaryList evaluate(const types::EvidenceList& evidence, const Substitution& substitution);

 private:
  const Dictionary* evaluate(const types::Evidence& evidence, const Substitution& substitution);

  types::Checker& checker_;
  Dictionary any_stack_{.is_closed = true};
  std::deque<Dictionary> all_;
  absl::flat_hash_map<std::pair<const types::Instance*, DictionaryList>, const Dictionary*> by_instance_;
  absl::flat_hash_map<const types::Evidence*, const Dictionary*> cycles_;  // That are being evaluated.
};

void substitute(const types::EvidenceList& parameters, const DictionaryList& dictionaries, Substitution& out);

uint32_t depth_of(const DictionaryList& dictionaries);  // Of the deepest, or 0 if there are none.

// A suffix for the name of a copy, such as "@Maybe@Int". Long ones are cut short.
std::string name_suffix(const DictionaryList& closed);

}  // namespace lazuli::desugar
