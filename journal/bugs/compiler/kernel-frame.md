# A kernel's recursion runs off its stack

Case: types-3. Found by the tester of types and kernels, a model.

**How it shows.** A function with two locals works out 400 products before and after it calls itself. The process dies of SIGSEGV.

**Cause.** A frame was charged for its locals and operands. EarlyCSE keeps all 400 products across the call, so the frame was 30 times its cost, and the stack has room for 16.

**Fix.** LLVM reports each frame of over 16 bytes for each unit of its cost, and that function is compiled again at a cost that covers it. The whole stack is then under 200 MB.
Comparing the stack pointer in each function would slow every call. A trap on the guard page would depend on the C library's frames, and would still take a gigabyte.

**Tests.** `test_a_frame_that_is_far_larger_than_its_locals_costs_more`.

**Cost.** A batch with such a function is compiled twice, and that function traps at a lesser depth. Nothing at run time.
