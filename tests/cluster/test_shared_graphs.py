"""A cyclic graph that every spark walks."""

from pathlib import Path

from known_bugs import TRIES

WALKS = Path(__file__).parent.parent / "simulation/CyclicGraph.hs"


def test_a_graph_that_packets_cut_is_not_sealed_again_at_each_cut(make_cluster):
    cluster = make_cluster(4, "--threads=2", "--node-memory=256M")
    # In some runs packets send the graph many times: see docs/known-issues.md.
    for _ in TRIES:
        job = cluster.submit("--time-limit=15", WALKS)
        cluster.call("result", "--wait", job)
        status = cluster.status(job)
        # About 30 are needed, and one for each cut would be thousands.
        assert status["stats"]["regions"] < 500
        if "out of time" not in (status["error"] or ""):
            break
    assert cluster.ok("result", job) == cluster.ok("eval", WALKS)
