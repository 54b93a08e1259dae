// The functions that Stub::Runtime calls, on the thread's own stack.
#pragma once

#include <cstdint>

namespace lazuli::machine {

struct Reply {
  uint64_t* hp;  // Null ends the run.
  uint64_t result;
};

// `limit` is the nursery's, whether or not the run is being interrupted.
using Handler = Reply (*)(uint64_t* hp, uint64_t call, uint64_t a, uint64_t b,
                          const uint64_t* limit) noexcept;

// Serves any call of the run that is under way on this thread. In calls.cc.
Reply handle_call(uint64_t* hp, uint64_t call, uint64_t a, uint64_t b) noexcept;

// Serves the primitives that make or copy an array or bytes. In short_arrays.cc.
Reply handle_array(uint64_t* hp, uint64_t call, uint64_t a, uint64_t b, const uint64_t* limit) noexcept;

// By the call's number. In few_limbs.cc, since arithmetic on short Integers has handlers of its own.
const Handler* handlers();

}  // namespace lazuli::machine
