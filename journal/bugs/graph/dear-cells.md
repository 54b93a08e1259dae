# `main` read a lazy list one cell a round trip

Case: graph-6. Found by the tester of the global heap, a model.

**How it showed.** A list of 5,000 cells of 0.2 ms each took 4,978 round trips, and 28 s on a link of 2 ms.

**Cause.** A thunk of over 100 µs is not evaluated ahead, since it should be lent to its reader. But the root is lent nothing.

**Fix.** Once readers have asked for 16 thunks of such a code, the root's scans are given those that take under a round trip. Their number follows what the root has
just read, and a packet takes eight round trips at most. They are charged like any other guess. The case now takes 58 round trips and 1.6 s.

Lending them to the root was not tried: it could not repair their variables.

**Test.** `test_graph_6_a_slow_lazy_list_is_read_in_few_round_trips`.

**Cost.** The home's other evaluators wait while it evaluates ahead, now for longer. A cell that takes more than a round trip still costs one, which at most doubles its time.
