# NTP's correction of a clock passed for a snapshot

Case: record-33. Found by the tester of the store and of clients' records, a model. The [fix for store-4](strange-replicas.md) caused it.

**How it showed.** One replica was down, and another's clock was slewed by half a second. One of the two took itself for a resumed snapshot, and every command exited 69 until the third returned.

**Cause.** Replicas compare how much time has passed for each, and allow 0.2%. They read `CLOCK_MONOTONIC`, whose speed NTP changes by up to a tenth.

**Fix.** That comparison reads `CLOCK_MONOTONIC_RAW`. No other rule compares the speeds of two machines' clocks so closely.

**Test.** `test_record_33_two_replicas_serve_though_ntp_corrects_a_clock`. It and the tester's script stand in for NTP with a preloaded library, since the machine's clock is shared.

**Cost.** None that is known.
