# `push DIR` chose other flags than Cabal

Cases `packages-1` and `packages-7`, found by the tester of packages, a model.

**How it showed.** `push` exited 0, and jobs ran the other branch of an `#ifdef` than Cabal's build did.

**Causes.** A `cabal.project` was looked for only beside the Cabal file, though Cabal searches upwards. Flags were chosen by the library's bounds alone, though they belong to the whole package.

**Fix.** The nearest project at or above the folder is checked, along both the path as given and the real one. Executables and further libraries count when flags are chosen, unless they are not buildable.

**Cost.** A project's general settings refuse a package below it even if the project does not list that package.

**Not covered.** A project that lists the package from elsewhere cannot be found.

**Tests.** `tests/cluster/test_cabal_files.py`.
