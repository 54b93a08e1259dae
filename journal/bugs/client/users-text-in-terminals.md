# One user's control characters reached others' terminals

Case `cli-8`, found by the command line's tester, a model.

**How it showed.** U+009B in a label or in a name of data was printed as it is by `jobs` and `data`.

**Cause.** `printable` and the check of names looked at single bytes. Other paths had no filter at all: JSON, a failed job's message, the servers' logs, `run.sh`, and another user's output.

**Fix.** `printable` decodes the text, and blanks every control character and every byte that is not UTF-8. All messages and log lines pass through it. JSON escapes them, and `run.sh` spells them with `printf`.
`result`, `watch` and `log` filter another user's job on a terminal.

**Cost.** The text of `error` loses its colours. A pipe or a file gets a job's exact output, since that is the result, so `lazuli result JOB | cat` is not filtered.

**Tests.** `tests/cluster/test_users_text.py`.
