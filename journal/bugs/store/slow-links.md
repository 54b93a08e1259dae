# A slow link carried no large input or result

Case: store-13. Found by the store's tester, a model.

**How it showed.** At 500 kbit/s, `submit` of 9 MiB and `result` of 12 MB exited 69 after minutes, having moved more than their size.

**Cause.** Each of eight chunks had a minute from when it was queued, and was then sent again behind itself. The calls between replicas had the same mistake, with 10 to 30 s.

**Fix.** The transport says when a part of a long message last moved on a link, and the time of every call of the store's starts again from then.

**Rejected without building.** A longer time, or one by size, is still a guess at the slowest link. Fewer chunks at once only moves the limit.

**Tests.** `SlowLinks.AnInputAndAResultOnlyTakeLonger`, in which every link is slow, and `test_store_13_...` on a shaped link.

**Cost.** A call to a peer that never answers it lasts for as long as other long messages move on that link.
