"""Jobs that go on from snapshots, on real processes."""

import os
import re
import shutil
import signal
from pathlib import Path

import pytest
from harness import ENDLESS, Lazuli, family_of, is_running, wait_for

PROGRAMS = Path(__file__).parent / "programs"
WORKLOADS = Path(__file__).parents[2] / "bench/workloads"

# It holds SIZE numbers and prints LINES lines. Each takes about 10 ms, and says when it is computed.
COUNTING = """
import Control.Parallel
import Debug.Trace
import System.Environment
churn :: Int -> Int -> Int
churn 0 x = x
churn n x = churn (n - 1) $! (x * 48271 + 1) `rem` 2147483647
main = do
  [size, lines] <- map read <$> getArgs
  seed <- length <$> getContents
  let held = map (churn 3) [1 .. size]
      results = [trace ("line " ++ show n) (churn 3000000 (n + seed)) | n <- [1 .. lines]]
  print (sum held)
  sequence_ [b `par` print a | (a, b) <- zip results (drop 1 results ++ [0])]
  print (maximum held)
"""

# Each of SPARKS holds MIB for ever.
HOLDING = """
import Control.Parallel.Strategies
import Data.Array.Unboxed
import System.Environment
main = do
  [sparks, mib] <- map read <$> getArgs
  let size = mib * 131072
      work first = let table = listArray (0, size - 1) [first ..] :: UArray Int Int
                   in until (< 0) (\\x -> (x * 48271 + table ! (x `rem` size)) `rem` 2147483647) 1
  print (parMap rseq work [1 .. sparks])
"""

# It makes 400 MB of noise, and keeps that for ever.
SPILLING = """
import Data.Array.Unboxed
import Debug.Trace
main = do
  let rows = [listArray (0, 9999) (iterate (* 6364136223846793005) (2 * r + 1)) :: UArray Int Int | r <- [1 .. 5000]]
  print (sum (map (! 0) rows))
  print (trace "made" (until (< 0) (\\x -> x * 48271 `rem` 2147483647) (48271 :: Int)))
  print (sum (map (! 9999) rows))
"""


def await_snapshot(cluster, job, least_bytes=0, count=1):
    """Returns the job's status once its present root has one, or it has ended."""
    def ready():
        status = cluster.status(job)
        stats = status["stats"]
        has_one = stats.get("snapshots", 0) >= count and stats["snapshot_bytes"] >= least_bytes
        return (has_one or status["state"] in ("saved", "failed")) and status
    return wait_for(ready, "a snapshot", seconds=150)


def replace_nodes(cluster, number, *names, count=None):
    """Their successors have empty disks."""
    pids = [cluster.members()[name]["pid"] for name in names]
    cluster.signal(number, *names)
    wait_for(lambda: not any(map(is_running, pids)), "the nodes to end")
    for name in names:
        shutil.rmtree(cluster.folder / "data" / name)
    cluster.up(*(["--nodes", count, "--threads=1"] if count else []))


def files(folder):
    return [path for path in folder.rglob("*") if path.is_file()]


@pytest.mark.parametrize("what", ["constant", "state", "stack", "integers", "stream"])
def test_what_was_under_way_goes_on_in_other_processes(make_cluster, what):
    cluster = make_cluster(3, "--threads=2", "--node-memory=1G")
    command = [PROGRAMS / "Midway.hs", "--", what]
    numbers = "".join(f"{n * n}\n" for n in range(400_000)).encode()
    job = cluster.submit("--time-limit=150", *command, input=numbers)
    deaths = 0
    while deaths < 3 and (status := await_snapshot(cluster, job))["state"] == "running":
        if status["stats"]["rollbacks"] == deaths:
            replace_nodes(cluster, signal.SIGKILL, status["root"])
            deaths += 1
    assert cluster.ok("result", "--wait", job) == cluster.ok("eval", *command, input=numbers)
    stats = cluster.status(job)["stats"]
    assert stats["rollbacks"] > 0
    assert stats["restarts"] == 0


