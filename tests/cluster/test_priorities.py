"""`--priority`, `hold`, `release` and `user set`."""

import json

from harness import ENDLESS, Lazuli, wait_for, workers_of

STEPS = """import Data.List (foldl')
import System.Environment
main = getArgs >>= \\[n] -> print (foldl' (\\a i -> (a * 31 + i) `rem` 1000003) 0 [1 .. read n :: Int])
"""


def cpu_of(cluster, job):
    return cluster.status(job)["stats"]["cpu_seconds"]


def cpu_while(cluster, leader, seconds, other):
    """What the other job uses while the leader uses that much."""
    wait_for(lambda: cpu_of(cluster, leader) > 1, "its credit to be spent")
    before = cpu_of(cluster, leader), cpu_of(cluster, other)
    wait_for(lambda: cpu_of(cluster, leader) > before[0] + seconds, "the job to run")
    return cpu_of(cluster, other) - before[1]


def test_a_higher_priority_takes_the_cores_of_its_users_other_jobs(make_cluster):
    cluster = make_cluster(1)
    usual = cluster.submit("--time-limit=120", *ENDLESS)
    cluster.wait_until_running(usual)
    urgent = cluster.submit("--priority=3", "--time-limit=120", *ENDLESS)
    assert cluster.status(urgent)["priority"] == 3
    assert cpu_while(cluster, urgent, 2, usual) < 0.4
    cluster.ok("cancel", urgent)
    assert cpu_while(cluster, usual, 2, cluster.submit("--priority", "-1", "--time-limit=120", *ENDLESS)) < 0.4


def test_a_weight_gives_a_user_more_of_a_node(make_cluster, tmp_path):
    cluster = make_cluster(1)
    cluster.ok("user", "add", "ada", "--output", tmp_path / "ada.toml")
    jobs = [cluster.submit(f"--user={user}", "--time-limit=120", *ENDLESS) for user in ("ada", "bob")]
    cluster.ok("user", "set", "ada", "--weight=5", "--for=2")
    assert 0.2 < cpu_while(cluster, jobs[0], 3, jobs[1]) < 1.3
    [ada] = json.loads(cluster.ok("user", "list", "--json"))
    assert ada["weight"] == 5 and "5 until" in cluster.ok("user", "list")
    assert "cluster key" in Lazuli(LAZULI_CLUSTER=tmp_path / "ada.toml").fails(69, "user", "set", "ada", "--weight=9")
    for wrong in ([], ["--weight=0"], ["--for=1"], ["--quota=1G", "--no-quota"]):
        cluster.fails(2, "user", "set", "ada", *wrong)


def test_a_quota_fails_a_large_result_and_refuses_more(cluster, program, tmp_path):
    cluster.ok("user", "add", "frugal", "--output", tmp_path / "frugal.toml")
    user = Lazuli(LAZULI_CLUSTER=tmp_path / "frugal.toml")
    cluster.ok("user", "set", "frugal", "--quota=1M")
    source = program("main = mapM_ (print . (`mod` 1000000007) . (^ 3)) [100000 .. 700000 :: Int]\n")
    job = user.submit(source)
    assert "quota of 1024 KiB" in user.fails(1, "result", "--wait", job)
    assert user.status(job)["failure_kind"] == "quota"
    assert "quota" in user.fails(69, "submit", source)
    cluster.ok("user", "set", "frugal", "--no-quota")
    assert len(user.ok("run", source)) > 5_000_000


def test_a_quota_counts_lists_of_files(cluster, program, tmp_path):
    cluster.ok("user", "add", "lister", "--output", tmp_path / "lister.toml")
    user = Lazuli(LAZULI_CLUSTER=tmp_path / "lister.toml")
    source = program('main = mapM_ (\\n -> writeFile (replicate 200 \'x\' ++ show n) "") [1 .. 5000]')
    slow = 'main = print (sum [n `mod` 7 | n <- [1 .. 10 ^ 9 :: Int]]) >> writeFile "x" ""'
    held = user.submit(program(slow, "Slow.hs"))
    user.ok("hold", held)
    user.ok("result", "--wait", user.submit(source))
    cluster.ok("user", "set", "lister", "--quota=100K")
    user.ok("release", held)
    assert "quota" in user.fails(1, "result", "--wait", held)
    user.ok("prune", "--older-than=0")
    cluster.ok("user", "set", "lister", "--quota=0.5M")
    assert "has a quota of 512 KiB" in user.fails(1, "run", source)


def test_numbers_are_decimal_and_sizes_may_have_fractions(cluster, program):
    source = program("main = pure ()\n")
    for text, priority in (("010", 10), ("-08", -8), ("00", 0)):
        assert cluster.status(cluster.submit(f"--priority={text}", source))["priority"] == priority
    for text, size in (("1.5G", 3 << 29), ("010k", 10240), ("2 MiB", 2 << 20), ("18446744073709551615", 2 ** 64 - 1)):
        cluster.ok("user", "set", "sized", f"--quota={text}")
        users = {user["name"]: user for user in json.loads(cluster.ok("user", "list", "--json"))}
        assert users["sized"]["quota_bytes"] == size
    for text in ("", "G", "-1", "1.5.5G", "1 2", "1X", "nan", "inf", "16E"):
        assert "--quota" in cluster.fails(2, "user", "set", "sized", f"--quota={text}")


def test_a_held_job_has_no_worker_and_keeps_its_progress(make_cluster, program):
    cluster = make_cluster(1)
    words = [program(STEPS), "--", 1_500_000_000]
    with cluster.start("eval", *words) as alone:
        job = cluster.submit("--time-limit=120", *words)
        wait_for(lambda: cpu_of(cluster, job) > 2, "some progress")
        cluster.ok("hold", job)
        wait_for(lambda: not workers_of(cluster.members()["node0"]["pid"]), "its worker to end")
        cluster.down()
        cluster.up()
        assert cluster.ok("jobs", "--ids", "--state=held") == f"{job}\n"
        assert "is held" in cluster.fails(1, "result", job)
        cluster.ok("release", job)
        assert cluster.ok("result", "--wait", job) == alone.stdout.read().decode()
    stats = cluster.status(job)["stats"]
    assert (stats["restarts"], stats["rollbacks"]) == (0, 1)
    assert "because it had been held" in cluster.ok("log", job)
