#include "types/superclass_loops.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_set.h>

#include <algorithm>

#include "types/printer.h"

namespace lazuli::types {

namespace {

constexpr size_t kMaxSelections = 100000;

// An instance applied to parts. Null stands for anything that comes from the context, or from a cycle: both
// are selected from at run time. Equal ones are one object.
struct Proof {
  const Instance* instance = nullptr;
  std::vector<const Proof*> parts;

  bool operator==(const Proof& other) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Proof& proof) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), proof.instance, proof.parts);
  }
};

class Unfolder {
 public:
  Unfolder(const Instance& instance, Checker& checker) : instance_(instance), checker_(checker) {}

  void unfold() {
    std::vector<const Proof*> open = {
        make({&instance_, std::vector<const Proof*>(instance_.head.context.size())})};
    absl::flat_hash_set<const Proof*> seen = {nullptr};
    while (!open.empty()) {
      const Proof* proof = open.back();
      open.pop_back();
      if (!seen.insert(proof).second) continue;
      for (size_t i = 0; i < checker_.superclasses(*proof->instance->type_class).size(); ++i) {
        open.push_back(select(proof, i, 0));
      }
    }
  }

 private:
  const Proof* make(Proof proof) { return &*proofs_.insert(std::move(proof)).first; }

  const Proof* select(const Proof* proof, size_t index, size_t depth) {
    if (proof == nullptr) return nullptr;
    if (const auto found = selected_.find({proof, index}); found != selected_.end()) return found->second;
    if (depth > kMaxInstanceDepth || ++selections_ > kMaxSelections) {
      syntax::fail(instance_.position,
                   "a superclass of the instance `{}` is proved by way of itself: give it an instance of its "
                   "own, or add it to the context",
                   Printer().show(instance_.predicate()));
    }
    const Proof* result =
        evaluate(*checker_.checked(*proof->instance).superclasses[index], *proof, depth + 1);
    return selected_[{proof, index}] = result;
  }

  const Proof* evaluate(const Evidence& evidence, const Proof& within, size_t depth) {
    syntax::check_depth(instance_.position);
    if (evidence.kind == Evidence::Kind::Again) return nullptr;
    if (evidence.kind == Evidence::Kind::Parameter) {
      const EvidenceList& parameters = checker_.checked(*within.instance).parameters;
      return within.parts.at(std::ranges::find(parameters, evidence.parameter) - parameters.begin());
    }
    std::vector<const Proof*> parts;
    parts.reserve(evidence.parts.size());
    for (const Evidence* part : evidence.parts) parts.push_back(evaluate(*part, within, depth));
    if (evidence.kind == Evidence::Kind::Converted) return parts[0];
    return evidence.kind == Evidence::Kind::Instance ? make({evidence.instance, std::move(parts)})
                                                     : select(parts[0], evidence.index, depth);
  }

  const Instance& instance_;
  Checker& checker_;
  absl::node_hash_set<Proof> proofs_;
  absl::flat_hash_map<std::pair<const Proof*, size_t>, const Proof*> selected_;
  size_t selections_ = 0;
};

}  // namespace

void refuse_superclass_loop(const Instance& instance, Checker& checker) {
  Unfolder(instance, checker).unfold();
}

}  // namespace lazuli::types
