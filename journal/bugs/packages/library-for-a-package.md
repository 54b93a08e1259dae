# The library's module stood in for a package's

Found by the fixer of packages, a model.

| How it showed, with exit 0 | Cause | Fix |
| --- | --- | --- |
| After `modules --retire`, a package got the library's module in place of its own | Imports that no pushed version met were not compared with the record | It is refused until it is pinned or pushed again |
| A pin of an old importer gave the retired module to one that was pushed against the library's | Nor were those that the record lacks | It is refused |
| A package whose dependency has its own `System.Random`, and so cannot be pushed, got the library's | The library came first, whatever `build-depends` said | It is refused if that lacks `random`, and names a package that has not been pushed |

**Cost.** A table of the packages that the library's modules are from.

**Tests.** `NamedPackages.TheLibraryDoesNotReplace*`, `test_a_pin_does_not_give_the_retired_module*` and `test_the_library_does_not_stand_in_for_another_package`.
