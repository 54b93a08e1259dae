"""Every kind of fault, under load, in namespaces of the test's own."""

import os
import subprocess
import sys
from pathlib import Path

from checker import Record, summary
from history import read
from known_bugs import machine_lacks
from lab import ISOLATE


def run_isolated(script, tmp_path):
    """Returns the path of its history."""
    probe = subprocess.run([*ISOLATE, "true"], capture_output=True, text=True)
    if probe.returncode != 0:
        machine_lacks(f"namespaces: {probe.stderr}")
    folder = tmp_path / "campaign"
    done = subprocess.run([sys.executable, Path(__file__).with_name(script), folder], timeout=1200,
                          env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})
    assert done.returncode == 0, f"the history and the logs are in {folder}"
    return folder / "history.jsonl"


def test_the_promises_hold_under_every_kind_of_fault(tmp_path):
    counts = summary(Record(read(run_isolated("campaign.py", tmp_path))))
    assert all(counts[name] > 0 for name in ("saved", "without_a_majority", "rows_read")), "the run tested too little"
