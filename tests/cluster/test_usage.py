"""What jobs have used: `profile`, `top`, `usage`, and processor time over all runs."""

import json

from harness import ENDLESS, wait_for

LOPSIDED = """import Control.Parallel.Strategies
import Data.List
{-# NOINLINE cheap #-}
{-# NOINLINE dear #-}
cheap, dear :: Int -> Int
cheap n = foldl' (\\a i -> (a * 31 + i) `rem` 1000003) n [1 .. 2000000]
dear n = foldl' (\\a i -> (a * 37 + i) `rem` 1000033) n [1 .. 18000000]
main = print (sum (parMap rseq (\\n -> cheap n + dear n) [1 .. 40]))
"""


def test_the_dearest_function_comes_first(cluster, program):
    job = cluster.submit(program(LOPSIDED))
    cluster.ok("result", "--wait", job)
    parts = json.loads(cluster.ok("profile", "--json", job))
    seconds = {part["function"]: part["seconds"] for part in parts}
    assert seconds["Main.dear"] > 2 * seconds["Main.cheap"] > 0
    assert abs(sum(part["share"] for part in parts) - 1) < 1e-6
    assert cluster.ok("profile", job).splitlines()[1].endswith("Main.dear")


def test_a_running_job_has_a_profile_and_keeps_its_time_when_its_root_dies(make_cluster):
    cluster = make_cluster(2)
    job = cluster.submit("--time-limit=120", *ENDLESS)
    wait_for(lambda: cluster.status(job)["stats"]["cpu_seconds"] > 4, "four seconds of evaluation")
    assert "Main." in cluster.ok("profile", job)
    root = cluster.status(job)["root"]
    cluster.kill(root)
    wait_for(lambda: "earlier_cpu_seconds" in cluster.status(job)["stats"], "the next run's report")
    stats = cluster.status(job)["stats"]
    assert stats["cpu_seconds"] >= stats["earlier_cpu_seconds"] > 4


def test_a_user_sees_what_all_have_used_but_not_what_others_run(make_cluster, program, tmp_path):
    cluster = make_cluster(2)
    ada, bob = ([f"--cluster={tmp_path}/{name}.toml"] for name in ("ada", "bob"))
    for name in ("ada", "bob"):
        cluster.ok("user", "add", name, "--output", tmp_path / f"{name}.toml")
    done = cluster.submit(*ada, program(LOPSIDED))
    cluster.ok("result", "--wait", done)
    used = [{"user": "ada", "jobs": 1, "cpu_seconds": cluster.status(done)["stats"]["cpu_seconds"]}]
    assert json.loads(cluster.ok("usage", "--json", *bob)) == used
    cluster.ok("delete", done)
    assert json.loads(cluster.ok("usage", "--json", *bob)) == used

    job = cluster.submit(*ada, "--time-limit=120", "--label=secret", *ENDLESS)
    wait_for(lambda: job[:16] in cluster.ok("top", "--once", *ada), "the job to be shown")
    users, jobs, nodes = ([line.split() for line in table.splitlines()[1:]]
                          for table in cluster.ok("top", "--once", *bob).strip().split("\n\n"))
    assert [row[:3] for row in users] == [["ada", "1", "0"]]
    assert [(row[0], row[1], row[-1]) for row in jobs] == [("-", "ada", "-")]
    assert [row[0] for row in nodes] == ["node0", "node1"]
    assert len(json.loads(cluster.ok("cluster", "nodes", "--json", *bob))) == 2
