# An import moved to another package

Cases `packages-2`, `packages-3`, `packages-5` and `packages-6`, found by the tester of packages, a model.

**How it showed.** A job printed another answer than Cabal's, because a pushed module got another package's `Config`: through a module with one text in both packages, through a pin of a third module,
in place of a dependency's, or after one file of a package was pushed alone.

**Cause.** The store checked only direct imports within one package, and none that a pin touched. `push FILE` knew nothing of hidden modules.

**Fix.** Each import of each unpinned pushed module is compared with the version that its record lists. It may move to one that a pin names, one that was pushed alone, or one of the same package,
but not back within the importer's own. Any other must have the same text, and its imports are then compared too. `push FILE` refuses an import that meant a hidden module in the newest version.

This fix guessed a push's package from its modules' names. Records now [name their packages](unnamed-packages.md), and [`push FILE`](files-of-packages.md) checks more.

**Tests.** `tests/cluster/test_package_clashes.py`.
