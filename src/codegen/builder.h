// Writes one flat procedure, an instruction at a time.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "codegen/flat.h"

namespace lazuli::codegen {

// The place of an object's word, from its tagged address. Word 0 is the header.
constexpr int64_t offset_of(size_t word, uint64_t tag) { return static_cast<int64_t>(word * 8 - tag); }

inline constexpr uint64_t kLateTag = 6;      // Of constructor 5 and later.
inline constexpr uint64_t kArityShift = 48;  // In a header.
inline constexpr Atom kUnit{Atom::Kind::Number, {}, Value::nullary(0).bits};

struct SwitchCase {
  uint64_t value = 0;
  Label target = 0;
};

class Builder {
 public:
  explicit Builder(std::string name);
  // For a pass that adds to one.
  explicit Builder(Procedure procedure) : procedure_(std::move(procedure)) {}

  Local new_local(Rep rep);
  Local add_param(Rep rep);
  Label new_node();
  // Further instructions go to this node.
  void start(Label label) { current_ = label; }
  void mark_cold() { procedure_.nodes[current_].is_cold = true; }

  void emit(Instruction instruction);
  Atom primitive(Primitive primitive, Atoms args, Rep rep = Rep::Word);
  Local load(Atom object, int64_t offset, Rep rep, std::optional<Header> record = {});
  // Some bytes of an object's header.
  Atom load_header_part(Atom object, uint64_t tag, int64_t first_byte, uint8_t bits);
  void move(Locals results, Atoms args);
  void evaluate(Atom value);
  void jump(Label target);
  // Makes every tail call so far, and every tail evaluation, keep the frame and go on at `target`.
  void return_to(Local result, Label target);
  // With no fallback, one of the cases must match.
  void branch(Atom word, std::vector<SwitchCase> cases, std::optional<Label> fallback);

  // Objects wait until allocate(), so that they can point to each other. Until then they may be used only
  // as fields.
  void add_object(Local result, uint32_t tag, const Atoms& words);
  void allocate();

  [[nodiscard]] Procedure& procedure() { return procedure_; }

 private:
  Procedure procedure_;
  Label current_ = 0;
  Instruction allocation_{Op::Allocate};
};

}  // namespace lazuli::codegen
