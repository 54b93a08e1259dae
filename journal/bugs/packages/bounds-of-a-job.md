# A job got versions that a bound excluded

Case `cabal-1`, found by the tester of Cabal packages, a model. The fixer, a model, found the last three rows.

**How it showed.** Each job saved another answer than Cabal's, with exit 0.

| After the importer was pushed | Why it passed |
| --- | --- |
| A dependency's next version kept a module's text, and moved that module's import to a new package | The text made it a copy, and no bound named the new package |
| A dependency began to import a package that the importer bounds | Only recorded imports were checked |
| A module left the bounds of the package that exports it again | Only the importer's own bounds were checked |
| The importer's owner pushed an unrelated package with a dependency's name | The bound was taken to mean that one |
| A dependency came to need a version that the importer excludes, or ceased to export a module again | Only imports were checked |
| The job had a file with the newest text of an import | A file was not judged as the version that it copies |
| It had a file with the recorded text, whose own import had moved to another package | The check stopped at a file |

**Cause.** A job's check compared single imports with single bounds. Cabal's rule is about the whole build.

**Fix.** `build_plan.cc` looks for one push of each package that is needed, which together meet all bounds and give the job's modules: see Note [Plans]. It runs for each push that a job imports from,
if any module that this leads to has changed, and for a new push. A name in `build-depends` means the package that the push imported from. If it imported from none, it means
its owner's own if the stamps say that this was there, and otherwise any.

**What the first version missed** (cases `plan-1` to `plan-4` and the fifth form of `cabal-1`, from the tester of plans and that of Cabal packages, models):

| How it showed | Fix |
| --- | --- |
| Refused: a bound was held against another user's package of that name | The rule for names, above |
| Refused: after `push FILE` with a lifted bound, a sibling's old bound held for the file | The newest Cabal file speaks for the modules that it leaves out, except in their own plans |
| Refused: a file in a module's place counted as of any unpushed package, for a new indirect importer | Each importer's record says which package it meant |
| Refused: ten packages with two pushes each used up the tries | The recorded push comes first, and one whose needs cannot be met is dropped at once |
| Silent: a re-export that a dependency uses had moved | Every module of the plan must see its imports |
| Silent: a file with the recorded text lost its package's bounds | It stands for that version |
| Silent: a third module's pin gave halves of two pushes, or a module with no version for a bound | Both are refused |

The tester of bounds, a model, then found five more (`bound-1` to `bound-5`):

| How it showed | Fix |
| --- | --- |
| A job took 12 s to submit after 80 modules were pushed one by one (`Packages.ThePlansOf*`) | Pushes of one package are not compared, and plans share their reads: 0.3 s |
| Silent: halves of two pushes, if the later half came as one file | Each module must be what its package had at the latest of them |
| Silent: under a plain folder, a file that copies both the recorded and the newest version lost its bounds | It is judged as the newest |
| Refused: versions of unrelated packages used up the tries | A failure goes back to the last push that it is due to |
| Refused: a file's bound was held against a namesake | The imports of the modules that it leaves out also say whose package is meant |

The tester of pins, a model, found five more. Three are mended, the first only in part:

| How it showed | Fix |
| --- | --- |
| Silent: a third module's pin mixed two pushes, if a file of the importing package had been pushed alone (`pins-2` a; `test_a_pin_does_not_mix_two_pushes_under*`) | A job with a pin is also checked for a mixture over all its modules of one package |
| The 80 modules took 12 s again once another user had a package with a dependency's name (`pins-3`; `Packages.PlansShare*`) | Plans share whose package a push means: 0.7 s. For 30 modules, 18,531 reads became 1,423 |
| Refused: a pin of a module that was pushed alone, as a mixture with the siblings that it imported (`pins-7`; `test_a_pin_of_a_file_that*`) | Those count as pinned, as they do if a folder was pushed |

**Open.** Each has a test that is expected to fail. The fixes below were weighed but not built, since no tester could have tried them.

| How it shows | Cause | Possible fix |
| --- | --- | --- |
| Silent: a third module's pin mixes two pushes, if the halves are imported by two packages, a plain folder or the job (`pins-2` b to d; `test_a_pin_does_not_mix_two_pushes_outside*`) | The check covers what one Cabal package leads to | Check the whole job. Done simply, that also refuses a job in which only the pinned module uses the old half, and pins are the way out of the other refusals |
| Silent: a copy of the newest version loses its bounds under a lone pushed file, or under another copy (`pins-5`; `test_a_copy_keeps_its_bounds_under_a_lone*`) | `keep_packages_whole` numbers only the files that a pushed package imports directly | Number the others. That must not refuse a job's own files that no package depends on |
| Refused: the tries run out on a long chain of packages with several releases each, or after a re-export is dropped (`pins-4`; `test_a_plan_is_found_past_a_*`) | The search does not remember that a push has failed, and blames a lost re-export on the whole plan | Try first the pushes that the importer was made with. Those are not recorded for a package that gives it no module |

| Option | Why not |
| --- | --- |
| Demand what a new push must meet: the newest push of every package | It refuses a job when a package that gives it no module moves on, though Cabal builds the same code |
| Choose the modules from the plan | A program has one module of each name, so its meaning would depend on its other imports |

**Checked** against a model that tries every plan, on 120 random histories of twelve pushes among four packages, with bounds and re-exports. Each of 2,629 answers was that of some plan, and none of 595 refusals came
where the newest pushes made one. Before the fix, 32 of those histories gave 12 wrong answers. The model has no pins, files, moved modules or second user.

**Cost.** After a change, a job reads the records of all that the importer leads to, and each seal of the packages that it needs but takes nothing from. The search gives up, and refuses, after 1,000 tries.
A copy from outside the bounds is refused once a module below it changes, even if Cabal would build the same texts.

**Tests.** In `tests/cluster/test_package_clashes.py`: `test_a_bound_holds_if*` and those that follow it.
