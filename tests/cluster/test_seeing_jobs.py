"""Watching jobs, finding them again, and messages that must not mislead."""

import json
import signal
import subprocess

import pytest
from harness import ENDLESS, REPOSITORY, TIMEOUT_SECONDS, children_of, wait_for
from programs import LAZULI

ECHO = "import System.Environment\nmain = getArgs >>= putStrLn . unwords\n"
# Prints so many lines, and then never ends.
FINDS = """import System.Environment
spin :: Int -> Int
spin n = if n < 0 then n else spin (n `mod` 1000 + 1)
main = do
  [count] <- map read <$> getArgs
  mapM_ print [1 .. count :: Int]
  print (spin 1)
"""


def lines_up_to(count):
    return "".join(f"{number}\n" for number in range(1, count + 1)).encode()


def listed(cluster, *options):
    return [job["id"] for job in json.loads(cluster.ok("jobs", "--json", *options))]


@pytest.mark.parametrize("count", [3, 400_000])
def test_watch_follows_a_job_and_shows_the_same_after_it_is_cancelled(cluster, program, count):
    job = cluster.submit(program(FINDS), "--", count)
    found = lines_up_to(count)
    watch = cluster.start("watch", job)
    try:
        assert watch.stdout.read(len(found)) == found
        assert cluster.status(job)["state"] == "running"
    finally:
        cluster.ok("cancel", job)
    assert (watch.wait(TIMEOUT_SECONDS), watch.stdout.read()) == (1, b"")
    assert b"preview" in watch.stderr.read()
    again = cluster.call("watch", job)
    assert (again.returncode, again.stdout) == (1, found)
    assert b"cancelled" in again.stderr
    cluster.fails(1, "result", job)


@pytest.mark.parametrize("limit, message", [("--time-limit", b"out of time"), ("--cpu-limit", b"--cpu-limit")])
def test_what_a_stopped_job_found_outlives_its_node(make_cluster, program, limit, message):
    cluster = make_cluster(1)
    job = cluster.submit(limit, 0.5, program(FINDS), "--", 5)
    assert cluster.call("watch", job).stdout == lines_up_to(5)
    cluster.down()
    cluster.up()
    done = cluster.call("watch", job)
    assert (done.returncode, done.stdout) == (1, lines_up_to(5))
    assert message in done.stderr


def test_watch_exits_with_0_once_the_result_is_saved(cluster, program):
    job = cluster.submit(program("main = mapM_ print [1 .. 400000 :: Int]\n"))
    assert cluster.ok("watch", job).encode() == lines_up_to(400_000)
    assert cluster.status(job)["state"] == "saved"


def test_a_running_job_and_a_cancelled_one_have_timelines(cluster):
    def tracks():
        return {event["tid"] for event in json.loads(cluster.ok("trace", job))["traceEvents"] if event["ph"] == "X"}

    job = cluster.submit(*ENDLESS)
    try:
        wait_for(lambda: cluster.status(job)["stats"]["nodes_used"] == 8, "the job to spread")
        assert len(tracks()) == 8
        wait_for(lambda: all(node["threads"] == 1 and node["load"] > 0
                             and 0 < node["resident_bytes"] < node["memory_bytes"]
                             for node in json.loads(cluster.ok("cluster", "nodes", "--json"))), "every node's load")
    finally:
        cluster.ok("cancel", job)
    assert len(tracks()) > 1


@pytest.mark.parametrize("count", [40, 4000])
def test_progress_counts_the_sparks_of_main(make_cluster, program, count):
    """The last quarter never end."""
    cluster = make_cluster(2, "--threads=2")
    job = cluster.submit(program("import Control.Parallel.Strategies\n" + FINDS.partition("main")[0] + f"""
work n = if 4 * n > 3 * {count} then spin n else length (show (2 ^ (n `mod` 500 + 1000) :: Integer))
main = print (sum (parMap rseq work [1 .. {count}]))
"""))
    wait_for(lambda: cluster.status(job)["progress"]["top_sparks"] == count, "all sparks to be made")
    wait_for(lambda: cluster.status(job)["progress"]["top_sparks_done"] > 0.7 * count, "progress")
    assert cluster.status(job)["progress"]["top_sparks_done"] < 0.8 * count
    wait_for(lambda: f"of main's {count} sparks done" in cluster.ok("status", job), "any estimate to be withdrawn")


