"""`run` ends with the reason for a poor speedup, and the trace shows the same."""

import json

import pytest
from harness import ENDLESS

HEAD = """import Control.Parallel.Strategies
slow :: Int -> Int
slow n = if n < 2 then n else slow (n - 1) + slow (n - 2)
{-# NOINLINE quick #-}
quick :: Int -> Int -> Int
quick start n = sum [start * i `mod` 7 | i <- [1 .. n]]
"""


@pytest.mark.parametrize("main, reason, function", [
    ("print (slow 41)", "no sparks", "slow"),
    ("print (sum (parMap rseq slow [40, 41]))", "too few sparks: 2 for 8 nodes", "slow"),
    ("let k = slow 41 in print k >> print (sum (parMap rseq (quick k) [1 .. 200]))", "a sequential stretch", "slow"),
    ("print (sum (parMap rseq slow ([1 .. 20] ++ [41] ++ [1 .. 20])))", "a sequential stretch", "slow"),
    ("let k = slow 41 in print (sum (parMap rseq (\\n -> quick n 3000000 + user k n) [1 .. 64]))\n"
     "{-# NOINLINE user #-}\nuser :: Int -> Int -> Int\nuser k n = if quick n 9 < 0 then 0 else k + n",
     "waiting on fetches and shared thunks", "user"),
])
def test_the_reason_names_a_function(cluster, program, main, reason, function):
    done = cluster.call("run", program(f"{HEAD}main = {main}\n"))
    notes = [line for line in done.stderr.decode().splitlines() if reason in line]
    assert done.returncode == 0 and len(notes) == 1 and f"`Main.{function}`" in notes[0], done.stderr.decode()


@pytest.mark.parametrize("layout", [["--nodes=4"], ["--nodes=1", "--threads=4"]])
@pytest.mark.parametrize("main, reason", [
    ("print (sum (concat (parMap rseq (\\n -> [slow (24 + (k + n) `mod` 3) | k <- [1 .. 30]]) [1 .. 100])))",
     "the sparks left their results unevaluated"),
    ("print (M.size (M.unionsWith (+) (parMap rdeepseq table [1 .. 100])))\n"
     "table n = M.fromDistinctAscList [(k * 100 + n, k) | k <- [1 .. 20000 :: Int]]",
     "the sparks' results are too large"),
])
def test_the_commonest_mistakes_come_first(lazuli, program, layout, main, reason):
    done = lazuli.call("run", *layout, program(f"import qualified Data.Map as M\n{HEAD}main = {main}\n"))
    assert done.returncode == 0 and done.stderr.decode().splitlines()[1].startswith(reason), done.stderr.decode()


def test_other_jobs_are_not_taken_for_a_sequential_stretch(make_cluster, program):
    cluster = make_cluster(2)
    for user in ("a", "b", "c"):
        cluster.submit("--user", user, *ENDLESS)
    done = cluster.call("run", program(f"{HEAD}main = print (sum (parMap rseq (`quick` 9000000) [1 .. 200]))\n"))
    assert b"waited for other jobs" in done.stderr and b"sequential" not in done.stderr, done.stderr.decode()


def test_the_trace_follows_the_trace_event_format(cluster, program, tmp_path):
    cluster.ok("run", "--trace", tmp_path / "trace", program(f"{HEAD}main = print (parMap rseq slow [30 .. 38])\n"))
    events = json.loads((tmp_path / "trace").read_text())["traceEvents"]
    fields = {"M": {"args"}, "X": {"tid", "ts", "dur"}, "C": {"ts", "args"}}
    assert all(fields[event["ph"]] | {"name", "pid"} <= set(event) for event in events)
    assert {event["ph"] for event in events} == set(fields)
    assert "Main.slow" in {event["name"] for event in events}
    tracks = {event["tid"]: event["args"]["name"] for event in events if event["name"] == "thread_name"}
    assert set(tracks.values()) <= set(cluster.members())
    # The slices of a track must not overlap.
    ends = dict.fromkeys(tracks, 0)
    for event in events:
        if event["ph"] == "X":
            assert event["ts"] >= ends[event["tid"]] and event["dur"] > 0
            ends[event["tid"]] = event["ts"] + event["dur"]


def test_a_job_that_runs_out_of_time_still_leaves_its_trace(cluster, program, tmp_path):
    source = program(f"{HEAD}main = print (slow 99)\n")
    assert "out of time" in cluster.fails(1, "run", "--time-limit=1", "--trace", tmp_path / "trace", source)
    assert "Main.slow" in (tmp_path / "trace").read_text()


@pytest.mark.parametrize("command", [["eval"], ["run", "--threads=2"]])
def test_out_of_memory_says_what_filled_it(lazuli, program, command):
    source = program("import qualified Data.Map as M\nimport Data.List\n"
                     "{-# NOINLINE tally #-}\ntally :: [Int] -> M.Map Int Int\n"
                     "tally xs = foldl' (\\m x -> M.insertWith (\\a b -> gcd a b + 1) (x `mod` 9) x m) M.empty xs\n"
                     "main = readLn >>= \\n -> print (sum (tally [1 .. n]))\n")
    message = lazuli.fails(1, *command, "--memory=50M", source, input=b"100000000")
    assert "%  unevaluated expressions from `Main.tally`" in message, message
