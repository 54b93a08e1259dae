# `push DIR` guessed at flags that Cabal could set either way

Found by the fixer of packages, a model, with `cabal build --dry-run` of cabal-install 3.4.1.

**How it showed.** `push` exited 0 with the other branch of an `#ifdef` than Cabal's plan has.

**Cause.** The reader followed the library Cabal, but cabal-install has its own solver.

- It turns a flag for the bounds of a test or a benchmark, but only if it can get all of that one's packages, and is not told `tests: False`.
- Of two flags that would each do, it turned the one that the condition names last, and not the one that is declared last.
- It heeds bounds on every package, and `allow-newer`.

**Fix.** The reader finds every plan that no other betters, counting turned flags, components left out, and bounds that it cannot judge. If they give different libraries, it refuses and names the flag.
To copy the solver's order would not do, since the plan also depends on what Hackage has.

**Checked** on generated files with three flags and up to two further components: of 388 that Cabal could plan, 296 gave its flags, 92 were refused so, and none differed.

**Cost.** Such a flag must be made `manual`.

**Tests.** Those of `tests/cluster/test_cabal_files.py` with `flag` in their names.
