"""The record of a run: one JSON object a line, for each command that a client ran and each fault."""

import hashlib
import json
import re
import socket
import threading
from dataclasses import asdict, dataclass, field
from datetime import datetime

REFUSED = 69
UNKNOWN = 75
CLIENT = "client"  # As an end of a link.
STANDSTILL = re.compile(r"(\d{4}-\d\d-\d\dT[\d:.]+Z) .*stands still: (.*)")
STANDSTILL_SECONDS = 10  # Before a node reports it.
SWEEP_MARK = b"Sweep".hex()
LOG_LINES = {"death": r"the worker of job (\w+) crashed with signal", "started": r"starting job (\w{64})"}


def digest(data):
    return hashlib.sha256(data).hexdigest()


@dataclass
class Event:
    """`kind` is a command of `lazuli`, or one of these:

    trespass `user` asked for another's result, or for a credential or a job that had been taken back
    errand   the trespasser submitted `job`, to delete it, and was not refused
    fault    the fault named in `message` was upon the `member`s, and had been undone by the end
    away     the replica `member` was dead, paused or wholly cut off throughout
    cut      the `links` were cut, each for some of the time
    death    `member` ended without being killed, or its log says that the worker of `job` crashed
    started  a node's log says that it ran `job`
    stood    a node's log says that a job stood still until `end`, and `message` what it waited for
    """

    kind: str
    start: float = 0  # Unix seconds, by the clock of `host`.
    end: float = 0
    host: str = field(default_factory=socket.gethostname)
    member: str = ""
    links: list = field(default_factory=list)  # Each names a sender and a receiver.
    healed: bool = False  # Every fault had ended.

    # Sent.
    user: str = ""
    key: str = ""
    job: str = ""  # For `submit`, received.
    words: list = field(default_factory=list)
    task: str = ""
    right_digest: str = ""
    right_file_digest: str = ""  # If it asked for one of the job's files.
    right_error: str = ""
    right_start_digest: str = ""  # Of as many bytes of the right output as were received.
    right_files: list = field(default_factory=list)  # For `get`: the digests of what was submitted or pushed.
    module: str = ""
    data: str = ""  # A name of stored data.

    # Received.
    code: int | None = 0  # None if the command hung.
    output_bytes: int = 0
    output_digest: str = ""
    output_start: str = ""
    message: str = ""
    state: str = ""
    error: str = ""
    counters: dict = field(default_factory=dict)
    listed: dict = field(default_factory=dict)  # From a job's id to its state.
    files: list = field(default_factory=list)  # The digests of what `get` wrote.
    version: int = 0  # For `data --delete`, sent.
    versions: list = field(default_factory=list)  # Those that `data` listed.


class History:
    """Appends to a file. Thread-safe."""

    def __init__(self, path):
        self.path = path
        self.lock = threading.Lock()

    def add(self, event):
        with self.lock, self.path.open("a") as file:
            file.write(json.dumps(asdict(event)) + "\n")


def read_log(path):
    """A row counts as its sweep, whose id has zeros for the row's number."""
    text = re.sub(SWEEP_MARK + r"\w{6}\b", SWEEP_MARK + "0" * 6, path.read_text(errors="replace"))
    events = [Event(kind, member=path.stem, job=job) for kind, pattern in LOG_LINES.items()
              for job in re.findall(pattern, text)]
    for stamp, wait in STANDSTILL.findall(text):
        end = datetime.fromisoformat(stamp).timestamp()
        events.append(Event("stood", end - STANDSTILL_SECONDS, end, member=path.stem, message=wait))
    return events


def read_history(path):
    return [Event(**json.loads(line)) for line in path.read_text().splitlines()]


def read(*paths):
    """Histories, and members' logs, which end in .log."""
    return [event for path in paths for event in (read_log if path.suffix == ".log" else read_history)(path)]
