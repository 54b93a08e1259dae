# A mention was given a placeholder that had lost its hold

No case. The simulator found it, in one of 100,000 fresh seeds: 31042882 at 50b750d0. No result changes.

**How it showed.** With no fault, a fetch was answered "lost" by every node, and two sparks were evaluated again.

**Cause.** A node had borrowed a thunk, returned its value and dropped it. Other placeholders still named that node as their source. It then heard of the value again, and let go of its own placeholder
when only a recipe kept that. The next mention named the node itself as the source, so it was not merged: its hold was released, and the task got the old placeholder, with none. The value went with its last holder.

**Fix.** Such a mention makes a new placeholder, as it already did for a loan that was let go.

**Test.** `Loans.APlaceholderThatOnlyARecipeKeptDoesNotStandForANewMention`. **Cost.** None.

It may explain some [repairs that testers saw on crowded cores](../../repairs-on-crowded-cores.md).
