# Winning back what 0.5.0 cost

**Status:** the first four changes are in use. The one for lazy lists was taken out.

**Problem.** On 8x4, [`chartparse` and `carmichael` took twice as long](costs-of-0.5.0.md) as at 80d3484f, and `lemmas` 1.6 times. Some runs of `qubit` fetched thousands of values one by one.
A lazy list of ten million cells cost each reader up to 400 waits, where the target is 300. The causes came from `predict --verbose`.

## Each change by itself

Figures are from single runs of `predict` on 8x4, on a very crowded machine. Trust the counts more than the seconds.

| Cause | Commit | Measure | Before | After |
| --- | --- | --- | --- | --- |
| A look blamed a copy for at most 1 ms of a 2 ms tick. So copies overran after 6 ms on a quiet node, but after 3 ms where messages cut runs short | 9376d782 | `chartparse 160 64 20`: overruns; seconds | 12,133; 8.2 | 109; 3.8 |
| The search for an overrun's path used a hash table, in a pause, and mostly found nothing | 05c49012 | `lemmas`: thread-seconds of communication; seconds | 18.9; 7.8 | 9.4; 5.1 |
| Sparks took successive tails of a list, and each tail became a region of one cell | f46fdda3 | `carmichael`: waits for such regions | 10,559 | 6 |
| Reading backwards was noticed only from a packet's last placeholder | 3bbe57f8 | Waits for 2,000 values, in a unit test | 1,001 | Under 20 |

The runs for the second and third rows had the last three changes together.

## Together, on real processes

Seconds at `large` on 8x4, on an idle machine. There was time for only two runs of each.

| Program | 83503c26 | 9376d782 | 80d3484f, on another day |
| --- | --- | --- | --- |
| `chartparse` | Over 25, 20.4 | 7.42, 8.15 | 8.1 to 9.7 |
| `lemmas` | 5.57, 4.71 | 3.78, 3.37 | 3.0 to 3.4 |
| `carmichael` | 6.39, 15.9 | 5.03, 6.03 | 5.0 to 6.9 |
| `qubit` | 8.77, 7.56 | 9.81, 8.05 | |

`qubit` gained nothing here. Its chains come only in some runs, and I never saw one, so only the unit test shows that they are gone.

A table whose cells take over 6 ms still has the old cliff: an overrun loses its work, and its value comes with placeholders, so nothing that is built on it is pushed.
The home could grant the copy the right to finish, and take the value as a finding. That was not built.

## The lazy list: fewer waits, and slower

Each stretch of the list costs two waits: one for the last region's exit, and one for the next region. A reader that has caught up gets only what has been made since.
These are `longlist lazy`, by `predict` on 8x1.

| Option | Waits a reader | Seconds |
| --- | --- | --- |
| As it is | 360 to 450 | 3.3 to 4.5 |
| A forerunner may go four times as far, and a scan's size follows all that it has read | 310 to 410 | 4.6 to 6.3 |
| And a stretch is not bound by the link's window | 280 to 890 | 4.3 to 7.2 |
| And the home always evaluates ahead of a scan | Over 4,000 | 11 |
| And it finishes one stretch before it answers the next reader (ebd8fe6b) | 180 to 200 | 5.8 to 6.5 |

The last meets the target and takes half as long again, presumably because the home makes the whole list in pauses, and its own spark runs last. 1ea01539 takes it out.
With four threads a node, a reader waits under 200 times as it is. Fetching a region's exit while the region is read should save a wait a stretch, but the exit's route is known only once its piece is decoded.

**My wrong guess** was that stretches were short because of their limits. They are short because the readers are faster than the list's maker.

## What ee960445 took out

Its faster measuring, probing of outboxes and search of columns stay out. In profiles of `filterlock`, `metapaths` and `restack` under `predict`, the three functions together took at most 1.2% of the time.
None of those programs has hundreds of columns.
