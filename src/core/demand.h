// Demands: how much of a value is sure to be evaluated, and how much of it may be used.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "core/core.h"

namespace lazuli::core {

enum class Strictness : uint8_t {
  Lazy,
  Strict,  // Surely evaluated.
  Doomed,  // The program fails whatever the value is.
};

enum class Use : uint8_t {
  Absent,
  Fields,    // Only the fields that the demand lists.
  Returned,  // All the fields, but it is only returned or named in an error, so it can be rebuilt.
  Whole,
};

struct Demand {
  Strictness strictness = Strictness::Lazy;
  Use use = Use::Absent;
  const Constructor* product =
      nullptr;  // Set, with `fields`, if the value is matched against its one constructor.
  std::vector<Demand> fields;

  [[nodiscard]] Demand field(size_t index) const;
  bool operator==(const Demand&) const = default;
};

Demand both(const Demand& a, const Demand& b);
Demand either(const Demand& a, const Demand& b);
Demand lazily(Demand demand);

// The demands that an expression puts on its free local variables.
class Demands {
 public:
  static Demands failure();

  void add(const Var* var, const Demand& demand);
  Demand remove(const Var* var);

  void both(const Demands& other);
  void either(const Demands& other);
  void make_lazy();

  [[nodiscard]] bool is_strict(const Var* var) const;
  [[nodiscard]] bool fails() const { return fails_; }
  bool operator==(const Demands&) const = default;

 private:
  using Entry = std::pair<uint32_t, Demand>;

  [[nodiscard]] Demand unlisted() const { return {fails_ ? Strictness::Doomed : Strictness::Lazy}; }
  void merge(const Demands& other, Demand (*combine)(const Demand&, const Demand&));

  std::vector<Entry> entries_;  // By variable id.
  bool fails_ = false;
};

}  // namespace lazuli::core
