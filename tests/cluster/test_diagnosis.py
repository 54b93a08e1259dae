"""`run` ends with the reason for a poor speedup, and the trace shows the same."""

import json

import pytest
from harness import ENDLESS, wait_for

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


# It keeps a list by reading it twice. A cell has three words, and a `Game` five.
READ_TWICE = """import Control.Parallel
data Game = Game !Int !Int !Int !Int
{-# NOINLINE games #-}
games :: Int -> [Game]
games n = [g | i <- [1 .. n], let g = Game i n i n, g `seq` True]
{-# NOINLINE spin #-}
spin :: Int -> Int
spin n = if n <= 0 then n else spin (n `mod` 1000 + 1)
main = do
  [n, turns] <- map read . words <$> getLine
  let gs = games n
  print (sum [a | Game a _ _ _ <- gs] `pseq` spin turns `pseq` length gs)
"""


@pytest.mark.parametrize("words, memory, state", [(b"500000 0", "200M", "saved"), (b"500000 1", "200M", "running"),
                                                  (b"100000000 0", "30M", "failed")])
def test_a_heap_profile_names_constructors(cluster, program, words, memory, state):
    job = cluster.submit("--time-limit=120", "--memory", memory, program(READ_TWICE), input=words)
    parts = wait_for(lambda: cluster.status(job)["state"] == state
                     and json.loads(cluster.ok("profile", "--heap", "--json", job)), "a profile")
    cluster.ok("cancel", job)
    games, cells = parts[:2]
    assert games["data"] == "values of `Game`" and round(8 * games["share"]) == 5 and games["bytes"] > 500_000
    assert cells["data"].startswith("values of `:`") and round(8 * cells["share"]) == 3
    assert state != "failed" or "%  values of `Game`" in cluster.status(job)["error"]


@pytest.mark.parametrize("dear, name", [("length (nub [i * k `rem` 1009 | i <- [1 .. 500]])", "Data.List.nub"),
                                        ("if k < 2 then k else dear (k `div` 2) + dear (k - k `div` 2 - 1)", "dear")])
def test_a_profile_shows_what_is_dear_within_a_function(cluster, program, dear, name):
    job = cluster.submit(program("import Data.List\n{-# NOINLINE score #-}\nscore :: Int -> Int\n"
                                 "score n = cheap n + dear (100 * n) where\n"
                                 "  cheap k = sum (take 3 (sort [i * k `rem` 97 | i <- [1 .. 20]]))\n"
                                 f"  dear k = {dear}\nmain = print (sum (map score [1 .. 2000]))\n"))
    cluster.ok("result", "--wait", job)
    first = json.loads(cluster.ok("profile", "--json", job))[0]
    assert first["function"] == "Main.score" and first["locals"][0]["function"].startswith(name), first
    assert f"- {name}" in cluster.ok("profile", job).splitlines()[2]
