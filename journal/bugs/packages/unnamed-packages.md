# The store did not know a package's name

Cases `packages-4` and `packages-8`, found by the tester of packages, a model. The fixer, a model, found the others below.

**How it showed.** Each of these jobs succeeded with another answer than Cabal's.

- A package of one module replaced the same owner's module of that name inside another package.
- A module that its package had since hidden was taken stale, if the two pushes shared no name. One that it had dropped always was.
- A push took an import from a package that was not in its `build-depends`.
- An import moved to any package that had all the modules of its own.

**Cause.** A record listed the modules that were pushed together, but not the name in their Cabal file, so the store guessed from the modules' names.

**Fix.** A record has the name, the `build-depends` and the re-exports. Each Cabal push ends with a seal, which orders the pushes of a package by the steps that already
order those of a module: see Note [Seals]. `build_depends.cc` checks a push's imports, and `package_rules.cc` a job's. Both only refuse, so an import still has one candidate.

| Option | Why not |
| --- | --- |
| A package's name has one owner, as a module's has | Two users may already have pushed a `utils` each |
| Take the version of the package that is meant, and do not refuse | A program has one module of each name, so its meaning would depend on the order of imports |
| Order a package's pushes by their stamps | Each is one replica's clock |
| Always make a new version when an old record's text is pushed again | Tried. `test_records_of_release_0_3_keep_their_meaning` failed. A lone module gets one only if it is in doubt |

**Old records.** One with a hidden module has the package's name in that. Any other is refused if its owner has a hidden module of its name, or if a push needs it and two packages have had it.

**Modules dropped from a nameless package**, which is such a record or a plain folder. After `{Mast, Oar}` and then `yachts {Mast}`, a job took the old `Oar`. A nameless push now counts as
an earlier one of any named package that later has one of its modules, so `Oar` is stale, and a push that would both drop and import it is refused. If the two were different packages with a module's
name in common, the first must be pushed again.

Two histories cannot be told from harmless ones, since the store gets the same requests in both:

| Requests | One meaning | The other |
| --- | --- | --- |
| `{A}`, then `p {B}` | The folder gained a Cabal file, and renamed its module | Two unrelated packages |
| `{A, B}`, then `{A}`, both nameless | `B` was deleted | A folder of only the changed modules |

Any rule that refuses the first meaning refuses the second, which every release has promised to run: "without a pin, each pushed module is taken at its newest". A folder's path would not separate them:
old records have none, and a folder can be copied or checked out anywhere. So the module stays, which is what that promise says, and no test is expected to fail.

**Checked**, before the rule for nameless packages, against a model of Cabal's meaning, on 70 random histories of six pushes among three packages and four names. The 35 with only new records gave 448 answers, all right, and 392 refusals.
In the 35 that began before the upgrade, 23 answers of 181 were not the model's. The histories that were read all had such a dropped module.

**Cost.** One more decision and record for each Cabal push, and version 4 of the database. An import of a dropped module needs a pin, and `build-depends` must be complete for pushed packages.

**Tests.** `tests/cluster/test_package_clashes.py`, and `NamedPackages.*` for races, late requests and old records.
