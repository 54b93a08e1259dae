// The twins of streams, and the makers of their thunks. eager_paths.cc says what they are for. Not
// thread-safe.
#pragma once

#include <deque>
#include <vector>

#include "base/switch.h"
#include "core/eager_copy.h"

namespace lazuli::core {

// On one core it takes 7% off ordinary list programs and a quarter off `bgenus`, and adds 15% to `golomb`. It
// is off since it was slower on 32 threads, and since a stream that has been begun then has more cells than
// `is_barely_begun` in graph/packets/packer.cc allows. Turn it on once both are mended: see
// journal/eager-streams.md. Only lazuli-compile knows it.
inline Switch kTwins{"twins", false};

class Twins {
 public:
  // The part of a new function that has yet to get its eager paths.
  struct Addition {
    Expr* thunk = nullptr;        // Of a maker.
    Expr* cheap_paths = nullptr;  // Of a twin,
    Expr* fuel = nullptr;         // with what is left of its fuel there.
  };

  // Of a thunk in a stream or in its twin.
  struct Source {
    const Twin* twin = nullptr;
    Expr* maker_call = nullptr;  // It must take the thunk's place.
  };

  Twins(Program& program, EagerCopier& copier) : program_(program), copier_(copier) {}

  // Adds those of the streams among bindings that may mention each other.
  void add_to(std::vector<Binding>& group);

  const Addition& addition(const Var* function) { return additions_[function]; }
  const Source& source(const Var* thunk) { return sources_[thunk]; }

 private:
  Binding make_maker(const Twin& twin, const Binding& thunk, const Binding& copy);
  Binding make_twin(const Twin& twin, Expr* copy);

  Program& program_;
  EagerCopier& copier_;
  VarTable<Addition> additions_;
  VarTable<Source> sources_;
  std::deque<Twin> twins_;
};

}  // namespace lazuli::core
