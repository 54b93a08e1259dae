"""Mutable state, through the death of a root and on a full node."""

from pathlib import Path

import pytest
from harness import wait_for

PROGRAMS = Path(__file__).parent / "programs"


def wait_for_snapshot(cluster, job):
    """Returns the job's status. It may also have ended first."""
    def ready():
        status = cluster.status(job)
        return (status["state"] == "saved" or status["stats"].get("snapshots", 0) >= 2) and status
    return wait_for(ready, "a snapshot", seconds=150)


def are_alive(cluster, *but):
    return all(member["pid"] for name, member in cluster.members().items() if name not in but)


# A key of the first run must name the same counter in the second, which gives out keys of its own.
@pytest.mark.parametrize("counters", [10_000, 100_000])
def test_references_that_sparks_gave_back_outlive_the_root(make_cluster, counters):
    cluster = make_cluster(3, "--threads=1", "--node-memory=1G", LAZULI_SNAPSHOT_MILLISECONDS=250)
    command = [PROGRAMS / "Counters.hs", "--", counters, 600, 1_000_000]
    expected = cluster.ok("eval", *command)

    def goes_back_after_a_kill():
        """The job may end before the kill, which shows nothing."""
        cluster.up()
        job = cluster.submit("--time-limit=150", *command)
        victims = [status["root"] for status in [wait_for_snapshot(cluster, job)] if status["state"] == "running"]
        cluster.kill(*victims)
        wait_for(lambda: cluster.status(job)["state"] in ("saved", "failed") or not are_alive(cluster, *victims),
                 "the job to end", seconds=150)
        assert are_alive(cluster, *victims)
        assert cluster.ok("result", job) == expected
        return cluster.status(job)["stats"]["rollbacks"] > 0

    wait_for(goes_back_after_a_kill, "a run that goes back to a snapshot", seconds=150)


@pytest.mark.parametrize("cells", ["first", "all"])
def test_a_full_node_keeps_its_mutable_arrays(make_cluster, cells):
    cluster = make_cluster(4, "--threads=1", "--node-memory=64M")
    command = [PROGRAMS / "Rows.hs", "--", cells, 780, 10_000]
    assert cluster.ok("run", "--time-limit=150", *command) == cluster.ok("eval", *command)
    assert are_alive(cluster)
