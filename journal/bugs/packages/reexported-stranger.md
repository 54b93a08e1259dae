# A re-export lost its package's name

Case `cabal-2`, found by the tester of Cabal packages, a model.

**How it showed.** With `reexported-modules: one:Util`, and `one` pushed as a plain folder, an importer got the `Util` of `two`, which the re-exporter also needs.

**Cause.** The reader dropped `one:`, so the name could mean any of the re-exporter's dependencies. The re-exports of other users' packages of its name counted too.

**Fix.** The record keeps the package's name, which must be in `build-depends`. A user's own package shuts out the others.

**Cost.** A record from before the fix has no such name, and means any dependency until its package is pushed again.

**Test.** `test_a_module_that_is_exported_again_is_of_the_package_that_is_named`.