def test_a_node_that_has_run_other_programs_restores_a_part(make_cluster, program):
    cluster = make_cluster(2, "--threads=1", "--node-memory=1G")
    command = [program(COUNTING), "--", 10, 400]
    job = cluster.submit("--time-limit=150", *command)
    await_snapshot(cluster, job)
    cluster.ok("cancel", job)
    replace_nodes(cluster, signal.SIGKILL, "node0", "node1")
    cluster.ok("run", WORKLOADS / "queens/Main.hs", "--", 11, 3)
    heir = cluster.ok("resume", job, "--time-limit=150").strip()
    assert cluster.ok("result", "--wait", heir) == cluster.ok("eval", *command)
    assert cluster.status(heir)["stats"]["restarts"] == 0


@pytest.mark.parametrize("number, nodes", [(signal.SIGKILL, 1), (signal.SIGTERM, 4)])
def test_a_large_job_outlives_all_of_its_nodes(make_cluster, program, tmp_path, number, nodes):
    cluster = make_cluster(2, "--threads=1", "--node-memory=1G", "--snapshots", tmp_path / "shared")
    command = [program(COUNTING), "--", 2_000_000, 600]
    job = cluster.submit("--time-limit=150", *command)
    status = await_snapshot(cluster, job, least_bytes=40_000_000)
    assert status["progress"]["snapshot_age_seconds"] > 0
    assert files(tmp_path / "shared")
    replace_nodes(cluster, number, "node0", "node1", count=nodes)
    assert cluster.ok("result", "--wait", job) == cluster.ok("eval", *command)
    stats = cluster.status(job)["stats"]
    assert (stats["rollbacks"], stats["restarts"]) == (1, 0)
    wait_for(lambda: not files(tmp_path / "shared"), "the files to go", seconds=120)


def test_a_large_job_outlives_its_root_and_that_ones_disk_with_no_shared_folder(make_cluster, program):
    cluster = make_cluster(3, "--threads=1", "--node-memory=1G", "--snapshots=", LAZULI_SMALL_PART_BYTES=1000)
    command = [program(COUNTING), "--", 500_000, 600]
    job = cluster.submit("--time-limit=150", *command)
    status = await_snapshot(cluster, job, least_bytes=10_000_000)
    replace_nodes(cluster, signal.SIGKILL, status["root"])
    assert cluster.ok("result", "--wait", job) == cluster.ok("eval", *command)
    stats = cluster.status(job)["stats"]
    assert (stats["rollbacks"], stats["restarts"]) == (1, 0)


def test_a_stopped_job_outlives_every_disk_if_the_nodes_leave_in_turn(make_cluster, program):
    cluster = make_cluster(4, "--threads=1", "--node-memory=1G", "--snapshots=", LAZULI_SMALL_PART_BYTES=1000)
    command = [program(COUNTING), "--", 500_000, 600]
    job = cluster.submit("--time-limit=150", *command)
    await_snapshot(cluster, job, least_bytes=10_000_000)
    cluster.ok("cancel", job)
    for name in cluster.node_names():
        replace_nodes(cluster, signal.SIGTERM, name)
    heir = cluster.ok("resume", job, "--time-limit=150").strip()
    assert cluster.ok("result", "--wait", heir) == cluster.ok("eval", *command)
    assert "starts from main" not in cluster.ok("log", heir)
    assert cluster.status(heir)["stats"]["restarts"] == 0


def test_status_says_when_progress_would_not_outlive_the_nodes(make_cluster, program):
    cluster = make_cluster(1, "--threads=1", "--node-memory=1G", "--snapshots=")
    job = cluster.submit("--time-limit=150", program(COUNTING), "--", 3_000_000, 100_000)
    wait_for(lambda: "no --snapshots folder" in "".join(cluster.status(job)["notes"]), "a note", seconds=150)


