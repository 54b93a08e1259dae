// The blackhole that is left when frames are merged.
//
// Note [Joints]
// A thunk that ends by entering another has a frame that only updates it. So that a loop through thunks runs
// in flat memory, a run of such frames is merged into its outermost, and the inner thunks become aliases of
// that one's. They have its value. But the outer thunk's code reads them, and now they lead to it: any other
// evaluation of that code, from a copy, a recipe or a loan, would seem to need itself.
//
// So the thunk that others are merged into gives up its identity first, and becomes a *joint*: a blackhole
// that stands for this one evaluation, and for no thunk. Only its own frame can give it a value.
//
//   - It is never detached.
//   - It never goes by an address that it had before, or that a thunk merged into it had.
#pragma once

#include "code/abi.h"
#include "code/object.h"

namespace lazuli::machine {

// The second entry of that stub.
inline constexpr uint32_t kJointCode = abi::address(abi::Stub::Blocked) + 1;

constexpr bool is_joint(Header header) { return header.is_blackhole() && header.low() == kJointCode; }
inline bool is_joint(Value value) { return !value.is_evaluated() && is_joint(value.header()); }

// Of the same task, and watched if that was.
constexpr Header as_joint(Header blackhole) { return {blackhole.bits - blackhole.low() + kJointCode}; }

}  // namespace lazuli::machine
