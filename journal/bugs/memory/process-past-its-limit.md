# A process grew well past its limit of memory

Case: K25, which is **still open**, though smaller. It got worse when a search without a base case began to be repeated without its sparks,
as one deep recursion: that took a node of 512 MiB to 651 MiB on one thread, and 684 on eight.

| Cause | Fix | Peak afterwards, on one thread and on eight |
| --- | --- | --- |
| The guard's steps ignored stacks, and the nursery stayed at 16 MB | Steps and nurseries shrink with the room that is left | 628, 633 |
| The C allocator kept freed queues | It is trimmed near the limit | 604 on one |
| A major collection listed a task once for each of its millions of blackholes | It skips repeats | 552, up to 575 on a busy machine |
| Each thread had a spare huge page, and ran on until the loop came | Spare pages go back, and tasks stop at once | 551, 554 |

**Left.** The process's own 16 MiB, the survivor spaces and the tables of marks are outside the limit. `test_k25_a_node_stays_within_its_limit`
is expected to fail. `test_a_search_without_a_base_case_fails_alone_and_its_memory_goes_back` holds the bound that is reached. On 32 threads ten runs peaked at 553 to 596 MiB, so that test
stays on one and eight (K48).

Of the 40 MiB by which that job passes 512M, the process has 16, the marks 6, and the threads' pages of the old space up to 20. Counting them would fail programs whose live data fits today, which is what the
limit promises. So that was not done.

**Deposits.** A node that deposited peaked at twice its limit, since portions were found by copying the whole heap in order. Peaks are in MiB, for `Late.hs` on two nodes of 512M.

| Change | Sender | Receiver |
| --- | --- | --- |
| Before | 1,049 | 719 |
| A survey marks the heap in place, and the depth of its stack shows where each subgraph ends. The copying collection is gone | 634 | 783 |
| What a deposit brings counts as lasting, so the receiver's next major collection does not copy it | 648 | 462 |

The job took 5.7 s, against 9.4 s, in single runs. The sender still holds a deposit's packets until they have arrived. Sending them in turns would leave portions waiting while
other nodes take holds on them, so that was not done. `test_k25_a_deposit_makes_no_second_copy_of_the_heap` holds one and a half times a limit of 256M.
`test_k25_a_node_that_deposits_stays_near_its_limit` allows 192 MiB under 128M. Fourteen runs peaked at 176 to 187, so it may pass or fail.

**Cost.** A job with over three quarters of its limit live collects more often, and takes new pages from the system after each major collection.
That has not been timed.
