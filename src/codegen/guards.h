// The code before a loop's fast copy: see Note [Fast loops] in open_loops.cc.
//
// It runs steps that the loop may never reach, so it must be safe on any values, even of another type. It
// tests each object before it reads it, and never evaluates, waits or fails. If a test does not hold, it goes
// to the plain loop.
#pragma once

#include <vector>

#include "codegen/builder.h"
#include "codegen/flat.h"

namespace lazuli::codegen {

class Guards {
 public:
  // `out` is at the start of their first node.
  Guards(Builder& out, Label plain) : out_(out), plain_(plain) {}

  // Runs a step that `opens`, an Unbox or a Pure primitive, once for the same arguments.
  Atom compute(Instruction step, Rep rep);
  Atom compute(Primitive primitive, Atom a, Atom b);
  // Goes on only if the Word is not 0.
  void require(Atom condition);
  void require_tagged(Atom value);
  // Goes on only if the value is Bytes.
  Atom length_of_bytes(Atom value);
  [[nodiscard]] bool has_checked(Atom value, Header record) const;

 private:
  void require_equal(Atom word, uint64_t wanted);
  void require_object(Atom value);
  void require_record(Atom value, Header record);
  void require_box(Atom value);

  Builder& out_;
  Label plain_;
  std::vector<Instruction> computed_;
  Atoms objects_;
  std::vector<std::pair<Atom, Header>> records_;
};

}  // namespace lazuli::codegen
