// The one way to read the fields of a thunk while evaluators run. Thread-safe under heap access.
//
// Note [Snapshots]
//
// Another evaluator may enter a thunk at any moment. It changes the header first, and later word 1. So two
// reads of a header may differ, and a field belongs to a header only if that header stands both before and
// after the field is read. Read the header once, pass it here, and use nothing else of the thunk.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>

#include "code/object.h"

namespace lazuli {

// Copies the pointers and raw words of an object that has had `header`. Returns false unless it is evaluated,
// or a thunk that nobody has entered since. Then `fields` may hold anything.
[[nodiscard]] inline bool copy_fields(Value object, Header header, uint64_t* fields) {
  if (!object.is_evaluated() && !header.is_thunk()) return false;
  for (size_t i = 0; i < header.pointers() + header.raws(); ++i)
    fields[i] = __atomic_load_n(object.object() + 1 + i, __ATOMIC_ACQUIRE);
  return object.is_evaluated() || object.header() == header;
}

// The same, with room of its own. It has no elements of arrays or bytes, and lasts until the next collection.
class Snapshot {
 public:
  static std::optional<Snapshot> of(Value object, Header header) {
    if (!object.is_evaluated() && !header.is_thunk()) return std::nullopt;
    Snapshot snapshot(header);
    if (!copy_fields(object, header, snapshot.fields_.data())) return std::nullopt;
    return snapshot;
  }

  [[nodiscard]] std::span<const uint64_t> fields() const { return fields_; }
  [[nodiscard]] std::span<const Value> pointers() const {
    return {reinterpret_cast<const Value*>(fields_.data()), header_.pointers()};
  }
  [[nodiscard]] std::span<const uint64_t> raws() const { return fields().subspan(header_.pointers()); }

 private:
  explicit Snapshot(Header header) : header_(header), fields_(header.pointers() + header.raws()) {}

  Header header_;
  absl::InlinedVector<uint64_t, 8> fields_;
};

// The field that a selector with this header would take, if it has not been entered and its record is there.
inline std::optional<Value> selected_by(Value selector, Header header) {
  const std::optional<Snapshot> snapshot =
      header.kind() == Kind::Selector ? Snapshot::of(selector, header) : std::nullopt;
  if (!snapshot) return std::nullopt;
  const Value record = follow(snapshot->pointers().front());
  if (!record.is_evaluated() || record.is_immediate()) return std::nullopt;
  const Header shape = record.header();
  if (shape.kind() != Kind::Constructor || header.extra() >= shape.pointers()) return std::nullopt;
  return record.pointer(header.extra());
}

}  // namespace lazuli
