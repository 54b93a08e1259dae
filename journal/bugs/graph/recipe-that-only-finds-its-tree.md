# A thunk that only found a tree became its recipe

Cases: values-3 and recipes-1. Found by the core's tester and the fix's, models.

**How it showed.** With no fault, 7 of 135 jobs whose sparks read shared lazy tables failed for good with `<<loop>>`.

**Cause.** The sampler follows one unfinished thunk into the next run, and takes all that is then made for that thunk's work, though an inner thunk may still be under way.
So `tables ! i` seemed to have made the table which the element had made, and travelled as its recipe. On the reader the element was then `tables ! i` itself.
The recipe has the right value or none, so no answer was wrong.

**Fix.** When an inner thunk ends, the followed one disowns all that has been made so far, and whatever that makes later. One that another was merged into is no recipe.

**What failed.** The first suspects, lazy arrays and claims, were sound. The fields of the blackhole that waited for itself showed which thunk it was.
The first fix asked only that the result be allocated after the inner thunk had ended. But `left (tables ! i)` enters a thunk that the inner one made, and was credited with its result.

**Cost.** None was measured. Only recipes that could not work are lost, and those of merged thunks.

**Test.** `Laziness.AThunkThatOnlyFindsATreeIsNotItsRecipe`. Without the fix, most of its runs end in `<<loop>>`.

## So did one that found it in a region

The fix's tester suspected it, and got no loop in about 400 jobs. The simulator then showed it.

**How it showed.** One node was killed, and the job failed for good with `<<loop>>`.

**Cause.** A piece of a region that is decoded into the nursery was credited to the thunk that had entered its reference. If other thunks of that code grow trees, it became the piece's recipe.
A piece travels as a mention, so the recipe was sent only once the region's home had died. A finding enters the nursery in the same way. A bale does not: it is rebuilt in the old space.

**Fix.** Whatever the runtime allocates during a call belongs to nobody. That is in `handle_call`, which every call passes, so no list of the ways in is needed.

**Cost.** A comparison in each call of the runtime. A thunk whose value is a bare array, or bytes, is no recipe.

**Test.** `Laziness.NorIsOneThatFindsItInARegion`. Without the fix, six of its nine runs end in `<<loop>>`.