def test_progress_estimates_nested_sparks(make_cluster, program):
    """All leaves are alike, and short. An estimate needs 3% of them to have ended."""
    cluster = make_cluster(2)
    job = cluster.submit("--time-limit=170", program("""import Control.Parallel.Strategies
count :: Int -> Int -> Int
count 0 n = foldl (\\a i -> (31 * a + i) `rem` 1000003) n [1 .. 1000000]
count depth n = sum (parMap rseq (count (depth - 1)) [5 * n .. 5 * n + 4])
main = print (count 6 0)
"""))
    progress = wait_for(lambda: (now := cluster.status(job)["progress"])["seconds_left"] and now, "an estimate", 150)
    assert 0 < progress["share_done"] < 1
    wait_for(lambda: "% done" in cluster.ok("status", job), "the status to say so")
    cluster.ok("cancel", job)
    assert cluster.status(job)["progress"]["share_done"] is None


def test_progress_leaves_out_the_sparks_within_a_spark(make_cluster):
    cluster = make_cluster(1)
    job = cluster.ok("submit", REPOSITORY / "bench/workloads/queens/Main.hs", "--", "18", "4").strip()
    wait_for(lambda: cluster.status(job)["stats"]["sparks_created"] > 40, "four levels of sparks")
    progress = cluster.status(job)["progress"]
    assert 16 <= progress["top_sparks"] <= 18 and progress["top_sparks_done"] <= 1


def test_jobs_are_found_by_key_label_state_and_user(make_cluster, program):
    cluster = make_cluster(1)
    echo = program(ECHO)
    first = cluster.submit("--id=first", "--label=sweep 1", echo, "--", "a")
    like_an_id = cluster.submit("--id", "f" * 64, "--label=sweep 1", "--user=ada", echo, "--", "b")
    failed = cluster.submit("--id=failed", "--label=other", program('main = error "no"\n', "Fails.hs"))
    assert cluster.ok("result", "--wait", "first") == "a\n"
    assert cluster.ok("result", "--wait", "f" * 64) == "b\n"
    assert cluster.fails(1, "result", "--wait", "failed").endswith(": no\n")
    assert (cluster.status("first")["key"], cluster.status(first)["label"]) == ("first", "sweep 1")
    assert listed(cluster, "--label", "sweep 1") == [first, like_an_id]
    assert listed(cluster, "--label", "sweep 1", "--user", "ada") == [like_an_id]
    assert cluster.ok("jobs", "--ids", "--state", "failed,queued") == failed + "\n"
    cluster.fails(2, "jobs", "--state", "finished")

    second = cluster.submit("--id=first", echo, "--", "c")
    message = cluster.fails(2, "delete", "first")
    assert first[:16] in message and second[:16] in message
    assert cluster.fails(1, "delete", first, "nothing", "failed") == "lazuli: there is no job nothing\n"
    assert listed(cluster) == [like_an_id, second]
    assert cluster.ok("result", "--wait", "first") == "c\n"


def test_a_queue_is_shown_and_cancelled_at_once(make_cluster):
    cluster = make_cluster(1)
    jobs = [cluster.submit(*ENDLESS) for _ in range(8)]
    last = cluster.status(jobs[-1])
    assert last["state"] == "queued" and last["progress"]["jobs_ahead"] > 0
    cluster.ok("cancel", *jobs)
    assert listed(cluster, "--state=cancelled") == jobs