def test_a_job_is_resumed_past_its_limit_and_outlives_the_first(make_cluster, program):
    cluster = make_cluster(2, "--threads=1", "--node-memory=1G", LAZULI_SMALL_PART_BYTES=1)
    command = [program(COUNTING), "--", 1000, 800]
    data = b"input\n" * 500_000
    job = cluster.submit("--cpu-limit=3", *command, input=data)
    assert "limit" in cluster.fails(1, "result", "--wait", job)
    replace_nodes(cluster, signal.SIGKILL, "node0", "node1", count=1)
    cluster.pause("node0")
    heir = cluster.ok("resume", job, "--time-limit=150").strip()
    assert cluster.status(job)["state"] == "failed"
    cluster.ok("delete", job)
    cluster.resume("node0")
    assert cluster.ok("result", "--wait", heir) == cluster.ok("eval", *command, input=data)
    stats = cluster.status(heir)["stats"]
    assert (stats["rollbacks"], stats["restarts"]) == (0, 0)
    assert "goes back to a snapshot" in cluster.log("node0")
    assert "line 1\n" in cluster.ok("log", heir)


def test_only_the_owner_resumes_and_only_a_job_that_stopped_with_a_snapshot(make_cluster, program, tmp_path):
    cluster = make_cluster(1, "--threads=1", "--node-memory=1G")
    users = {}
    for name in ("ada", "bob"):
        cluster.ok("user", "add", name, "--output", tmp_path / name)
        users[name] = Lazuli(LAZULI_CLUSTER=tmp_path / name)
    job = users["ada"].submit("--time-limit=150", "--id=first", program(COUNTING), "--", 10, 100_000)
    await_snapshot(cluster, job)
    assert "cancel it first" in users["ada"].fails(1, "resume", job)
    users["ada"].ok("cancel", job)
    assert "no job" in users["bob"].fails(1, "resume", job)
    heir = users["ada"].ok("resume", job, "--time-limit=150", "--id=again").strip()
    assert users["ada"].ok("resume", job, "--time-limit=150", "--id=again").strip() == heir
    users["ada"].ok("cancel", heir)
    users["ada"].ok("delete", job)
    for name in (job, job[:8], "first"):
        assert users["ada"].ok("resume", name, "--time-limit=150", "--id=again").strip() == heir
    assert "no job" in users["ada"].fails(1, "resume", "other", "--id=again")

    saved = cluster.submit(program("main = print 1", "One.hs"))
    cluster.ok("result", "--wait", saved)
    assert "no snapshot" in cluster.fails(1, "resume", saved)


def test_a_revocation_takes_a_last_snapshot(make_cluster, program, tmp_path):
    cluster = make_cluster(1, "--threads=1", "--node-memory=1G", LAZULI_SNAPSHOT_MILLISECONDS=3_600_000)
    cluster.ok("user", "add", "ada", "--output", tmp_path / "old")
    job = Lazuli(LAZULI_CLUSTER=tmp_path / "old").submit("--time-limit=150", program(COUNTING), "--", 10, 100_000)
    wait_for(lambda: (cluster.status(job)["progress"]["snapshot_age_seconds"] or 0) > 3, "work that is worth keeping")
    cluster.ok("user", "revoke", "ada")
    assert cluster.status(job)["state"] == "cancelled"
    cluster.ok("user", "add", "ada", "--output", tmp_path / "new")
    heir = Lazuli(LAZULI_CLUSTER=tmp_path / "new").ok("resume", job, "--time-limit=150").strip()
    wait_for(lambda: f"job {heir} goes back to a snapshot" in cluster.log("node0"), "the heir")


