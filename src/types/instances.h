// Every instance of the program, written or derived. Not thread-safe.
//
// Instances may overlap. A predicate gets the most specific one that matches it, once no other could come to.
// A module sees the library's instances, its own, and those that its imports see. So the library sees no
// user's.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <string>
#include <utility>

#include "types/environment.h"

namespace lazuli::types {

// A bound on reducing one predicate by instances, which need not end.
inline constexpr size_t kMaxInstanceDepth = 1200;

struct Instance {
  enum class Source : uint8_t {
    Written,    // `methods`, which may be none.
    Generated,  // The methods that derive.h writes.
    Borrowed,   // Those of `borrowed`, for a type that is represented in the same way.
    Site,       // Of the class Located: it stands for `position`.
  };

  Source source = Source::Written;
  bool is_incoherent =
      false;  // No choice waits to see whether it applies, nor does its own wait for another.
  const Entity* type_class = nullptr;
  const Entity* type = nullptr;  // Of its last argument, as declared_form gives it. Null for a variable.
  std::vector<Type*> type_arguments;
  Scheme head;  // Its type is the predicate that it gives.
  syntax::Module* module = nullptr;
  Position position;
  const syntax::Declarations* methods = nullptr;
  const syntax::InstanceDecl* declaration = nullptr;  // Null if a `deriving` clause made it.
  Predicate borrowed;

  [[nodiscard]] Predicate predicate() const { return {type_class, head.type}; }
  [[nodiscard]] std::string type_name() const {
    return type != nullptr ? std::string(type->name.text()) : "_";
  }
};

class Instances {
 public:
  struct Choice {
    const Instance* instance = nullptr;
    std::vector<Type*> variables;  // The instance's. Null for one that only its context mentions.
    bool is_open = false;          // There is none yet, but there may be once more is known.
    bool has_rivals = false;       // Other instances match too.
    bool is_hasty = false;         // It is incoherent: there may be another once more is known.
  };

  explicit Instances(Environment& environment);

  [[nodiscard]] Choice choose(Predicate predicate, Position position, const syntax::Module& module) const;
  // Those whose last arguments could be the predicate's.
  [[nodiscard]] std::vector<const Instance*> candidates(Predicate predicate,
                                                        const syntax::Module& module) const;
  // Whether two dictionaries of the class for one type may differ, through an incoherent instance.
  [[nodiscard]] bool may_be_incoherent(const Entity& type_class) const {
    return incoherent_.contains(&type_class);
  }
  [[nodiscard]] const std::deque<Instance>& all() const { return instances_; }

  // All the library's positions share one.
  const Instance& site(const Entity& located, Position position);
  [[nodiscard]] bool is_generic(const Instance& instance) const;

 private:
  Instance& add(Instance instance);
  const Instance& add_declared(const syntax::InstanceDecl& decl, syntax::Module& module);
  Instance derived_instance(const syntax::DerivedClass& derived, const Entity& type);
  void choose_source(Instance& instance, const syntax::Derivation& derivation);
  void check_key(const Instance& instance) const;
  Type* wrapped_type(const Instance& instance);
  void borrow(Instance& instance, const syntax::TypeExpr* via);
  void find_incoherent_classes();
  bool grow_context(Instance& instance);
  void require(Instance& instance, Predicate predicate, Position position, size_t depth = 0);
  [[nodiscard]] bool is_seen(const Instance& instance, const syntax::Module& module) const;
  void refuse_rivals_by_families(Predicate predicate, const std::vector<const Instance*>& matching,
                                 Position position, const syntax::Module& module) const;
  void refuse_promised_rivals(Predicate predicate, Position position, const syntax::Module& module) const;
  [[nodiscard]] bool is_as_specific(const Instance& instance, const Instance& other) const;

  Environment& environment_;
  TypeStore& store_;
  std::deque<Instance> instances_;
  absl::flat_hash_map<std::pair<const Entity*, const Entity*>, std::vector<const Instance*>> by_type_;
  absl::flat_hash_map<const Entity*, std::vector<const Instance*>> by_class_;
  absl::flat_hash_set<const Entity*> incoherent_;
  // For each module, the user's modules whose instances it sees.
  absl::flat_hash_map<const syntax::Module*, absl::flat_hash_set<const syntax::Module*>> seen_;
  absl::flat_hash_set<const syntax::Module*> promised_;  // Imported with {-# SOURCE #-} before their turn.
  absl::flat_hash_map<const Entity*, const Instance*> generic_;  // By type: the derived instances of Generic.
  // The derived instances whose contexts were worked out from an instance's, as it is now.
  absl::flat_hash_map<const Instance*, std::vector<Instance*>> readers_;
  std::vector<Type*> goals_;  // That led to the one which is being required, by depth.
  std::deque<Instance> sites_;
  const Instance* library_site_ = nullptr;
};

}  // namespace lazuli::types
