# Simulated runs that spill did not repeat

It has no case. Found by CI: `Spilling.OrSpillsThemIfTheyOutgrowIt` has one seed, and failed in 4 runs of 52.

**Cause.** Abseil seeds each hash table by its address, which differs between runs even without address randomisation. Checksums of each collection's roots and stack showed two graphs of one size and different shapes.
Equal objects that are parts of shared entries have one name, and the order of a table chose which of them later entries pointed to.

**Fix.** A name stays with the object that it had. Three more such leaks were found by reading, and were mended first; they did not suffice, and none was shown to matter alone:

- the size of the names' table was counted by its capacity, which depends on its tombstones;
- the baler walked chunks in the order in which tables showed them;
- the cache of keys went by whole addresses.

72 runs then had the same trace, to each collection and packet. The new test still failed once in 24 runs: the timer of the `eval` that checks an answer can fire after its last slice,
and the next simulation in that process got the interrupt. A new machine now clears it. No answer depended on any of this.

**Test.** `Spilling.ASimulatedRunRepeats`.
