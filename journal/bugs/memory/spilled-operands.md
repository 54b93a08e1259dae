# A long operation on `Integer`s began again with garbage for its operands

Cases: core-3, runtime-1, runtime-2. Found by the testers of the core and of the runtime, both models.

**How it showed.** A node spilled, and then took a snapshot, during a long `gcd`. After a kill, the job saved 16 in place of 1001.

**Cause.** The task kept both operands as fields of one constructor. Only roots stay evaluated: a field can become a bale's entry, or the placeholder of an evicted copy.
The call was made again with those, and the entry's raw word was taken for a small number. A wait for a turn did the same with no fault, after spilling (runtime-1) or eviction (runtime-2).

**Fix.** Each operand is a root of its task, and is saved as one. An operand that is not evaluated fails a check.

**The same mistake elsewhere.** None was found by reading. Every other call that is put off has one operand, which is the task's value. The primitives of tables that look into an array
check each element. A snapshot gives all of a failed task's thunks one failure, which is safe now that nothing goes by a failure's object.

**Cost.** The operands cannot be spilled while their operation lasts. A part of a snapshot has one more word for each task.

**Tests.** `LongOperands.AreNotSpilled`, `LongOperands.AreNotEvicted`.
