# A worker could hold memory that its node did not see

Case: the rest of K9, found by reading by the workers' fixer, a model. It takes a program that has got past the type checker, and none is known.

**How it showed.** On a node of 64M, a job held 700 MiB in shared pages that it had mapped out, or in page tables, and was not ended for it.

**Cause.** The node counted only resident pages.

**Fix.** A confined process can map no shared memory. A worker gets a stock of 32 MiB beforehand, for its children (`src/base/shared_pages.h`). The node counts page tables too.

**Weighed and not built.** The sizes of a worker's shared mappings prove nothing, since one page of a mapping keeps all of it.

**Left.** A worker may use one core beyond its grant, since an honest one's loop must answer messages while others have the cores (`Shares.AJobThatTakesOneCoreUnasked*`). The kernel's buffers for pipes and mappings
are bounded, but not counted.

**Cost.** The node reads one more file of a busy worker every 200 ms.

**Tests.** `test_a_job_can_hide_no_memory_in_shared_pages` and `test_a_job_that_hides_its_memory_in_page_tables_is_ended`.
