# A cyclic graph was sent many times over

It has no case. Found by the project's own measurements: one run of 15 sent 931 MB for a graph of 7 MB. Its test tried up to 20 times to get past that.

**Cause.** Three simulated seeds of twelve showed it. A reader can lack some vertices that the home thinks it has. The home takes a request for one to mean that all below it was dropped, which in a graph is everything.
Every few waits fetched ahead again, and so brought 1.4 MB that the reader had.

**Fix.** A packet that holds mostly named objects which its reader had already ends the fetching ahead for that value. Those seeds now send 24 to 27 MB, against 23 for the others.

**Cost.** The gaps are filled one round trip at a time. The worst seed took 7,400 of them and 0.77 s of virtual time, against 400 and 0.29 s.

**Test.** `SharedGraph.*` simulates `test_shared_graphs.py`. It has the same program, nodes, time limit and bound on regions, one try for each seed, and a bound on bytes.
