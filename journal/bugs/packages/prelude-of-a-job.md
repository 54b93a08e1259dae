# A job's `Prelude.hs` replaced that of a pushed package

Case `cabal-3`, found by the tester of Cabal packages, a model.

**How it showed.** A package's `reverse "abc"` gave `"abc"` in a job with a `Prelude.hs` of its own.

**Cause.** The store compared a job's files with each module's listed imports, which lack the implicit one.

**Fix.** If a job has that file, the store reads the header of each package's module, and refuses unless it has `NoImplicitPrelude`. No other import is implicit, and the library never imports a job's files.

**Cost.** Such a job must rename its module.

**Test.** `test_a_programs_prelude_does_not_replace_that_of_a_package`.
