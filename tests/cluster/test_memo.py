"""Memo tables on real nodes, with and without faults."""

import json

import pytest
from harness import REPOSITORY, wait_for

BENCH = REPOSITORY / "bench/memo"
SIZES = {entry["name"]: entry["sizes"]["medium"] for entry in json.loads((BENCH / "manifest.json").read_text())}
MEETINGS = REPOSITORY / "tests/simulation/memos/Main.hs"


def submit(cluster, name, *options):
    return cluster.submit(BENCH / name / "Main.hs", *options, "--", *SIZES[name]["args"])


def test_nodes_read_each_others_entries(cluster):
    job = submit(cluster, "kalah")
    assert cluster.ok("result", "--wait", job) == SIZES["kalah"]["expected"]
    assert cluster.status(job)["stats"]["memo_entries_read"] > 0


def test_a_table_that_does_not_fit_drops_entries(cluster):
    job = submit(cluster, "kalah", "--memory", "32M")
    assert cluster.ok("result", "--wait", job) == SIZES["kalah"]["expected"]
    assert cluster.status(job)["stats"]["memo_entries_dropped"] > 0


@pytest.mark.parametrize("name", ["loop", "sparked-loop"])
def test_an_entry_that_needs_itself_is_a_loop(cluster, name):
    assert "<<loop>>" in cluster.fails(1, "run", MEETINGS, "--", name, "200")


def test_a_death_costs_no_answer(make_cluster):
    cluster = make_cluster(3, "--threads=1")
    job = submit(cluster, "ones")
    wait_for(lambda: cluster.status(job)["stats"].get("memo_entries_read", 0) > 0, "shared entries")
    root = cluster.status(job).get("root")
    cluster.kill(next(name for name in cluster.node_names() if name != root))
    assert cluster.ok("result", "--wait", job) == SIZES["ones"]["expected"]