def test_the_best_so_far_outlives_a_cancellation_and_is_resumed(make_cluster):
    cluster = make_cluster(2, "--threads=1")

    def shown(job):
        progress = cluster.status(job)["progress"]
        if progress["best"] is None or progress["lower_bound"] is None:
            return None
        assert progress["best"].startswith("\u2264 [0,") and progress["best"].endswith(f",{progress['best_cost']}]")
        assert progress["lower_bound"] <= 177 <= progress["best_cost"]
        return progress

    job = cluster.submit("--time-limit=150", PROGRAMS / "Ruler.hs", "--", 16, "marks")
    first = wait_for(lambda: shown(job), "a solution and a bound", seconds=100)
    taken = cluster.status(job)["stats"]["snapshots"]
    wait_for(lambda: cluster.status(job)["stats"]["snapshots"] > taken + 1, "a later snapshot", seconds=100)
    assert "best cost" in cluster.ok("status", job) and "sparks done" not in cluster.ok("status", job)
    cluster.ok("cancel", job)
    assert cluster.status(job)["progress"]["best_cost"] <= first["best_cost"]
    heir = cluster.ok("resume", job, "--time-limit=150").strip()
    later = wait_for(lambda: shown(heir), "the resumed search", seconds=100)
    assert later["best_cost"] <= first["best_cost"] and later["lower_bound"] >= first["lower_bound"]
    cluster.ok("cancel", heir)


def test_showing_a_solution_has_no_effect_on_the_job(make_cluster):
    cluster = make_cluster(2, "--threads=1")
    for display in ("marks", "fails", "endless", "spins"):
        job = cluster.submit("--time-limit=150", PROGRAMS / "Ruler.hs", "--", 8, display)
        assert cluster.ok("result", "--wait", job) == "Just [0,1,4,9,15,22,32,34]\n"
        assert cluster.status(job)["progress"]["best_cost"] is None


def test_roots_prefer_nodes_that_are_not_preemptible(make_cluster, program, tmp_path):
    cluster = make_cluster(1, "--threads=1", "--node-memory=200M")
    spot = cluster.start("node", "--preemptible", "--nodes=3", "--name=spot", "--listen=127.0.0.1:0",
                         "--node-memory=200M", "--data", tmp_path / "spot")
    try:
        wait_for(lambda: len(cluster.node_names()) == 4, "the nodes to join")

        def root_of(number):
            job = cluster.submit("--time-limit=150", program(COUNTING + f"unused = {number}"), "--", 10, 100_000)
            root = wait_for(lambda: cluster.status(job)["root"], "a root")
            cluster.ok("cancel", job)
            return root

        assert {root_of(number) for number in range(4)} == {"node0"}
        cluster.kill("node0")
        assert root_of(0).startswith("spot")
    finally:
        spot.terminate()
        spot.wait()


def await_note(cluster, job, text):
    wait_for(lambda: any(text in note for note in cluster.status(job)["notes"]), f"a note that says: {text}")


def check_that_it_goes_back(cluster, job):
    wait_for(lambda: not cluster.status(job)["notes"] and cluster.status(job)["stats"].get("snapshots"), "a later run")
    assert cluster.status(job)["stats"]["restarts"] == 0
    assert "has gone back to a snapshot" in cluster.ok("log", job)
    cluster.ok("cancel", job)


def test_parts_that_do_not_fit_wait_for_their_nodes(make_cluster, program):
    cluster = make_cluster(3, "--threads=1", "--node-memory=1G")

    def start_with_a_spark_on_each_node():
        """A node that has stolen two evicts one, and nothing ever demands it."""
        job = cluster.submit("--time-limit=150", "--memory=60M", program(HOLDING), "--", 3, 32)

        def is_settled():
            stats = cluster.status(job)["stats"]
            return (stats.get("tasks_evicted") or stats.get("snapshot_bytes", 0) >= 96 << 20) and stats

        if not wait_for(is_settled, "a snapshot", seconds=150).get("tasks_evicted"):
            return job
        cluster.ok("cancel", job)
        return None

    job = wait_for(start_with_a_spark_on_each_node, "three parts", seconds=150)
    cluster.kill("node0", "node1", "node2")
    cluster.restart("node0")
    await_note(cluster, job, "too little memory for its parts")
    wait_for(lambda: cluster.status(job)["stats"].get("rollbacks", 0) > 4, "several tries")
    cluster.up()
    check_that_it_goes_back(cluster, job)


