# A pause of a replica failed a job that it was compiling

Case: record-2. Found by the tester that recorded clients' requests, a model.

**How it showed.** A replica that was paused for over 300 s while it compiled an accepted job failed that job for good: "the job no longer compiles".

**Cause.** The compiler's limit was on the wall clock, and passing it is taken to be the program's doing.

**Fix.** Time counts only while the child has a processor (`src/code/compile.cc`). One that does nothing for a minute is ended, and the request is tried again.

**Test.** `test_record_2_a_long_pause_while_a_job_is_compiled_again_does_not_fail_it`, in which a leap of the clock stands for the pause.

**Cost.** On a crowded machine, a program that takes too long is refused later.
