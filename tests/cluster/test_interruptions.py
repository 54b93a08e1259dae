"""Ctrl-C in `run`."""

import signal
import time

import pytest
from harness import ENDLESS, TIMEOUT_SECONDS, wait_for


def start_run(cluster):
    run = cluster.start("run", "--time-limit=100", *ENDLESS)
    return run, wait_for(lambda: cluster.ok("jobs", "--ids", "--state=running").strip(), "the job to run")


@pytest.mark.parametrize("echo", [signal.SIGINT, signal.SIGTERM], ids=lambda number: number.name)
def test_echoes_of_one_signal_still_cancel_the_job(make_cluster, echo):
    cluster = make_cluster(1, "--threads=1", "--node-memory=256M")
    run, job = start_run(cluster)
    end = time.monotonic() + 0.02
    run.send_signal(signal.SIGINT)
    while time.monotonic() < end:
        run.send_signal(echo)
    assert b"was cancelled" in run.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert cluster.status(job)["state"] == "cancelled"
