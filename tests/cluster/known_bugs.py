"""Marks the tests of bugs that are still open. docs/known-issues.md lists them."""

import pytest


def known_bug(what, sometimes=False):
    """The test must fail by an assertion. It may also pass if the bug shows only `sometimes`, as with a race."""
    return pytest.mark.xfail(reason=what, raises=AssertionError, strict=not sometimes)