def test_a_folder_that_is_away_for_a_while_costs_no_snapshot(make_cluster, program):
    cluster = make_cluster(1, "--threads=1", "--node-memory=1G", LAZULI_SMALL_PART_BYTES=1)
    job = cluster.submit("--time-limit=150", program(HOLDING), "--", 1, 1)
    await_snapshot(cluster, job)
    cluster.kill("node0")
    (cluster.folder / "snapshots").rename(cluster.folder / "away")
    cluster.restart("node0")
    await_note(cluster, job, "No such file")
    wait_for(lambda: cluster.status(job)["stats"].get("rollbacks", 0) > 4, "several tries")
    (cluster.folder / "away").replace(cluster.folder / "snapshots")
    check_that_it_goes_back(cluster, job)


def test_a_child_writes_a_part_for_which_there_is_no_room(make_cluster, program):
    cluster = make_cluster(1, "--threads=3", "--node-memory=128M", LAZULI_LOG="debug", LAZULI_SNAPSHOT_MILLISECONDS=500)
    noise = HOLDING.replace("[first ..]", "(map (`div` 2) (filter (> 0) (iterate (* 6364136223846793005) first)))")
    job = cluster.submit("--time-limit=150", program(noise), "--", 1, 90)
    await_snapshot(cluster, job, 90 << 20)
    assert any(map(float, re.findall(r"aside_s=([\d.]+)", cluster.log("node0"))))
    cluster.kill("node0")
    cluster.restart("node0")
    wait_for(lambda: cluster.status(job)["stats"].get("rollbacks"), "a rollback")
    check_that_it_goes_back(cluster, job)


def test_a_part_that_is_larger_than_its_node_is_restored(make_cluster, program):
    cluster = make_cluster(1, "--threads=2", "--node-memory=96M", "--node-disk=1G", LAZULI_LOG="debug",
                           LAZULI_SNAPSHOT_MILLISECONDS=300)
    job = cluster.submit("--time-limit=150", program(SPILLING))
    wait_for(lambda: "made" in cluster.ok("log", job), "the rows", seconds=150)
    await_snapshot(cluster, job, count=cluster.status(job)["stats"]["snapshots"] + 2)
    cluster.kill("node0")
    cluster.restart("node0")
    wait_for(lambda: cluster.status(job)["stats"].get("rollbacks"), "a rollback")
    check_that_it_goes_back(cluster, job)
    peaks = wait_for(lambda: re.findall(r"has held (\d+) kB", cluster.log("node0")), "the worker to end")
    assert max(map(int, peaks)) < 300_000


def test_a_part_that_fits_no_node_with_its_disk_is_split_among_several(make_cluster, program, tmp_path):
    cluster = make_cluster(1, "--threads=1", "--node-memory=280M", LAZULI_SNAPSHOT_MILLISECONDS=200)
    command = [program(SPILLING.replace("5000", "2500").replace("< 0", "== 1"))]
    job = cluster.submit("--time-limit=150", *command)
    await_snapshot(cluster, job, least_bytes=200_000_000)
    cluster.kill("node0")
    small = cluster.start("node", "--nodes=6", "--threads=1", "--name=small", "--listen=127.0.0.1:0",
                          "--node-memory=48M", "--node-disk=48M", "--data", tmp_path / "small",
                          "--snapshots", cluster.folder / "snapshots")
    try:
        assert cluster.ok("result", "--wait", job) == cluster.ok("eval", *command)
        stats = cluster.status(job)["stats"]
        assert stats["rollbacks"] > 0 and stats["restarts"] == 0
    finally:
        small.terminate()
        small.wait()


