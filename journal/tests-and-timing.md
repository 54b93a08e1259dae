# Tests that survive a change of timing

**Status:** in use. [Testing](../docs/testing.md) has the present rules.

**Problem.** At 919a7fb4 the tests forbade any change to scheduling. One search had to gain over 8 times and got 8.2, while its sibling had to miss that and got 7.6. `ShortRoundsLoseLittleByTryingToSpread`
had 0.4% to spare, and `LongLeavesLeaveNoTail` 4%. Three tests pinned one seed each, which meant something else as soon as a program was added or a message moved. `.ci/run` took 28 minutes.

**How we knew which bounds were narrow.** A build printed both sides of every comparison in `tests/simulation`. Those that had no fault in them, and under about a third to spare, became targets.

## Figures of speed

| Option | Result |
| --- | --- |
| Widen each limit | Loses the old limit, which is what a change should be judged by |
| A separate benchmark program | Not built. It would repeat each test's set-up, and the fixtures for disks and memo tables |
| Tests print their figures, and a report compares them with targets | Chosen. One set-up serves both |

The test still fails at twice the target, since a search that has stopped scaling should not pass. The cost is that a loss of less shows only in the report, so someone must read that.
Tests of faults keep their exact limits. The narrowest, `AJobOutlivesAllOfItsNodesOnHalfOrTwiceAsMany`, has 4% to spare.
Limits on memory, bytes and repeated work were targets at first, and are exact again. Each has an eighth or more to spare, and twice the limit could hide a leak.

## Seeds

Choosing a program by a hash of the seed would still give a new program some of the others' seeds. So each program now counts its own seeds, and its name is mixed into them.
All 7,500 runs changed once, and none failed. Their processor time is about 1,500 s.

The pinned seed for "an overrun without a home" was traced, in order to script it. Its name was [a wrong guess](bugs/graph/overrun-without-a-home.md).

## A test that failed once in 250 runs

`test_an_unread_row_does_not_keep_the_rest_of_its_stream` was taken for a rare race. It was the tail of a wide spread: in 101 runs on one crowded core, the stream's home kept between 5 and 40.5 MB, and over 30 in a fifth of them.
The reader let go of the stream only at major collections, and the clock paced those. It now also collects by the bytes that it has read.

| | Runs | Median | Most |
| --- | --- | --- | --- |
| 919a7fb4 | 101 | 18 MB | 40.5 MB |
| Collecting by bytes read | 42 | 12 MB | 20.1 MB |

## CI's stages

A build takes up to 4,000 s of processor time, and the tests in virtual time about 3,000 s. The suites on real processes mostly wait, but fail if their cores are taken.
So the sanitized builds and clang-tidy run beside the tests under `SCHED_IDLE`, which gives a core back as soon as anything else wakes. Giving each stage its own cores was not tried: those of the waiting suites would stand idle.
