# A retired machine counted under its successor's name

Case: operator-2. Found by the tester of an operator's work, a model.

**How it showed.** A replica that was listed by name was replaced, and the old machine came back. It made a majority with one real replica, and the job was lost with one disk.

**Cause.** A caller was known by the name in its own Hello.

**Fix.** Note [Namesakes] in `src/net/switchboard.h`. Comparing the caller's address alone would have shut out machines with several addresses.

**Cost.** Each replica must be able to look up its peers' names. Two that call from other addresses than their names have refuse each other once.

**Tests.** `Sockets.ACallerWhoseName*` and `Sockets.TwoThatCall*`.