def test_get_gives_a_job_that_runs_again_anywhere(make_cluster, lazuli, program, tmp_path, monkeypatch):
    cluster = make_cluster(1)
    monkeypatch.chdir(tmp_path)
    for version in ("one", "two"):
        cluster.ok("push", program(f'module Lab.Word where\nword = "{version}"\n', "Pushed.hs"))
    program('module Own where\nown = "own"\n', "lib/Own.hs")
    program("attached", "data/a.txt")
    main = program("import Lab.Word\nimport Own\nimport System.Environment\n" + "-- padding\n" * 2000 + """main = do
  arguments <- getArgs
  attached <- readFile "data/a.txt"
  input <- getContents
  print (word, own, arguments, attached, length input)
""", "src/Search.hs")
    answer = cluster.ok("run", "--id=k", "--pin=Lab.Word=1", "-i", "lib", "--file=data/a.txt", "--time-limit=100", main,
                        "--", "it's", "", "$x", input=b"x" * 2_500_000)
    cluster.ok("get", "k", "again")
    cluster.ok("get", "k", "again")
    environment = lazuli.environment | {"PATH": f"{LAZULI.parent}:{lazuli.environment['PATH']}"}
    assert subprocess.run(["again/run.sh", "--nodes=1"], env=environment, capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS).stdout == answer

    cluster.ok("get", "Lab.Word", "module")
    assert '"two"' in (tmp_path / "module/Lab/Word.hs").read_text()
    assert "other contents" in cluster.fails(1, "get", "Lab.Word=1", "module")
    cluster.ok("get", "Lab.Word=1", "older")
    assert '"one"' in (tmp_path / "older/Lab/Word.hs").read_text()
    assert "no version 3" in cluster.fails(1, "get", "Lab.Word=3", "none")
    assert "no job or pushed module" in cluster.fails(1, "get", "Other", "none")


def test_cluster_nodes_warns_of_a_replica_that_is_away(make_cluster):
    cluster = make_cluster(1)
    assert cluster.call("cluster", "nodes").stderr == b""
    cluster.kill("replica1")
    address = cluster.members()["replica1"]["address"].encode()
    wait_for(lambda: address + b" is away" in cluster.call("cluster", "nodes").stderr, "the warning")


def test_a_key_that_names_a_failed_job_says_so(cluster, program):
    words = ["run", "--quiet", "--id=replayed", program('main = error "no"\n')]
    first, message = cluster.fails(1, *words), cluster.fails(1, *words)
    assert "earlier" not in first
    assert "--id replayed names an earlier job" in message and message.endswith(first)


@pytest.mark.parametrize("command", ["eval", "run", "submit", "push", "result", "cancel"])
def test_an_unknown_option_is_named(lazuli, program, command):
    assert "there is no option --timeout" in lazuli.fails(2, command, "--timeout", "5", program(ECHO))


def test_run_does_not_say_refused_of_a_job_that_was_accepted(make_cluster, tmp_path):
    cluster = make_cluster(1)
    cluster.ok("user", "add", "ada", "--output", tmp_path / "old.toml")
    run = cluster.start("run", "--cluster", tmp_path / "old.toml", *ENDLESS)
    job = wait_for(lambda: listed(cluster), "the job")[0]
    cluster.ok("user", "add", "ada", "--output", tmp_path / "new.toml")
    assert run.wait(TIMEOUT_SECONDS) == 75
    assert f"--id {cluster.status(job)['key']}".encode() in run.stderr.read()


def test_a_compilation_ends_with_its_client(make_cluster, program):
    def compilers():
        return [child for member in cluster.members().values() if member["role"] == "replica"
                for child in children_of(member["pid"])]

    endless = program("#!/bin/sh\nexec sleep 1000\n", "compiler")
    endless.chmod(0o700)
    cluster = make_cluster(1, LAZULI_COMPILER=endless)
    run = cluster.start("run", program(ECHO))
    wait_for(compilers, "the compiler to start")
    run.send_signal(signal.SIGINT)
    run.wait(TIMEOUT_SECONDS)
    wait_for(lambda: not compilers(), "the compiler to end")
