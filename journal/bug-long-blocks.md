# Many live locals took minutes to compile

Case: K27. Found by a model, with `bench/compile_time.py`. Half fixed.

**How it showed.** A `where` of 10,000 `Int`s, half of them live at once, took 102 s to compile.

**Cause.** Its arithmetic is one basic block. LLVM's two-address pass, and then its register allocator, take more than quadratic time in one block.

**Fix.** A block of over 2,048 instructions is cut into pieces of 256. On shared cores, 2,500 bindings take 3.2 s, 5,000 take 7.8 s and 10,000 take 15 s.

**What failed.** Turning off that pass's rescheduling, or using the basic allocator, left over 20 s for 5,000.

**Open.** With `Integer`s each step has a call, and each call saves all the live pointers, so the code itself is quadratic: 500 bindings make 2 MB in 19 s.
A function of all 255 fields of a constructor has that shape too: their sum takes 10 s, and a derived `Ix` or `Traversable` over 40 s.
That needs the variables kept in one record or frame across calls, which has not been tried.

**Tests.** `tests/programs/test_compile_time.py`, and for the open half `tests/cluster/open/test_compiler_costs.py`.

**Cost.** None for a shorter block.
