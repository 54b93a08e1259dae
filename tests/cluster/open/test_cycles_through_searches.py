"""A search that needs its own answer is a loop, on however many nodes."""

from known_bugs import known_bug
from stage import PROGRAMS, final_status, setting_up


@known_bug("core-3", "a cycle of waits through an attempt is seen only on one node", sometimes=True)
def test_core_3_a_cycle_through_minimise_and_another_node_is_a_loop(make_cluster):
    def error_of(mode, seconds):
        with setting_up():
            job = cluster.submit(f"--time-limit={seconds}", PROGRAMS / "SearchAcrossNodes.hs", "--", mode, 30_000_000)
            return final_status(cluster, job)["error"] or ""
    cluster = make_cluster(2, "--threads=1", "--node-memory=200M")
    with setting_up():
        assert "<<loop>>" in error_of("find", seconds=20)
    assert "<<loop>>" in error_of("minimise", seconds=5)
