// Compiles hand-written Core, with a few functions on Ints and lists.
#pragma once

#include <fmt/format.h>

#include "base/deep_stack.h"
#include "codegen/generate.h"
#include "machine/machine.h"
#include "unit/codegen/core_text.h"

namespace lazuli::codegen {

inline constexpr std::string_view kLibrary = R"(
  (def add (\ (a b) (case a x ((I m#) (case b y ((I n#) (case (Add m# n#) r# (_ (I r#)))))))))
  (def digit (\ (a b) (case a x ((I m#) (case (Mul m# 10) r# (_ (add (I r#) b)))))))
  (def upto (\ (i# n#) (case (Le i# n#) t# (0 Nil) (_ (case (Add i# 1) j# (_ (Cons (I i#) (upto j# n#))))))))
  (def map (\ (f xs) (case xs l ((Nil) Nil) ((Cons y ys) (Cons (f y) (map f ys))))))
  (def fold (\ (f a xs) (case xs l ((Nil) a) ((Cons y ys) (case (f a y) b (_ (fold f b ys)))))))
  (def sum (fold add (I 0)))
  (def id (\ (x) x))
)";

inline code::Executable compile(std::string_view text, const Options& options = {}) {
  code::Executable executable;
  run_on_deep_stack([&] { executable = generate(*read_core(fmt::format("{}{}", kLibrary, text)), options); });
  return executable;
}

struct NoInput : machine::Host {
  std::optional<std::string_view> input_chunk(uint64_t /*index*/) override { return ""; }
};

}  // namespace lazuli::codegen
