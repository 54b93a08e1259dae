// A Float is held in the low half of a word. Where paths meet, as at the head of a loop, LLVM would put the
// halves together and take them apart again. This gives the low half a phi of its own.
//
//   low(phi(a, b))   =>   phi(low(a), low(b))
#pragma once

namespace llvm {
class Function;
}

namespace lazuli::codegen {

// Whatever still uses the whole word keeps its old phi.
void narrow_phis_of_singles(llvm::Function& function);

}  // namespace lazuli::codegen
