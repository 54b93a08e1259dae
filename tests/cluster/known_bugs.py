"""The two ways in which a test may end without passing. docs/known-issues.md lists the open bugs."""

import pytest

# The test of a bug that shows only in some runs is repeated until it does, up to so many times.
TRIES = range(20)


def known_bug(what):
    """The test must fail, and by an assertion."""
    return pytest.mark.xfail(reason=what, raises=AssertionError, strict=True)


def machine_lacks(what):
    """`make lint` refuses any other skip."""
    pytest.skip(f"this machine lacks {what}")
