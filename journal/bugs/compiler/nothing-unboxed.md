# A `Nothing` was taken apart as a pair

Case: user-10. Found by the tester of the compiler's guards, a model.

**How it showed.** A valid program, which put `Nothing` in an existential field on one path and a pair on another, ended every node.

**Cause.** The analysis of results gave `Nothing` the shape of "never returns", which agrees with any other. That holds only if all paths give one type.

**Fix.** `Nothing` has the shape of its type's `Just`, so it disagrees with every other type, and the field stays boxed.

**Test.** `tests/programs/optimiser/existential_results.hs`.

**Cost.** A function that gives `Nothing` or a stored `Maybe` now returns it in registers, so a caller that keeps it makes the `Just` again.
