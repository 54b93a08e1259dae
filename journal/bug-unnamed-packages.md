# The store does not know a package's name (open)

Cases `packages-4` and `packages-8`, found by the tester of packages, a model.

**How it shows.** A Cabal package of one module replaces the same owner's module of that name inside another package. And a module that its package has since hidden is taken stale
if the two pushes share no name. Both jobs succeed with a wrong answer.

**Cause.** A record lists the modules that were pushed together, but not the name in their Cabal file. A package of one module is stored just as a file that was pushed alone.

**Why the [rule for imports](bug-imports-changing-package.md) cannot mend it.** The same records also come from what the manual allows: a member that is pushed alone, and a public module beside a hidden one of its name.

**The likely fix**, not tried. Add the package's name to `Push` and `ModuleRecord`, and to what makes two pushes equal. Compare names where both records have one, and lists of modules otherwise.
With the names of `build-depends`, a push could also refuse an import whose newest version is of none of them; today it takes that version.

**Tests.** The two that are marked `known_bug` in `tests/cluster/test_package_clashes.py`.
