// Evaluates a whole program in this process, as one task, and ignores its sparks.
#pragma once

#include <cstdio>
#include <functional>
#include <vector>

#include "base/input_file.h"
#include "code/object.h"
#include "machine/machine.h"

namespace lazuli::machine {

struct Streams {
  std::FILE* input;
  std::function<void(std::string_view)> output;  // See Note [Files in the output].
  std::FILE* log = stderr;
  std::vector<const InputFile*> files;  // As in Options::files.
  bool keeps_input = false;  // In a temporary file, so that a run which has read some can be repeated.
};

// `entry` is the header of the program's entry thunk, whose blocks are mapped. Output is written as it is
// made. Throws Error with the program's message if it fails, and heap::OutOfMemory past
// options.heap.limit_bytes. A run that has searched is first repeated: see Note [Searching in order].
heap::Statistics evaluate(Header entry, Options options, const Streams& streams);

}  // namespace lazuli::machine
