# What the shared watcher broke in Python

Cases tclients-1 to tclients-5, tclients-7 and tclients-8. Found by the clients' tester, a model, after all futures had come to share one watcher. The tests are in `tests/cluster/test_python.py`.

## Rows were read from the input (tclients-2)

**How it showed.** With standard input closed, `map` ran the lines of `stdin=` as its rows, and the futures gave their values.
**Cause.** The file of rows got descriptor 0, which in the command is its input. A file of long words could too.
**Fix.** Every temporary file is moved above descriptor 2.
**Test.** `test_rows_and_words_arrive_though_standard_input_and_output_are_closed`.

## Rows waited for the third replica (tclients-1)

**How it showed.** With one replica away and another paused for 2 s, a sweep's futures stayed pending, though `result --follow` gave the rows.
**Cause.** `lazuli follow` never told the store that it knew of the sweep, so it was refused like a new command.
**Fix.** `Client::some_rows` asks as a follower. If the status is refused, the command asks for the open rows without it.
**Cost.** In that state a turn takes 3 s for each refused status, and asks for every open row.
**Test.** `test_futures_end_while_one_replica_is_away_and_another_has_restarted`.
**Still open.** A single job's future waits there, as it did in 0.9.0. `Client` needs a way to ask for any job's status as a follower. The test's case `job` is an expected failure.

## Futures in a forked process (tclients-5, tclients-7)

**How it showed.** The parent's callbacks ran again in each child that looked at the future. Two threads of a child could deadlock.
**Cause.** A child adopted the future with its callbacks and waiters. It took the future's condition under the shared lock, and `wait` takes them in the other order.
**Fix.** Adoption drops both lists, takes no condition, and marks the future as adopted last.
**Test.** `test_a_forked_process_adopts_a_future_without_its_callbacks_or_a_second_lock`.

## Cancelling (tclients-3, tclients-4)

**How it showed.** After `rows.cancel(); rows.delete()` futures often ended as deleted. `job.cancel()` returned before the callbacks had run.
**Cause.** Both left the rest to other threads.
**Fix.** A sweep's `cancel` waits for its futures. While a job's `cancel` is under way, the watcher leaves the callbacks to it.
**Cost.** A sweep's `cancel` also waits for the outputs of saved rows that had not been fetched.
**Test.** `test_cancel_returns_once_futures_have_ended_and_a_jobs_callbacks_have_run`.

## One callback stopped all (tclients-8)

**How it showed.** Two sweeps that fed a bounded queue each deadlocked.
**Cause.** The process had one queue of callbacks.
**Fix.** Each sweep has a queue, and single jobs share one, which is the order that 0.9.0 gave. A queue has a thread only while it has callbacks.
Python still waits for callbacks as it exits, as it does for an executor's. Otherwise those of the last future would be lost.
**Test.** `test_a_callback_that_blocks_does_not_stop_those_of_another_sweep`.
