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

**Not settled.** A piece of a region that is decoded during a thunk is credited to that thunk too. The tester got no loop from that in about 400 jobs.
