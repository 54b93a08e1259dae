"""Runs the program `lazuli`, which has all of the client's logic.

A command has succeeded only if its report says so. Its exit code can be lost, as when SIGCHLD is ignored.
"""

import atexit
import base64
import fcntl
import json
import os
import subprocess
import tempfile
import threading
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from typing import IO, Any, NamedTuple, Optional, Union

from .errors import BadWord, Error, OutcomeUnknown, Unavailable

Word = Union[str, bytes, int, float, "os.PathLike[str]"]

EXIT_UNAVAILABLE = 69
EXIT_UNKNOWN = 75
REPORT_START = b'{"exit":'
# Linux allows a word 128 KiB, and a whole command line at least as much, environment included.
LONGEST_COMMAND_LINE = 32 << 10

running: "set[subprocess.Popen[bytes]]" = set()
# A fork while a command is being started would keep both ends of its pipes open.
starting = threading.RLock()


@atexit.register
def end_commands() -> None:
    """The jobs carry on."""
    for process in list(running):
        process.kill()


def disown_commands() -> None:
    """In a forked process. They are the parent's, and must see the end of their input when it closes that."""
    starting.release()
    pipes = [process.stdin for process in running if process.stdin and not process.stdin.closed]
    running.clear()
    for pipe in pipes:
        pipe.close()


os.register_at_fork(before=starting.acquire, after_in_parent=starting.release, after_in_child=disown_commands)


def text_of(word: Word) -> str:
    return os.fsdecode(word) if isinstance(word, (bytes, os.PathLike)) else str(word)


def bytes_of(word: Word) -> bytes:
    try:
        encoded = os.fsencode(text_of(word))
    except UnicodeError as error:
        raise BadWord(f"a word cannot be encoded: {error}") from None
    if b"\0" in encoded:
        raise BadWord("a word cannot have a zero byte")
    return encoded


@contextmanager
def file_with(pieces: Iterable[bytes]) -> Iterator[IO[bytes]]:
    """It has no name, so nothing is left if Python is killed. Its descriptor is none of a command's 0, 1 and 2."""
    with ExitStack() as stack:
        try:
            with tempfile.TemporaryFile(buffering=0) as made:
                file = stack.enter_context(open(fcntl.fcntl(made, fcntl.F_DUPFD_CLOEXEC, 3), "rb", buffering=0))
            # A full network folder says so only at a close.
            with open(os.dup(file.fileno()), "wb") as writer:
                writer.writelines(pieces)
            file.seek(0)
        except OSError as error:
            raise Error(f"cannot write a temporary file: {error}") from error
        yield file


class Killed(Error):
    """A signal ended the command before it had reported."""


class Command(NamedTuple):
    program: str
    cluster: str

    @contextmanager
    def start(self, verb: str, words: Iterable[Word], report_to: int, files: "tuple[int, ...]" = (),
              **streams: Any) -> "Iterator[subprocess.Popen[bytes]]":
        """Its pipes have no buffers. Raises OSError."""
        line = [bytes_of(word) for word in (verb, f"--cluster={self.cluster}", *words)]
        with ExitStack() as stack:
            if sum(len(word) + 9 for word in line) > LONGEST_COMMAND_LINE:
                files += (stack.enter_context(file_with(word + b"\0" for word in line)).fileno(),)
                line = [b"--words-from=%d" % files[-1]]
            with starting:
                # In a session of its own, so that a Ctrl-C which the caller survives does not end it.
                process = stack.enter_context(subprocess.Popen(
                    [self.program, f"--report-to={report_to}", *line], stdout=subprocess.PIPE, bufsize=0,
                    pass_fds=files, start_new_session=True, **streams))
                running.add(process)
            try:
                yield process
            finally:
                process.kill()
                running.discard(process)

    def run(self, verb: str, *words: Word, stdin: bytes = b"", files: "tuple[int, ...]" = ()) -> bytes:
        """The input is whole before the command starts. In a pipe, Python's death would pass for its end."""
        try:
            with file_with([stdin]) if stdin else nullcontext(subprocess.DEVNULL) as source:
                with self.start(verb, words, 2, files, stdin=source, stderr=subprocess.PIPE) as process:
                    output, messages = process.communicate()
        except OSError as error:
            raise self.error_of(error) from error
        before, start, rest = messages.rpartition(REPORT_START)
        report: "Optional[dict[str, Any]]" = None
        if start and b"\n" in rest:
            report, messages = json.loads(start + rest.partition(b"\n")[0]), before
        text = messages.decode(errors="replace").strip().removeprefix("lazuli: ")
        if report is None and process.returncode < 0:
            raise Killed(f"lazuli {verb} was ended by signal {-process.returncode}, so its outcome is unknown")
        if report is None:
            raise Error(f"{self.program} {verb} ended without a report. Is it older than this client? {text}".strip())
        if report["exit"] == 0:
            return output
        if report["exit"] == EXIT_UNKNOWN:
            raise OutcomeUnknown(text, os.fsdecode(base64.b64decode(report["key_base64"])))
        raise (Unavailable if report["exit"] == EXIT_UNAVAILABLE else Error)(text)

    def error_of(self, error: OSError) -> Error:
        if isinstance(error, FileNotFoundError):
            return Error(f"cannot find {self.program}: put it on PATH, or name it in LAZULI")
        return Error(f"cannot run {self.program}: {error}")
