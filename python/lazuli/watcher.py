"""Settles futures. All those of one cluster share a thread, and a process that runs `lazuli follow`.

Only that thread settles them, and it runs none of the user's code, so nothing that the user does can stop it.
"""

import errno
import json
import logging
import os
import subprocess
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import IO, Any, Protocol, Union

from .command import EXIT_UNAVAILABLE, Command
from .errors import Error, JobFailed

LEAST_POLL_SECONDS = 0.01
MOST_POLL_SECONDS = 0.5
RETRY_SECONDS = 1
# A failure that is not known to pass is final after so many tries in a row.
TRIES_IF_REFUSED = 3
TRIES_IF_UNEXPLAINED = 60
SHORTAGES = (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EAGAIN)

Outcome = Union[bytes, Error, None]  # None if the job was cancelled.
Line = dict[str, Any]


class Followed(Protocol):
    _submission: str  # The id of the job, or of its sweep.
    _row: int  # 0 unless it is a row.

    def _settle(self, outcome: Outcome, args: "list[str]") -> None: ...


class Shared:
    """One process's. A forked one begins anew, since it has none of the threads."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self.watchers: "dict[Command, Watcher]" = {}  # Each has a thread.
        # By sweep, with "" for all single jobs. None is empty, and each has a thread that is running its first.
        self.callbacks: "dict[str, deque[Callable[[], object]]]" = {}


shared = Shared()


def begin_anew() -> None:
    global shared
    shared = Shared()


os.register_at_fork(after_in_child=begin_anew)


def current() -> Shared:
    return shared


def watch(command: Command, jobs: Iterable[Followed]) -> None:
    """With no jobs, it only asks sooner about the earlier ones."""
    with shared.lock:
        watcher = shared.watchers.get(command)
        if watcher is None:
            watcher = Watcher(command)
            try:
                watcher.start()
            except RuntimeError as error:
                raise Error(f"jobs carry on, but cannot be followed: {error}") from error
            shared.watchers[command] = watcher
        watcher.added += jobs
        watcher.last_added = time.monotonic()
        watcher.has_news.set()


def call_back(sweep: str, callback: Callable[[], object]) -> None:
    """Leaves it to another thread, for which Python waits as it exits."""
    with shared.lock:
        queue = shared.callbacks.setdefault(sweep, deque())
        queue.append(callback)
        if len(queue) > 1:
            return
    try:
        threading.Thread(target=run_callbacks, args=(sweep,), name="lazuli-callbacks", daemon=False).start()
    except RuntimeError:
        run_callbacks(sweep)


def run_callbacks(sweep: str) -> None:
    own = shared
    queue = own.callbacks[sweep]
    while True:
        try:
            queue[0]()
        except BaseException:
            logging.getLogger("concurrent.futures").exception("exception calling a job's callback")
        if own is not shared:  # The callback has forked.
            return
        with own.lock:
            queue.popleft()
            if not queue:
                del own.callbacks[sweep]
                return


class Stopped(Exception):
    """`lazuli follow` has ended, with this report."""


class Watcher(threading.Thread):
    def __init__(self, command: Command) -> None:
        super().__init__(name="lazuli-jobs", daemon=True)
        self.added: "list[Followed]" = []  # These two are under the shared lock.
        self.last_added = 0.0
        self.has_news = threading.Event()
        self._command = command
        self._open: "dict[str, dict[int, list[Followed]]]" = {}  # By submission and row.
        self._failures = 0

    def run(self) -> None:
        while True:
            try:
                return self._follow()
            except Stopped as stopped:
                report = stopped.args[0]
                message, may_pass = report["message"], report["may_pass"]
                tries = TRIES_IF_REFUSED if report["exit"] == EXIT_UNAVAILABLE else TRIES_IF_UNEXPLAINED
            except Exception as error:
                message = str(self._command.error_of(error)) if isinstance(error, OSError) else repr(error)
                may_pass, tries = getattr(error, "errno", None) in SHORTAGES, TRIES_IF_UNEXPLAINED
            self._failures = 0 if may_pass else self._failures + 1
            if self._failures >= tries:
                self._failures = 0
                self._take_added()
                for submission in list(self._open):
                    self._give_up(submission, f"job {submission} may carry on, but cannot be followed: {message}")
            if self._retires():
                return
            time.sleep(RETRY_SECONDS)

    def _follow(self) -> None:
        """Returns once no future is left. See src/cli/follow_command.cc for what the two say."""
        with self._command.start("follow", (), 1, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            assert process.stdin and process.stdout
            with open(process.stdout.fileno(), "rb", closefd=False) as replies:
                self._take_added()
                wanted = {submission: list(rows) for submission, rows in self._open.items()}
                while True:
                    request = memoryview(json.dumps(wanted).encode() + b"\n")
                    with suppress(BrokenPipeError):
                        while request:
                            request = request[os.write(process.stdin.fileno(), request):]
                    self._read_turn(replies)
                    self._failures = 0
                    if self._retires():
                        return
                    self._pause()
                    wanted = self._take_added()

    def _pause(self) -> None:
        """A wait adds at most a fifth to the time of the newest job."""
        self.has_news.wait(min((time.monotonic() - self.last_added) / 5, MOST_POLL_SECONDS))
        self.has_news.clear()
        time.sleep(LEAST_POLL_SECONDS)

    def _take_added(self) -> "dict[str, list[int]]":
        with shared.lock:
            added, self.added = self.added, []
        wanted: "dict[str, list[int]]" = {}
        for job in added:
            self._open.setdefault(job._submission, {}).setdefault(job._row, []).append(job)
            wanted.setdefault(job._submission, []).append(job._row)
        return wanted

    def _retires(self) -> bool:
        with shared.lock:
            if self._open or self.added:
                return False
            if shared.watchers.get(self._command) is self:
                del shared.watchers[self._command]
            return True

    def _read_turn(self, replies: IO[bytes]) -> None:
        pieces: "dict[tuple[str, int], list[bytes]]" = {}
        while True:
            text = replies.readline()
            if not text.endswith(b"\n"):
                raise EOFError("lazuli follow ended without a report")
            line: Line = json.loads(text)
            if not line:
                return
            if "exit" in line:
                raise Stopped(line)
            if "gone" in line:
                self._give_up(line["id"], line["gone"])
            elif "bytes" in line:
                pieces.setdefault((line["id"], line["row"]), []).append(replies.read(line["bytes"]))
            else:
                self._settle(line, b"".join(pieces.pop((line["id"], line["row"]), ())))

    def _settle(self, line: Line, output: bytes) -> None:
        rows = self._open[line["id"]]
        for job in rows.pop(line["row"]):
            failure = JobFailed(line["error"], line["failure_kind"]) if line["state"] == "failed" else None
            job._settle(output if line["state"] == "saved" else failure, line["args"])
        if not rows:
            del self._open[line["id"]]

    def _give_up(self, submission: str, message: str) -> None:
        for jobs in self._open.pop(submission).values():
            for job in jobs:
                job._settle(Error(message), [])
