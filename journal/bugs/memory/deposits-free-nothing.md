# A deposit freed nothing

Cases: core-32, core-36, core-35, of which **a part is open**, and core-33, which is **still open**. Testers of the core found them, all models.

## Long bytes (core-32)

**How it showed.** With no fault, 100 unboxed rows of 1 MiB failed for memory on six nodes of 48M, where 3,200 rows of 32 KiB passed. The log had a deposit of 30 portions that freed 3 kB.

**Cause.** A packet leaves bytes of over 64 KiB behind as a reference, since most readers do not need them. A deposit's packet did so too, and its receiver then held them on the full node.

**Fix.** A deposit takes long bytes that fit its portion, and a portion is never cut between an object and its bytes.

**Cost.** None is known. Arrays of an eighth of the limit or more still fail at times, since a few of them fill a receiver's room.

**Test.** `Deposits.LongUnboxedArraysLeaveAFullNode`.

## Long bytes that came back (core-35)

**How it showed.** After that fix, 80 MB of rows that were read ten times took 800 MB of deposits. Some jobs that had passed, by moving only their short rows, now failed for memory.

**Cause.** A row comes back as a tiny reply, and its bytes follow. So small a reply was not kept as a copy, and the row became the node's own data, which can leave only by another deposit.

**Fix.** A dropped value comes back as a copy, however small its reply, if that names something else that the node has made and no longer has. That job deposits 87 MB.

**What failed.** Looking only at the value's own fields missed rows in a list. Keeping every dropped value as a copy changed how a job at its limit ends, which `Crawling.*` pins.

**Cost.** A record and a hold for each such reply.

**Test.** `Deposits.LongUnboxedArraysThatComeBackAreNotDepositedAgain`.

**Left.** The case's own job, whose rows are in a lazy boxed array, passed with this fix and fails again with the one for core-36, as it did before any of them. It passes if the rows are in a list,
are short, or are read once. Why was not found. `test_core_35_*` is expected to fail.

## A portion that a stack pointed to (core-36)

**How it showed.** Two arrays of rows, of 25 and 50 MB, failed for memory on three nodes of 48M. The first array was deposited again and again, until the other nodes were full.

**Cause.** The portion began at the array's box, which a stack pointed to. Only fields are led to a placeholder, so the stack kept all of it. The fault was old, and the jobs had passed with
up to three times the deposits. Once receivers collected less often, as part of the fix for K25, they failed.

**Fix.** No portion begins at an object that is first reached from a root, nor at the array right below it, unless that object is a thunk. One that a field leads to first, and a stack too, is still a second way in, as below.

**What failed.** Letting receivers collect as before. And sparing only the box: the array then left whole, and five of six jobs that read it again and again failed. With both spared, all six pass.

| Of 24 such jobs on four nodes | Failed | Most deposited, MiB |
| --- | --- | --- |
| Before the fix for K25 | 0 | 134 |
| With it | 4 | 90, which filled the others |
| With it, and receivers that collect as before | 1 | 153 |
| With it, and this fix | 0 | 67 |

**Cost.** One more object stays behind.

**Test.** `test_core_36_what_a_stack_points_to_is_not_deposited_in_vain`.

**Afterwards.** Sparing the array below a thunk too kept every table of a `forM` at home (core-37, fixed). The same tables in a reversed list still fail after one deposit (core-38, **open**):
in 12 of 12 runs, against 2 of 12 before the fixes on this page. Its cause was not found. Of a tester's 46 shapes of data, 26 passed with those fixes and 17 without, so they stay.
`test_core_37_core_38_*` has both.

## Second links (core-33)

**How it shows.** A strict list of 70 MB, each of whose cells also points to the last but one, fails on eight nodes of 48M. The deposit makes the node 3 MB fuller.

**Cause.** Only the root of each portion becomes a placeholder. A second link enters a portion in the middle, and the second links of what it reaches enter the next.

**What failed.** Repeating a deposit that had moved much and freed nothing, up to three times, so that the second ways in became roots. The case's own job then passed, with 127 MB of deposits.
But the same list failed at 128 MB, and at 24 MB under 16M, and so did lists with more links. Those took up to six times as long to fail, and filled other nodes. It was not kept.

A fix has to find every pointer from what stays into what has moved, and name each target on the receiver. The collector records no edges, and packets name few objects.

**Test.** `Deposits.AListWithSecondLinksOutgrowsItsNode` is expected to fail.

## A lead from the simulator

About 1 in 2,000 runs of `simulate --shapes "stream 12000" --faults none` restart for memory under its limit of 224 KiB, as seed 31212288 does. The node serves a scan of its lazy stream while
its deposit is under way, so it grows, and the deposit counts as having failed. The answer is right. It has not been seen on real processes, and no fix was tried.
