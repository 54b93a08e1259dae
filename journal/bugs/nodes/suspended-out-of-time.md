# A sweep of jobs with long operations ran out of time

It has no case. The tester of restores, a model, saw it once, on crowded cores.

**How it showed.** One user's 24 jobs each do four long `Integer` operations, on a node of four threads and four cores. One alone takes 3.1 to 3.7 s, and each has `--time-limit 5`.

**Causes.** Such an operation runs on when its job's turn is over. The node then suspends the job, which wanted no cores meanwhile, and so lost no time to anybody.
Until then it takes cores from the job whose turn it is, which was thought to have them.

| Fix | Jobs that failed, of 24 |
| --- | --- |
| None | 7 |
| A suspension is time lost to the jobs that it is for. The node gives the counts meanwhile, or the limit would run on at its earlier rate | 2, and 2 |
| Also, what a job leaves of its grant is lost to those that have gone beyond theirs, as far as they have | 0, and 0 |

**Cost.** A job that idles on its cores, beside one of its user's that overruns, is excused that time too.

**Tests.** `Shares.ASuspensionIsTimeLostToTheJobsThatItIsFor` and `Shares.CoresThatAJobIsGrantedButAnotherTakesAreTimeLost`.
