# `Read` and `ReadPrec` differed from GHC's

Cases: libs-1, libs-2, libs-3, libs-9. Found by the library's tester, a model.

**How it showed.** `parens` skipped no spaces, an instance's `readListPrec` was ignored, parses of equal length came in another order, and `many` took cubic time.

**Cause.** `ReadPrec` was a function to a list of parses, which each bind sorted. The instances were written with `ReadS`.

**Fix.** `ReadPrec` is built on `ReadP`. The class has GHC's defaults, and each instance, also a derived one, defines the method that GHC's does. `Lexeme` compares and shows as GHC's.

**What failed.** The first version differed from GHC in 380 of 88,000 generated trials: vectors took parentheses twice, constructors without fields were refused above precedence 11,
and `Word` must define `readsPrec`. Now none differs.

**Test.** `tests/programs/library/read_parsers.hs` runs generated parsers and 44 instances on generated texts. With the arguments `2000 all`, it prints those 88,000 trials.

**Cost.** In single runs, reading a list of 300,000 values of a derived type went from 0.42 to 0.93 s. Three million plain numbers took 0.38 and 0.43 s, and a list of a million 1.08 and 1.02 s.
