# `CPP` gave another text than GHC's

Cases `syntax-2`, `syntax-3`, `syntax-4`, `cli-1` and `cli-12`, found by the testers of the compiler and of the command line, both models.

**How it showed.** `a/**/b` joined its names after expanding them, and quotes in an argument were not escaped. `-D` in `OPTIONS_GHC` and directives among bird tracks were dropped.
`__TIME__` made a repeated `--id` a second job.

**Cause.** A C99 preprocessor, libmcpp, was dressed up as a traditional one, but the two expand in different orders. The pragma and the literate directives never reached it.

**Fix.** The client runs the program that GHC runs, `cpp -traditional`, with GHC's options. The clock's macros are refused, since a fixed value would differ from GHC's in silence.
Options such as `-main-is`, which were dropped too, are refused.

| Option | For | Against |
| --- | --- | --- |
| GCC's `cpp` | Equal by construction | The package needs `cpp`, 34 MB. An `#include` outside the program is caught after it was read, and before anything of it is shown |
| libmcpp's traditional modes | No new package | They fail on primes (`stored-data.md`) |
| A preprocessor of our own | No package | It must copy GCC's undocumented rules for quotes and recursion |

The language's tester, a model, then found that `-optc -march=native` was refused, since its value was taken for an option (`language-4`), and that `MachDeps.h` lacked some sizes (`language-5`).
Both are mended, and what `get` writes is no longer checked for options.

**Cost.** A backslash at the end of any line now joins it to the next, as under GHC. That silently changed programs that worked under 80d3484f (`language-6`), so a gap in a string, or a comment that would swallow code, is refused.
To keep gaps working would have been a silent difference from GHC.

**Tests.** `tests/cluster/test_preprocessor.py`, which compares 60 generated modules with `ghc -E`.
