"""Jobs and sweeps as futures, and the threads that settle them."""

import base64
import json
import threading
import time
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, Union

from .command import Command, Word, text_of
from .errors import Error, JobFailed

LEAST_POLL_SECONDS = 0.01
MOST_POLL_SECONDS = 0.5

Outcome = Union[bytes, Exception, None]  # None if the job was cancelled.


def outcome_of(line: "dict[str, Any]") -> Outcome:
    """From a line of `result --json`."""
    if line["state"] == "saved":
        return base64.b64decode(line["output_base64"]) if "output_base64" in line else str(line["output"]).encode()
    return JobFailed(line["error"], line["failure_kind"]) if line["state"] == "failed" else None


class Named:
    """What jobs, rows and sweeps all allow. Each method runs the command of its name."""

    id: str
    _command: Command

    def status(self) -> "dict[str, Any]":
        return dict(json.loads(self._command.run("status", "--json", self.id)))

    def hold(self) -> None:
        self._command.run("hold", self.id)

    def release(self) -> None:
        self._command.run("release", self.id)

    def delete(self) -> None:
        self._command.run("delete", self.id)

    def download(self, folder: Word) -> None:
        """Writes the files of a saved result."""
        self._command.run("result", "--output-dir", folder, self.id)


class Job(Future[bytes], Named):
    """A job, or a row of a sweep. Its result is its output. `args` of a row are its own words."""

    def __init__(self, command: Command, name: str, args: "list[str]") -> None:
        super().__init__()
        self.id = name
        self.args = args
        self._command = command
        self._settling = threading.RLock()

    def cancel(self) -> bool:
        """Stops it even if it is running. Returns False if it had ended otherwise."""
        if not self.done():
            self._command.run("cancel", self.id)
            self._read()
        return self.cancelled()

    def running(self) -> bool:
        return not self.done() and self.status()["state"] == "running"

    def log(self) -> str:
        return self._command.run("log", self.id).decode(errors="replace")

    def file(self, path: Word) -> bytes:
        """One that it wrote. It waits for the job."""
        self.result()
        return self._command.run("result", "--file", path, self.id)

    def __truediv__(self, path: Word) -> str:
        """Names a file that it will write, for another job's `data`."""
        return f"job:{self.id}/{text_of(path)}"

    def _read_in_background(self) -> "Job":
        threading.Thread(target=self._read, name="lazuli-row", daemon=True).start()
        return self

    def _read(self) -> None:
        # A long output comes several times as fast without JSON. But only that waits, and says why a job failed.
        with suppress(Error):
            return self._settle(self._command.run("result", self.id))
        line = None
        try:
            for text in self._command.lines("result", "--wait", "--json", self.id):
                line = json.loads(text)
                self._settle(outcome_of(line))
        except Error as error:
            if line is None:
                self._settle(error)

    def _settle(self, outcome: Outcome) -> None:
        """Only the first call counts."""
        with self._settling:
            if self.done():
                return
            if isinstance(outcome, bytes):
                self.set_result(outcome)
            elif outcome is not None:
                self.set_exception(outcome)
            else:
                super().cancel()
                self.set_running_or_notify_cancel()


class Sweep(list[Job], Named):
    """Its rows, in order."""

    def __init__(self, command: Command, name: str, rows: "list[list[str]]") -> None:
        super().__init__(Job(command, f"{name}:{number}", row) for number, row in enumerate(rows, 1))
        self.id = name
        self._command = command
        if rows:
            threading.Thread(target=self._follow, args=(tuple(self),), name="lazuli-sweep", daemon=True).start()

    def cancel(self) -> None:
        """Cancels every row that has not ended. Their futures follow in a moment."""
        self._command.run("cancel", self.id)

    def _follow(self, rows: "tuple[Job, ...]") -> None:
        try:
            for text in self._command.lines("result", "--json", "--follow", self.id):
                line = json.loads(text)
                row = rows[line["row"] - 1]
                row.args = row.args or line["args"]
                row._settle(outcome_of(line))
        except (Error, OSError) as error:
            for row in rows:
                row._settle(error)


class Watcher:
    """Settles single jobs. One thread lists the unfinished ones, so a thousand futures cost no more than one."""

    def __init__(self, command: Command) -> None:
        self._command = command
        self._lock = threading.Lock()
        self._jobs: "list[Job]" = []  # The thread runs unless it is empty.
        self._last_added = 0.0

    def add(self, job: Job) -> Job:
        with self._lock:
            self._jobs.append(job)
            self._last_added = time.monotonic()
            if len(self._jobs) == 1:
                threading.Thread(target=self._watch, name="lazuli-jobs", daemon=True).start()
        return job

    def _watch(self) -> None:
        while True:
            # A wait adds at most a fifth to the time of the newest job.
            time.sleep(min(max((time.monotonic() - self._last_added) / 5, LEAST_POLL_SECONDS), MOST_POLL_SECONDS))
            jobs = list(self._jobs)
            try:
                listed = self._command.lines("jobs", "--ids", "--state=queued,running,held")
                unfinished = {line.decode().strip() for line in listed}
                for job in jobs:
                    if job.id not in unfinished and not job.done():
                        job._read()
            except (Error, OSError) as error:
                for job in jobs:
                    job._settle(error)
            with self._lock:
                self._jobs = [job for job in self._jobs if not job.done()]
                if not self._jobs:
                    return
