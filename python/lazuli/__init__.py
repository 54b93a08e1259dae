"""Runs Haskell programs on a Lazuli cluster, and gives their results as futures. See docs/python.md."""

from concurrent.futures import CancelledError, as_completed, wait

from .cluster import Cluster
from .errors import Error, JobFailed, OutcomeUnknown, Unavailable
from .jobs import Job, Sweep

__all__ = ["CancelledError", "Cluster", "Error", "Job", "JobFailed", "OutcomeUnknown", "Sweep", "Unavailable",
           "as_completed", "wait"]
