"""Marks the tests of bugs that are still open. docs/known-issues.md lists them."""

import pytest


def known_bug(case, what, sometimes=False):
    """The test must fail by an assertion. It may also pass if the bug shows only `sometimes`, as with a race."""
    return pytest.mark.xfail(reason=f"{case}: {what}", raises=AssertionError, strict=not sometimes)
