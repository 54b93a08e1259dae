"""Runs the program `lazuli`, which has all of the client's logic."""

import atexit
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from typing import Any, Optional, Union

from .errors import Error, OutcomeUnknown, Unavailable

Word = Union[str, bytes, int, float, "os.PathLike[str]"]

EXIT_ERRORS = {69: Unavailable, 75: OutcomeUnknown}
# Other refusals are final.
PASSING_TROUBLES = ("the store is unavailable", "some jobs are left out")
RETRY_SECONDS = 1

running: "set[subprocess.Popen[bytes]]" = set()


@atexit.register
def end_commands() -> None:
    """The jobs carry on."""
    for process in list(running):
        process.kill()


def text_of(word: Word) -> str:
    return os.fsdecode(word) if isinstance(word, (bytes, os.PathLike)) else str(word)


def error_of(code: int, message: bytes) -> Error:
    text = message.decode(errors="replace").strip().removeprefix("lazuli: ")
    return EXIT_ERRORS.get(code, Error)(text or f"lazuli ended with code {code}")


class Command:
    def __init__(self, program: Word, cluster: Word) -> None:
        self.program = text_of(program)
        self.cluster = os.path.abspath(text_of(cluster))

    def start(self, verb: str, words: "tuple[Word, ...]", **streams: Any) -> "subprocess.Popen[bytes]":
        try:
            # In a session of its own, so that a Ctrl-C which the caller survives does not end it.
            return subprocess.Popen([self.program, verb, f"--cluster={self.cluster}", *map(text_of, words)],
                                    stdout=subprocess.PIPE, start_new_session=True, **streams)
        except FileNotFoundError:
            raise Error(f"cannot find {self.program}: put it on PATH, or name it in LAZULI") from None

    def run(self, verb: str, *words: Word, stdin: Optional[bytes] = None) -> bytes:
        with self.start(verb, words, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            try:
                output, message = process.communicate(stdin)
            finally:
                process.kill()
        if process.returncode != 0:
            raise error_of(process.returncode, message)
        return output

    def lines(self, verb: str, *words: Word) -> Iterator[bytes]:
        """Gives each whole line as it comes. It waits through outages, after which lines may come again."""
        while True:
            with tempfile.TemporaryFile() as messages:
                with self.start(verb, words, stdin=subprocess.DEVNULL, stderr=messages) as process:
                    running.add(process)
                    try:
                        yield from (line for line in process.stdout or () if line.endswith(b"\n"))
                        process.wait()
                    finally:
                        process.kill()
                        running.remove(process)
                if process.returncode == 0:
                    return
                messages.seek(0)
                error = error_of(process.returncode, messages.read())
            if not (isinstance(error, Unavailable) and str(error).startswith(PASSING_TROUBLES)):
                raise error
            time.sleep(RETRY_SECONDS)
