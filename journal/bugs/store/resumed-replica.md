# A replica that was resumed with its memory denied a job

Case: store-4, the part that [the first fix](strange-replicas.md) left. That entry shows why it is hard: to the two replicas that are up, "A was paused while C was down" and
"A was resumed from a snapshot, and had taken a write with C that B missed" are the same. One rule must answer both, so either the pause is refused or the snapshot is believed.

**Choice.** The pause is refused. A replica whose process has stood still for 1 s begins a new life, as after a restart. The assumption is that no machine is resumed within 1 s of the moment
that its snapshot shows. That second includes writing the memory out, all that is undone, and reading the memory back.

| Option | Why not |
| --- | --- |
| A way without clocks | None exists that lets two replicas serve. A's memory and disk, and all that B has seen, are the same in both histories. Only the length of the gap tells either from a third history with no fault but C's |
| A write that lacks the third replica waits out the threshold | It removes the assumption, and each silent failure of a replica then stops writes for that long. A pause that is borne can be no longer than that wait and the assumed time together, so bearing 10 s means waiting 9 |
| B vouches that C's port refused connections throughout the gap | It keeps a long pause free while C's machine is up, and not when it is off. But a firewall that rejects looks the same, and C may have died just after the undone write. Both give wrong answers |
| A remembers that C was away, and will not count C again for a minute without B | A may restart in the undone time and forget that. It also delays every return of C while B is down |
| Ask the kernel whether it ran during the gap | It would spare a stopped process. A checkpoint of the process alone would then pass for a pause, and no test could stand in for a snapshot |
| Measure the gap between the loop's steps | Built before, and taken out. The loop reads the disk, so a stalled disk was a gap. Now a thread that only reads the clock must have stood still too (`src/replica/pulse.h`) |

The random generator goes back with the memory, so a snapshot that was resumed twice would have begun the same life twice, and a job's witnesses would have vouched for the wrong one.
It is now stirred with the clock. That was found by reading, and has no test.

**Cost.** Three replicas, a node and the client on two cores of a busy 32-core machine, with 300 jobs stored. Times are of a whole `lazuli status`, begun as the pause ends, eight times each.

| Case | Before | After |
| --- | --- | --- |
| No pause, median of 20 | 16 ms | 14 ms |
| One replica stopped for 2.5 s | 13 to 22 ms | 14 to 25 ms, and merged by then |
| All three stopped for 2.5 s | 13 to 22 ms | 13 to 24 ms, and merged by then |
| Four clients run jobs through nine stops of 1.2 s, of one to three replicas | None of 315 failed | None of 421 failed |
| One replica stopped for 1 s or more while the third is away | Nothing | [As after a restart](limits-of-three.md): most commands exit 69 until the third returns or is replaced |

The last row is the price, so a crowded machine must not cause it. With one replica dead, `status` was repeated for 20 s beside busy processes of equal priority on the same two cores:

| Busy processes a core | Gaps found | Commands that failed | Slowest |
| --- | --- | --- | --- |
| 8 | 0 | 0 of 145 | 0.2 s |
| 50 | 0 | 0 of 26 | 1.1 s |
| 200 | 0 | 0 of 7 | 4.1 s |

Linux runs a thread that mostly sleeps soon after it wakes. Swapping, and a hypervisor that withholds the whole machine, were not measured, and can cause a gap.

**Tests.** `test_store_4_nor_does_it_...` in `tests/promises/test_damaged_disks.py` fails without the fix. Also `Snapshots.*`, `Pulse.*`, and the model's rule `LIFE_AFTER_GAP`.
`Snapshots.AReplicaThatHasLostTime*` held that a pause of 10 s beside a dead replica costs nothing, which is the history above. `Snapshots.ALongPause*` now has it.

**Next.** Try a real hypervisor: every test has a stopped process stand for the snapshot. Where the kernel tells programs of a new machine generation, that signal could replace the gap, and pauses there would be free again.