def test_sigterm_to_a_nodes_whole_family_leaves_a_last_snapshot(make_cluster, program):
    cluster = make_cluster(1, "--threads=1", "--node-memory=1G", LAZULI_SMALL_PART_BYTES=1)
    job = cluster.submit("--time-limit=150", program(HOLDING), "--", 1, 100)
    await_snapshot(cluster, job, 100 << 20)
    node = cluster.members()["node0"]["pid"]
    before = set((cluster.folder / "snapshots").glob("*/*/*"))
    for pid in family_of(node):
        os.kill(pid, signal.SIGTERM)
    wait_for(lambda: not is_running(node), "the node to end")
    assert set((cluster.folder / "snapshots").glob("*/*/*")) - before


def test_the_files_of_snapshots_that_fail_do_not_pile_up(make_cluster, program):
    cluster = make_cluster(1, "--threads=1", "--node-memory=1G", LAZULI_SMALL_PART_BYTES=1)
    await_snapshot(cluster, cluster.submit("--time-limit=150", program(HOLDING), "--", 1, 1), count=2)
    cluster.kill("replica0", "replica1")
    seen = set()

    def count_written():
        present = {path.name for path in (cluster.folder / "snapshots").glob("*/*/*")}
        assert len(present) <= 5
        seen.update(present)
        return len(seen)

    wait_for(lambda: count_written() > 7, "further tries", seconds=150)


@pytest.mark.parametrize("disk", ["0", "4M"])
def test_a_job_that_went_without_its_sparks_is_resumed_without_them(make_cluster, disk):
    cluster = make_cluster(1, "--threads=2", "--node-memory=64M", f"--node-disk={disk}")
    command = [Path(__file__).parent / "open/programs/WideResults.hs", "--", 40, 125_000, 300_000_000, 5_000_000]
    job = cluster.submit("--time-limit=150", *command)
    wait_for(lambda: "without its sparks" in cluster.ok("log", job), "a run without sparks", seconds=150)
    await_snapshot(cluster, job)
    cluster.ok("cancel", job)
    heir = cluster.ok("resume", job, "--time-limit=150").strip()
    assert cluster.ok("result", "--wait", heir) == cluster.ok("eval", *command)
    assert f"job {heir} goes back to a snapshot" in cluster.log("node0")
    assert cluster.status(heir)["stats"]["later_runs"] == 0


def test_a_link_in_the_folder_does_not_lead_a_node_to_other_files(make_cluster, tmp_path):
    cluster = make_cluster(1, "--node-memory=256M", LAZULI_SMALL_PART_BYTES=1)
    job = cluster.submit("--time-limit=150", *ENDLESS)
    await_snapshot(cluster, job)
    (home := tmp_path / "home").mkdir()
    (home / ".profile").touch()
    cluster.pause("node0")
    folder, _ = sorted(cluster.folder.glob("snapshots/*/*"))
    folder.rename(tmp_path / "moved")
    folder.symlink_to(home)
    cluster.resume("node0")
    wait_for(lambda: f"cannot use the --snapshots folder: {folder}" in cluster.log("node0"), "the link to be refused")
    await_snapshot(cluster, job, count=cluster.status(job)["stats"]["snapshots"] + 2)
    assert os.listdir(home) == [".profile"]


def test_a_job_does_not_wait_for_the_files_of_a_replaced_key(make_cluster):
    cluster = make_cluster(1, "--node-memory=256M", LAZULI_SMALL_PART_BYTES=1)
    job = cluster.submit("--time-limit=150", *ENDLESS)
    await_snapshot(cluster, job)
    cluster.down()
    cluster.ok("cluster", "rekey", cluster.folder)
    cluster.up()
    wait_for(lambda: cluster.status(job)["stats"]["restarts"] > 0, "the job to start again")
    assert "goes back to a snapshot" not in cluster.log("node0")
    wait_for(lambda: "the cluster's key has been replaced" in cluster.ok("log", job), "the log to say why")
