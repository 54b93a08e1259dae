# Bounds on versions were not checked

Found by the fixer of packages, a model, by reading.

**How it showed.** A package with `build-depends: foo <2` was pushed against foo-2.0, or moved to it when that was pushed later, and jobs gave foo-2.0's answers.
One with `random <1.2` got the library's generator, which is that of 1.2. Cabal builds neither so.

**Cause.** Bounds served only to set flags, and the store did not record a package's version.

**Fix.** A record has the version, and each bound with its line. The reader refuses an unmet bound on a package that the library follows. The store checks the others, with the reader's parser:
at a push for each import and over all the packages that it needs, and at a job for each import that has changed since the push.
A pushed package with the name of one that the library follows must have the same version to be imported by a package, whose `MIN_VERSION_` macros give the library's.

| Option | Why not |
| --- | --- |
| Take the newest push that fits | A program has one module of each name, so its meaning would depend on its other imports |
| Define `MIN_VERSION_foo`, and set flags, from the newest push | A text is preprocessed once, and its imports move on. Both stay refused |
| Let a module with no recorded version meet any bound | That is the bug, for every package that an earlier release stored |

**Checked** against `cabal build --dry-run` on 19 ranges: both refused the same 11.

**Cost.** A package with bounds that exclude the library's versions must be edited. One with a bound on a package from an earlier release needs that pushed again.
A job reads one more record for each import that has moved, once for each importing push.

**Tests.** Those of `tests/cluster/test_package_clashes.py` with `bound` or `version` in their names, `test_or_out_of_those*`, and "another version of the library" in `test_cabal_files.py`.
