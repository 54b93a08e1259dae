# The store does not know a package's name

Cases `packages-4`, and `packages-8`, which is **open**. Found by the tester of packages, a model.

**How it showed.** A package of one module replaced the same owner's module of that name inside another package. And a module that its package has since hidden is taken stale
if the two pushes share no name. Both jobs succeeded with a wrong answer.

**Cause.** A record lists the modules that were pushed together, but not the name in their Cabal file. A package of one module was stored just as a file that is pushed alone.

**Fix of the first.** A folder is recorded as a package, however few its modules. One that an earlier release pushed must be pushed again.

**Why the [rule for imports](bug-imports-changing-package.md) cannot mend the second.** The same records also come from what the manual allows: a public module beside a hidden one of its name.

**Its likely fix**, not tried. Add the package's name to `Push` and `ModuleRecord`, and number each push above that package's last.
With the names of `build-depends`, a push could also refuse an import whose newest version is of none of them; today it takes that version.

**Tests.** The last two in `tests/cluster/test_package_clashes.py`. The second is expected to fail.
