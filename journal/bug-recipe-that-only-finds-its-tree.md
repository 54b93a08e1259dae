# A thunk that only found a tree became its recipe

Case: values-3. Found by the core's tester, a model.

**How it showed.** With no fault, 7 of 135 jobs whose sparks read shared lazy tables failed for good with `<<loop>>`.

**Cause.** The sampler follows one unfinished thunk into the next run, and takes all that is then made for that thunk's work, though an inner thunk may still be under way.
So `tables ! i` seemed to have made the table which the element had made, and travelled as its recipe. On the reader the element was then `tables ! i` itself.
The recipe has the right value or none, so no answer was wrong.

**Fix.** A followed thunk has made only what was allocated after the last inner one ended, and nothing if one was merged into it.

**What failed.** The first suspects, lazy arrays and claims, were sound. The fields of the blackhole that waited for itself showed which thunk it was.

**Cost.** None was measured. Only recipes that could not work are lost, and those of merged thunks.

**Test.** `Laziness.AThunkThatOnlyFindsATreeIsNotItsRecipe`. Without the fix, six of its nine runs end in `<<loop>>`.
