"""Jobs and sweeps as futures."""

import json
import threading
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError, wait
from concurrent.futures._base import PENDING
from contextlib import suppress
from functools import partial
from typing import Any

from .command import Command, Word, text_of
from .errors import Error
from .watcher import Outcome, call_back, current, watch


class Named:
    """What jobs, rows and sweeps all allow. Each method runs the command of its name."""

    id: str  # Empty for a sweep of no rows, which the cluster does not have.
    _command: Command

    def status(self) -> "dict[str, Any]":
        if not self.id:
            raise Error("a sweep of no rows has no status")
        return dict(json.loads(self._run("status", "--json")))

    def hold(self) -> None:
        self._run("hold")

    def release(self) -> None:
        self._run("release")

    def delete(self) -> None:
        self._run("delete")

    def download(self, folder: Word) -> None:
        """Writes the files of a saved result."""
        self._run("result", f"--output-dir={text_of(folder)}")

    def _cancel(self, futures: "list[Job]") -> None:
        self._run("cancel")
        if futures:
            watch(self._command, [])
            wait(futures)

    def _run(self, verb: str, *options: str) -> bytes:
        return self._command.run(verb, *options, self.id) if self.id else b""


class Job(Future[bytes], Named):
    """A job, or a row of a sweep. Its result is its output. `args` of a row are its own words."""

    _state: str  # These two are Future's.
    _waiters: "list[Any]"

    def __init__(self, command: Command, submission: str, row: int, args: "list[str]") -> None:
        self._process = current()
        super().__init__()
        self.id = f"{submission}:{row}" if row else submission
        self.args = args
        self._command = command
        self._submission = submission
        self._row = row
        self._callbacks: "list[Callable[[Job], object]]" = []  # These two are under the condition.
        self._cancellers = 0

    @property
    def _condition(self) -> threading.Condition:
        """Whatever uses a future takes this first. So here a forked process begins to follow one that it inherited.

        `wait` comes here with other futures' conditions held, so none may be taken under the shared lock.
        """
        if self._process is not current():
            with current().lock:
                if self._process is not current():
                    self._own_condition = threading.Condition()
                    self._waiters, self._callbacks, self._cancellers = [], [], 0  # Those were the parent's.
                    if self._state == PENDING:
                        watch(self._command, [self])
                    self._process = current()
        return self._own_condition

    @_condition.setter
    def _condition(self, condition: threading.Condition) -> None:
        self._own_condition = condition

    def add_done_callback(self, fn: "Callable[[Job], object]") -> None:
        with self._condition:
            if not self.done():
                self._callbacks.append(fn)
                return
        super().add_done_callback(lambda _: fn(self))

    def cancel(self) -> bool:
        """Stops it even if it is running, and runs its callbacks. Returns False if it had ended otherwise."""
        with self._condition:
            if self.done():
                return self.cancelled()
            self._cancellers += 1
        try:
            self._cancel([self])
        finally:
            with self._condition:
                self._cancellers -= 1
                callbacks = self._take_callbacks()
            for callback in callbacks:
                self.add_done_callback(callback)
        return self.cancelled()

    def running(self) -> bool:
        return not self.done() and self.status()["state"] == "running"

    def log(self) -> str:
        return self._run("log").decode(errors="replace")

    def file(self, path: Word) -> bytes:
        """One that it wrote. It waits for the job."""
        self.result()
        return self._run("result", "--wait", f"--file={text_of(path)}")

    def __truediv__(self, path: Word) -> str:
        """Names a file that it will write, for another job's `data`."""
        return f"job:{self.id}/{text_of(path)}"

    def _settle(self, outcome: Outcome, args: "list[str]") -> None:
        self.args = self.args or args
        with suppress(InvalidStateError):
            if isinstance(outcome, bytes):
                self.set_result(outcome)
            elif outcome is not None:
                self.set_exception(outcome)
            elif not self.done() and super().cancel():
                self.set_running_or_notify_cancel()
        with self._condition:
            callbacks = [] if self._cancellers else self._take_callbacks()
        for callback in callbacks:
            call_back(self._submission if self._row else "", partial(callback, self))

    def _take_callbacks(self) -> "list[Callable[[Job], object]]":
        """Those that are due. The caller holds the condition."""
        if not self.done():
            return []
        callbacks, self._callbacks = self._callbacks, []
        return callbacks


class Sweep(list[Job], Named):
    """Its rows, in order."""

    def __init__(self, command: Command, name: str, rows: "list[list[str]]") -> None:
        super().__init__(Job(command, name, number, row) for number, row in enumerate(rows, 1))
        self.id = name
        self._command = command
        if rows:
            watch(command, self)

    def cancel(self) -> None:
        """Cancels every row that has not ended, and returns once their futures have."""
        self._cancel([row for row in self if row._submission == self.id])
