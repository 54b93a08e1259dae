"""A client that submits sweeps, and reads their rows one by one and together."""

import json
import random
import time
from dataclasses import replace
from pathlib import Path

from curator import Curator
from history import Event, digest
from recorder import UNFINISHED, Job
from tasks import FAILING, MIXED, Task, lines, squares

PAUSE_SECONDS = 0.2
# Only the larger runs in batches.
SIZES = (4, 300)
ROWS_FOLLOWED = 4
QUICK = [squares("squares", 0), squares("squares", 1)]
# One with a chunk, and one that outlasts a batch.
RARE = [squares("squares", 3), squares("slowly", 200)]


class Sweeper(Curator):
    """A sweep is a job whose result is that of all its rows. Some of those are followed as jobs, with keys KEY:N."""

    def new_sweep(self):
        rows = self.chance.choices(QUICK, k=self.chance.choice(SIZES))
        for task in RARE + [FAILING] * (self.chance.random() < 0.3):
            rows[self.chance.randrange(len(rows))] = task
        path = Path(self.recorder.folder.name) / f"sweep-{next(self.recorder.numbers)}"
        path.write_bytes(lines(" ".join(row.args) for row in rows))
        fails = FAILING in rows
        return rows, Task(f"sweep-{len(rows)}", MIXED, [], options=("--each", path), is_sweep=True,
                          right_output=b"" if fails else b"".join(row.right_output for row in rows),
                          right_error="rows failed" if fails else "")

    def read_rows(self, sweep, rows, followed):
        """Records what `result --json` says of each followed row, or of any that is wrong, as a command of its own."""
        start, is_healed = time.time(), self.recorder.is_healed()
        _, output, _ = self.recorder.execute(["result", "--json", sweep.id], b"")
        shown = [json.loads(line) for line in output.splitlines()]
        assert len(shown) in (0, len(rows)), "it printed only some rows"
        for number, (line, task) in enumerate(zip(shown, rows), 1):
            printed = (line["output"] or "").encode()
            if number in followed or line["state"] == "saved" and printed != task.right_output:
                self.recorder.history.add(Event(
                    "result" if line["state"] == "saved" else "status", start, time.time(), healed=is_healed,
                    user=self.recorder.user, key=f"{sweep.key}:{number}", task=task.name, state=line["state"],
                    right_digest=digest(task.right_output), right_error=task.right_error, error=line["error"] or "",
                    output_bytes=len(printed), output_digest=digest(printed)))

    def use_a_sweep(self):
        """Returns its followed rows, unless others may delete it."""
        rows, task = self.new_sweep()
        sweep = self.submit(task)
        if not sweep.id or self.chance.random() < 0.4:
            self.recorder.known.append(replace(sweep, is_repeatable=True))
            return self.recorder.result(sweep, "--wait") if sweep.id else None
        followed = {number: Job(f"{sweep.key}:{number}", rows[number - 1], f"{sweep.id}:{number}")
                    for number in self.chance.sample(range(1, len(rows) + 1), ROWS_FOLLOWED)}
        while (status := self.recorder.status(sweep)).code or status.state in UNFINISHED:
            if status.healed:
                break
            self.recorder.result(self.chance.choice(list(followed.values())))
            self.read_rows(sweep, rows, followed)
            time.sleep(PAUSE_SECONDS)
        self.read_rows(sweep, rows, followed)
        return sweep, rows, followed

    def work(self):
        kept = []
        while not self.recorder.is_healed() and not self.recorder.hung:
            kept += filter(None, [self.use_a_sweep()])
            time.sleep(random.uniform(0, 10 * PAUSE_SECONDS))
        for sweep, rows, followed in kept:
            self.recorder.settle(sweep)
            self.read_rows(sweep, rows, followed)
