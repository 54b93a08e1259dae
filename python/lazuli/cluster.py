"""Submitting jobs and sweeps."""

import json
import os
import shlex
import tempfile
from collections.abc import Iterable, Mapping
from typing import Any, Optional, Union

from .command import Command, Word, text_of
from .errors import Error
from .jobs import Job, Sweep, Watcher

Words = Union[Word, Iterable[Word]]

# Other options have the names that the command line gives them, with _ for -.
OPTION_NAMES = {"key": "id", "files": "file", "kernels": "kernel", "pins": "pin"}


def words_of(words: Words) -> "list[str]":
    """A single value is one word."""
    if isinstance(words, (str, bytes, os.PathLike)) or not isinstance(words, Iterable):
        return [text_of(words)]
    return [text_of(word) for word in words]


def source_of(value: Union[Word, Job]) -> str:
    """A job, as data, is its output."""
    return f"job:{value.id}" if isinstance(value, (Job, Sweep)) else text_of(value)


def options_of(options: "dict[str, Any]") -> "list[str]":
    words = []
    for name, value in options.items():
        if isinstance(value, Mapping):
            value = [f"{text_of(key)}={source_of(each)}" for key, each in value.items()]
        flag = {"include": "-i", "extensions": "-X"}.get(name, "--" + OPTION_NAMES.get(name, name).replace("_", "-"))
        for word in [] if value is None else words_of(value):
            words += [f"{flag}={word}"] if word.startswith("-") and flag.startswith("--") else [flag, word]
    return words


def line_of(number: int, row: "list[str]") -> bytes:
    if not row or any(letter in word for word in row for letter in "\r\n\0"):
        raise ValueError(f"row {number} needs at least one word, and cannot have line ends or zero bytes")
    return os.fsencode(shlex.join(row)) + b"\n"


class Cluster:
    """`path` is a connection file or a local cluster's folder, by default $LAZULI_CLUSTER. Thread-safe."""

    def __init__(self, path: Optional[Word] = None, program: Optional[Word] = None) -> None:
        path = path or os.environ.get("LAZULI_CLUSTER")
        if not path:
            raise Error("name a cluster, or set LAZULI_CLUSTER")
        self._command = Command(program or os.environ.get("LAZULI") or "lazuli", path)
        self._watcher = Watcher(self._command)

    def submit(self, file: Word, args: Words = (), stdin: Union[bytes, str] = b"", **options: Any) -> Job:
        """Returns once the job is stored. `time_limit=60` is `--time-limit 60`, and so on."""
        words = words_of(args)
        return self._watcher.add(Job(self._command, self._submit(file, words, stdin, options), words))

    def map(self, file: Word, rows: Iterable[Words], args: Words = (), stdin: Union[bytes, str] = b"",
            **options: Any) -> Sweep:
        """Submits one sweep. Each row's words follow `args`."""
        table = [words_of(row) for row in rows]
        if not table:
            return Sweep(self._command, "", [])
        with tempfile.NamedTemporaryFile(prefix="lazuli-rows-") as listed:
            listed.writelines(line_of(number, row) for number, row in enumerate(table, 1))
            listed.flush()
            name = self._submit(file, words_of(args), stdin, {**options, "each": listed.name})
        return Sweep(self._command, name, table)

    def job(self, name: str) -> Job:
        """An earlier job or row, by any name that the command line takes."""
        status = json.loads(self._command.run("status", "--json", name))
        if status["rows"]:
            raise Error(f"{name} is a sweep: use sweep(), or name a row")
        job = Job(self._command, status["id"], status["arguments"])
        return job._read_in_background() if status["row"] else self._watcher.add(job)

    def sweep(self, name: str) -> Sweep:
        """An earlier sweep. Its rows get their `args` as they end."""
        status = json.loads(self._command.run("status", "--json", name))
        if not status["rows"]:
            raise Error(f"{name} is no sweep")
        return Sweep(self._command, status["id"], [[] for _ in range(status["rows"]["total"])])

    def _submit(self, file: Word, args: "list[str]", stdin: Union[bytes, str], options: "dict[str, Any]") -> str:
        path = os.path.join(".", text_of(file)) if text_of(file).startswith("-") else file
        return self._command.run("submit", *options_of(options), path, "--", *args,
                                 stdin=stdin.encode() if isinstance(stdin, str) else stdin).decode().strip()
