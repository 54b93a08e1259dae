"""Programs whose thunks are copied, set aside, merged and repaired give what `eval` gives.

Whether a job meets the case that its test names depends on timing, so each runs a few. The simulator's
idioms (tests/simulation/idioms) meet them by seed.
"""

from pathlib import Path

import pytest

from harness import wait_for

PROGRAMS = Path(__file__).parent / "programs"


def command(name, *arguments):
    return [PROGRAMS / f"{name}.hs", "--", *arguments]


@pytest.mark.parametrize("nodes, jobs, words", [
    pytest.param(2, 4, command("SharedClosures", 2000), id="SharedClosures"),
    pytest.param(3, 4, command("OverrunClosures", 3000), id="OverrunClosures"),
    pytest.param(3, 4, command("TrieOfClosures", 100, 80), id="TrieOfClosures"),
    pytest.param(3, 2, command("UnneededDiagnoses", 60000, 4000000), id="UnneededDiagnoses"),
    pytest.param(3, 2, command("ForwardingChains", 30000, 40, 1000000), id="ForwardingChains"),
    pytest.param(3, 1, command("CopiedLookup", 3000, 40), id="CopiedLookup"),
    pytest.param(3, 1, command("SearchOverChains", 60000, 40, 1000000, 1), id="SearchOverChains"),
    pytest.param(3, 2, command("BranchesOfInput", 30), id="BranchesOfInput"),
])
def test_the_answer_is_that_of_eval(lazuli, make_cluster, nodes, jobs, words):
    expected = lazuli.ok("eval", "--memory", "1G", *words)
    cluster = make_cluster(nodes, "--threads", 1, "--node-memory", "1G")
    for _ in range(jobs):
        assert cluster.ok("run", "--time-limit", 150, *words) == expected
    assert all(member["pid"] for member in cluster.members().values())


def test_an_error_with_a_slow_message_is_no_loop(make_cluster):
    cluster = make_cluster(4, "--threads", 1, "--node-memory", "1G")
    for entry in range(7000, 19000, 2000):
        words = command("NeededDiagnosis", 20000, entry, 20000000)
        assert f"entry {entry} has no solution" in cluster.fails(1, "run", "--time-limit", 150, *words)


def test_a_repair_finds_the_variables_of_a_closure(lazuli, make_cluster):
    words = command("ReturnedClosures", 24, 400000000)
    expected = lazuli.ok("eval", "--memory", "1G", *words)
    cluster = make_cluster(4, "--threads", 1, "--node-memory", "1G")
    job = cluster.submit("--time-limit", 150, *words)
    wait_for(lambda: "compiled" in cluster.ok("log", job), "the sparks to end")
    cluster.kill(min(set(cluster.node_names()) - {cluster.status(job).get("root")}))
    assert cluster.ok("result", "--wait", job) == expected


@pytest.mark.parametrize("table", ["array", "map", "trie"])
def test_entries_that_point_to_shared_data_get_no_copies_of_it(lazuli, make_cluster, table):
    words = command("ChosenPlans", table, 12000)
    cluster = make_cluster(3, "--threads", 1, "--node-memory", "40M")
    job = cluster.submit("--time-limit", 150, *words)
    assert cluster.ok("result", "--wait", job) == lazuli.ok("eval", "--memory", "16M", *words)
    # A copy of a plan for each entry would be over 50 MB.
    assert cluster.status(job)["stats"]["graph_bytes_sent"] < 25_000_000
