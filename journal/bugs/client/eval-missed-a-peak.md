# `eval` missed a short peak

Case: the last part of K25, from the project's own measurements. A list of 71 MiB passed under `eval --memory 64M`.

**Cause.** Live data is measured by major collections, and those were at least an eighth of it, or 8 MiB, apart. Two more nurseries went by before one began.

**Fix.** The next is planned for the moment at which the heap could reach its limit, and at least 1/128 of that away. The largest list that passed was then 2.3% over, and 3.7% failed.

**Cost.** Up to 16 more major collections as a heap nears its limit. After those the old steps return, or the heap would [hover](../memory/hovering.md). So a peak that follows a long stay just under the limit can still pass.

**Test.** `test_eval_sees_a_short_peak`.
