# With no fault, one seed in 100,000 finishes an expensive thunk twice

Cases: K31, K32. Found by 100,000 fresh seeds, on `shapes trie error` with five nodes. **Open.** No other seed failed, and no result changes.

**How it shows.** Three nodes stop their copy of the costly thunk and ask its home. A fourth finishes it too.

**Cause.** The fourth node had lent a spark that held the thunk, and so had given the thunk an address of its own. It had sampled no run that leaves that thunk's code, so it did not know
the code for one that grows from copies. `Overruns::origin_of` takes such a thunk for an original. No fix was tried.

**A wrong guess.** That node's log said six times that a thunk "has no known home", which gave this entry its name. Those lines were about the long spark around the thunk.

**Test.** `Overruns.AThunkThatGrewFromACopyAndWasPassedOnWithASparkFinishesOnce` sets that up, and shows it in every run. The same program without the sparks finishes the thunk once.
