"""A job that loses by spreading is finished by its copy on one node, and still looks like one run."""

from pathlib import Path

LOSING = Path(__file__).parents[1] / "simulation/Losing.hs"


def test_the_copy_gives_the_output_and_the_log_once(make_cluster, lazuli):
    # The spread run never stops lending, so only the copy can end the job in time.
    cluster = make_cluster(4, "--link-round-trip=20", LAZULI_SWITCHES="+race,-retreat,-prices")
    words = [LOSING, "--", "input", "3000"]
    job = cluster.submit(*words, input=b"x" * 1000)
    assert cluster.ok("result", "--wait", job) == lazuli.ok("eval", *words, input=b"x" * 1000)
    stats = cluster.status(job)["stats"]
    assert (stats["races_lost"], stats["repairs"], stats["later_runs"]) == (1, 0, 0)
    assert cluster.ok("log", job).splitlines() == [f"round {n}" for n in range(50, 3001, 50)]
