# Importing a package that was pushed often stalled the store

Cases `client-3` and K60, found by the clients' tester, a model.

**How it showed.** After 24 pushes of 301 modules, ten importers took 30 to 87 s, two exited 69, and other users' commands waited for up to 16 s.

**Cause.** To find a module's newest version, a replica checked for every version that its whole package had been written. That is modules × versions × modules reads, on its only loop.

**Fix.** It checks from the newest down, stops at the first that is whole, and remembers for its life which packages are.

**Test.** `Packages.AnImportReadsAFewRecordsForEachModuleHoweverOftenItWasPushed`, which counts reads.
