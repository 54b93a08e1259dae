"""Submitting jobs and sweeps."""

import json
import os
import shlex
from collections.abc import Iterable, Mapping
from typing import Any, Optional, Union

from .command import Command, Killed, Word, bytes_of, file_with, text_of
from .errors import BadWord, Error, OutcomeUnknown
from .jobs import Job, Sweep
from .watcher import watch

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


def path_of(path: Word) -> str:
    """In a form that is not taken for an option."""
    return os.path.join(".", text_of(path)) if text_of(path).startswith("-") else text_of(path)


def pairs_of(value: Any) -> "list[list[str]]":
    """From a dictionary, a list of pairs, or one pair."""
    pairs = [words_of(pair) for pair in (value.items() if isinstance(value, Mapping) else value)]
    if len(pairs) == 2 and all(len(pair) == 1 for pair in pairs):
        pairs = [pairs[0] + pairs[1]]
    if any(len(pair) != 2 for pair in pairs):
        raise BadWord("file_as takes a dictionary, of names and their paths")
    return pairs


def options_of(options: "dict[str, Any]") -> "list[str]":
    words = []
    for name, value in options.items():
        if value is None:
            continue
        if name == "file_as":
            words += [word for pair in pairs_of(value) for word in ("--file-as", *map(path_of, pair))]
            continue
        if isinstance(value, Mapping):
            value = [f"{text_of(key)}={source_of(each)}" for key, each in value.items()]
        flag = {"include": "-i", "extensions": "-X"}.get(name, "--" + OPTION_NAMES.get(name, name).replace("_", "-"))
        for word in words_of(value):
            words += [f"{flag}={word}"] if flag.startswith("--") else [flag, path_of(word)]
    return words


def input_of(stdin: Union[bytes, str, None]) -> bytes:
    """It also takes any other buffer, whole."""
    try:
        if isinstance(stdin, str):
            return stdin.encode()
        return stdin if isinstance(stdin, bytes) else memoryview(b"" if stdin is None else stdin).tobytes()
    except (UnicodeError, TypeError) as error:
        raise BadWord(f"stdin must be bytes or text: {error}") from None


def line_of(number: int, row: "list[str]") -> bytes:
    if not row or any(letter in word for word in row for letter in "\r\n\0"):
        raise BadWord(f"row {number} needs at least one word, and cannot have line ends or zero bytes")
    return bytes_of(shlex.join(row)) + b"\n"


class Cluster:
    """`path` is a connection file or a local cluster's folder, by default $LAZULI_CLUSTER. Thread-safe."""

    def __init__(self, path: Optional[Word] = None, program: Optional[Word] = None) -> None:
        path = path or os.environ.get("LAZULI_CLUSTER")
        if not path:
            raise Error("name a cluster, or set LAZULI_CLUSTER")
        program = program or os.environ.get("LAZULI") or "lazuli"
        self._command = Command(text_of(program), os.path.abspath(text_of(path)))

    def submit(self, file: Word, args: Words = (), stdin: Union[bytes, str] = b"", **options: Any) -> Job:
        """Returns once the job is stored. `time_limit=60` is `--time-limit 60`, and so on."""
        words = words_of(args)
        return self._follow(self._submit(file, words, stdin, options), 0, words)

    def map(self, file: Word, rows: Iterable[Words], args: Words = (), stdin: Union[bytes, str] = b"",
            **options: Any) -> Sweep:
        """Submits one sweep. Each row's words follow `args`."""
        table = [words_of(row) for row in rows]
        if not table:
            return Sweep(self._command, "", [])
        with file_with(line_of(number, row) for number, row in enumerate(table, 1)) as listed:
            name = self._submit(file, words_of(args), stdin, {**options, "each": f"/proc/self/fd/{listed.fileno()}"},
                                (listed.fileno(),))
        return Sweep(self._command, name, table)

    def job(self, name: str) -> Job:
        """An earlier job or row, by any name that the command line takes."""
        status = self._status(name)
        if status["rows"]:
            raise Error(f"{name} is a sweep: use sweep(), or name a row")
        return self._follow(status["sweep"] or status["id"], status["row"] or 0, status["arguments"])

    def sweep(self, name: str) -> Sweep:
        """An earlier sweep. Its rows get their `args` as they end."""
        status = self._status(name)
        if not status["rows"]:
            raise Error(f"{name} is no sweep")
        return Sweep(self._command, status["id"], [[] for _ in range(status["rows"]["total"])])

    def _status(self, name: str) -> Any:
        return json.loads(self._command.run("status", "--json", "--", name))

    def _follow(self, submission: str, row: int, args: "list[str]") -> Job:
        job = Job(self._command, submission, row, args)
        watch(self._command, [job])
        return job

    def _submit(self, file: Word, args: "list[str]", stdin: Union[bytes, str], options: "dict[str, Any]",
                files: "tuple[int, ...]" = ()) -> str:
        try:
            return self._command.run("submit", *options_of(options), path_of(file), "--", *args, files=files,
                                     stdin=input_of(stdin)).decode().strip()
        except Killed as error:
            key = options.get("key", options.get("id"))
            if key is None or key == "":
                raise
            raise OutcomeUnknown(str(error), text_of(key)) from None
