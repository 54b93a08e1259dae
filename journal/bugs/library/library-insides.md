# Programs reached the library's insides

Cases: compiler-9, compiler-19, types-7, types-8. Found by the testers of the compiler and of its types, models.

**How it showed.** Standalone deriving, or an empty `NFData` instance, opened `IO`, so that pure code printed and a cluster saved another result than `eval`.
An instance replaced the hidden method that checks an index. A program's overlapping instance changed what the library did, and had its context solved in the library's scope.

**Cause.** Only names in expressions were held to a module's scope. Generated code, method definitions and the one table of instances were not.

**Fix.** Deriving needs the constructors in scope, or for `NFData` a derived `Generic`. A method must be in scope to be defined. Each wanted predicate carries
its module, which sees the library's instances and those that it imports. A program cannot have instances of `Coercible`.

An overlapping `IArray` instance with a false `numElements` was a lead. It did no harm in the programs that were tried, before or after.

**Tests.** `tests/programs/verdicts/hidden.txt`.

**Cost.** None at run time.
