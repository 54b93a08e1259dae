# `push PKG/src` lost the package's options

A lead from the tester of Cabal packages, a model.

**How it showed.** The folder has no Cabal file, so its modules lost their `cpp-options` and `default-extensions`, though `push PKG/src/A.hs` obeys those.

**Cause.** Only `push FILE` looked for a Cabal file above.

**Fix.** Such a folder is refused if that Cabal file would give any of its modules another text. So it is if the Cabal file is itself refused, as when the folder is a link out of the package.

**Cost.** Pushes that lost harmless extensions are refused too, until they name them with `-X`. The sources of a package that is refused must be copied out of it.

**Test.** `test_a_folder_inside_a_package_does_not_lose_its_options`.
