"""What the client raises."""


class Error(Exception):
    """The command failed, as when a program does not compile."""

    def __str__(self) -> str:
        return str(self.args[0]) if self.args else ""


class BadWord(Error, ValueError):
    """A word, a row or an input that no job can be given."""


class Unavailable(Error):
    """The cluster refused, or could not be reached. A job that was being submitted never runs."""


class OutcomeUnknown(Error):
    """Contact was lost while submitting. Submit the same with `key=error.key` to get that job."""

    def __init__(self, message: str, key: str = "") -> None:
        super().__init__(message, key)
        self.key = key


class JobFailed(Error):
    """`kind` is the job's `failure_kind`: "error" for the program's own, or "time", "cpu", "memory" and so on."""

    def __init__(self, message: str, kind: str) -> None:
        super().__init__(message, kind)
        self.kind = kind
