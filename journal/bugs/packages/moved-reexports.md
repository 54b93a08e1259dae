# An import kept a module that its dependency no longer exported, and a bound went unchecked

K10 and K11, which were on record.

**How it showed.** If `groves` came to export `Cone` from another package, its pushed importers kept the old `Cone`. A bound was not checked against a module with no Cabal file that only a dependency imported.

**Cause.** An import went straight to the package that it had come from. Only a push's own imports were checked for unknown versions.

**Fix.** Such an import goes through `build-depends` again, and is refused if it could mean several modules. A bound refuses such a module wherever a dependency that needs that package imports it.

**Left.** A bound on a package from which the job has no module is not checked. None of its code is in the job, and its version's macros are refused, so no answer can depend on it. Refusing would only stop jobs that are right.

**Cost.** One more round of questions for an import through a re-export.

**Tests.** `test_an_import_follows_what_its_dependency_now_exports_again`, `test_a_bound_is_not_met_by_what_a_dependency_has_with_no_version`.
