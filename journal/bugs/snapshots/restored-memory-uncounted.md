# A node did not count the memory of a restored job

It has no case. The workers' fixer, a model, found it when `test_a_job_for_which_the_kernel_kills_ten_nodes_is_given_up` hung on crowded cores, where a snapshot came before a kill.

**How it showed.** After a restore of 50 MB, `cluster nodes` gave 112 B as live. So the node promised that memory to younger jobs, and blamed no job for the kernel's kills.

**Cause.** A worker told what its last major collection had found. Restored data brings the next one no nearer, and a job that promotes little never has it.

**Fix.** Until that collection, the worker tells at least what it loaded.

**Cost.** None.

**Test.** `test_a_node_counts_the_memory_of_a_restored_job_before_it_has_collected`.
