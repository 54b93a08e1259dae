"""`--each`, and the commands that take a sweep or one of its rows."""

import base64
import json
import subprocess

import pytest
from harness import LAZULI, wait_for, workers_of

ROWS = """import Control.Parallel.Strategies
import qualified Data.ByteString as B
import Data.List (foldl')
import Debug.Trace
import System.Environment
spin n = foldl' (\\a i -> (a * 31 + i) `rem` 1000003) 0 [1 .. n :: Int]
main = do
  common : own <- getArgs
  case own of
    ["fail"] -> putStrLn "so far" >> error "a bad row"
    ["endless"] -> print (spin maxBound)
    ["hoard"] -> let xs = [1 .. 10 ^ 9 :: Int] in print (sum xs + length xs)
    ["large"] -> putStr (replicate 3000000 'x')
    ["bytes"] -> B.putStr (B.pack [255, 0, 1])
    ["input"] -> getContents >>= putStr
    ["trace"] -> trace "traced" (return ())
    ["sparks"] -> print (sum (parMap rseq spin [5000000 .. 5000031]))
    _ -> print (common, own)
"""


@pytest.fixture
def sweep_of(program, tmp_path):
    """sweep_of(rows) gives the words after `submit` or `run`."""
    def words(rows, *options):
        file = tmp_path / "rows.txt"
        file.write_bytes(rows if isinstance(rows, bytes) else "".join(f"{row}\n" for row in rows).encode())
        return ["--each", file, *options, program(ROWS), "--", "c"]
    return words


def lines_of(cluster, sweep, code, *options):
    done = cluster.call("result", "--json", *options, sweep)
    assert done.returncode == code, done.stderr
    return [json.loads(line) for line in done.stdout.splitlines()]


def echo(word):
    return f'("c",["{word}"])\n'


def test_each_row_has_the_outcome_that_it_would_have_alone(cluster, program, sweep_of):
    special = {3: "fail", 5: "endless", 400: "fail", 450: "hoard", 500: "endless", 550: "large", 600: "bytes",
               650: "input", 700: "trace", 750: "sparks"}
    rows = [special.get(number, str(number % 100)) for number in range(1, 1201)]
    sweep = cluster.submit(*sweep_of(rows, "--cpu-limit=5", "--memory=32M"), input=b"shared\n")
    lines = lines_of(cluster, sweep, 1, "--wait")
    assert [(line["row"], line["args"]) for line in lines] == [(number, [row]) for number, row in enumerate(rows, 1)]
    assert all(line["output"] == echo(line["row"] % 100) for line in lines if line["row"] not in special)
    assert {line["row"]: line["failure_kind"] for line in lines if line["state"] != "saved"} == {
        3: "error", 5: "cpu", 400: "error", 450: "memory", 500: "cpu"}
    assert "a bad row" in lines[399]["error"] and lines[399]["output"] is None
    assert lines[549]["output"] == "x" * 3000000
    assert base64.b64decode(lines[599]["output_base64"]) == b"\xff\0\1"
    assert lines[649]["output"] == "shared\n"
    assert lines[749]["output"] == cluster.ok("eval", program(ROWS), "--", "c", "sparks")

    status = cluster.status(sweep)
    assert (status["state"], status["rows"]["saved"], status["rows"]["failed"]) == ("failed", 1195, 5)
    assert "5 of its 1200 rows failed" in cluster.fails(1, "result", sweep)
    assert cluster.ok("result", f"{sweep[:12]}:1200") == echo(0)
    assert lines_of(cluster, f"{sweep}:400", 1) == [lines[399]]
    assert cluster.ok("log", f"{sweep}:700") == "traced\n"
    wait_for(lambda: cluster.call("watch", f"{sweep}:400").stdout == b"so far\n", "the failed row's output")
    row = cluster.status(f"{sweep}:450")
    assert (row["sweep"], row["row"], row["arguments"], row["failure_kind"]) == (sweep, 450, ["c", "hoard"], "memory")
    assert cluster.status(row["id"]) == row
    assert "its rows are 1 to 1200" in cluster.fails(1, "status", f"{sweep}:1201")
    for command in (["log"], ["watch"], ["trace"], ["profile"], ["resume"], ["put", "name", "--job"]):
        assert "name one of its rows" in cluster.fails(1, *command, sweep)
    cluster.ok("delete", sweep)
    assert "deleted" in cluster.fails(1, "result", row["id"])


def test_a_file_as_people_save_it_names_the_same_sweep(cluster, sweep_of):
    sweep = cluster.submit(*sweep_of(["a", "'b c'", "a"], "--id=saved"))
    assert cluster.submit(*sweep_of(b"\xef\xbb\xbfa\r\n\r\n \"b c\" \r\na", "--id=saved")) == sweep
    assert cluster.ok("result", "--wait", "saved") == echo("a") + echo("b c") + echo("a")
    assert cluster.ok("result", "saved:2") == echo("b c")
    assert json.loads(cluster.ok("trace", "saved:3"))
    assert cluster.submit(*sweep_of(["a", "b c", "a"], "--id=saved")) != sweep


def test_a_key_comes_before_a_row(cluster, program, sweep_of):
    cluster.submit(*sweep_of(["a"], "--id=both"))
    job = cluster.submit("--id=both:1", program(ROWS), "--", "c", "key")
    assert cluster.status("both:1")["id"] == job


def test_a_bad_row_is_refused_before_anything_is_stored(cluster, sweep_of):
    assert "rows.txt, line 3" in cluster.fails(2, "submit", *sweep_of(["a", "", "'b"], "--label=bad row"))
    assert cluster.ok("jobs", "--ids", "--label=bad row") == ""


def test_run_prints_a_line_for_each_row(lazuli, sweep_of):
    done = lazuli.call("run", "--nodes=1", *sweep_of(["a", "fail", "endless"], "--time-limit=0.5"))
    assert done.returncode == 1
    assert [(line["failure_kind"], line["output"]) for line in map(json.loads, done.stdout.splitlines())] == [
        (None, echo("a")), ("error", None), ("time", None)]


def test_get_gives_a_sweep_or_a_row_that_runs_again(cluster, sweep_of, tmp_path):
    sweep = cluster.submit(*sweep_of(["a", r"'b c' it\'s"]))
    expected = cluster.ok("result", "--wait", "--json", sweep)
    for name, output in ((sweep, expected), (f"{sweep}:1", echo("a"))):
        folder = tmp_path / f"again{len(name)}"
        cluster.ok("get", name, folder)
        environment = cluster.environment | {"PATH": f"{LAZULI.parent}:{cluster.environment['PATH']}"}
        assert subprocess.run([folder / "run.sh"], env=environment, capture_output=True).stdout.decode() == output


def test_a_cancelled_row_can_be_resumed(cluster, sweep_of):
    sweep = cluster.submit(*sweep_of(["a", "endless"], "--snapshot-every=0.1", "--time-limit=60"))
    wait_for(lambda: cluster.status(f"{sweep}:2")["stats"].get("snapshots"), "a snapshot")
    cluster.ok("cancel", sweep)
    heir = cluster.ok("resume", "--time-limit=60", f"{sweep}:2").strip()
    assert cluster.status(heir)["arguments"] == ["c", "endless"]
    cluster.ok("cancel", heir)


def test_a_large_sweep_is_one_submission_and_outlives_a_node_and_a_replica(make_cluster, sweep_of):
    cluster = make_cluster(2)
    sweep = cluster.submit(*sweep_of(range(1, 100_001)))
    wait_for(lambda: cluster.status(sweep)["rows"]["saved"] > 300, "some rows")
    cluster.kill("node0", "replica0")
    cluster.restart("replica0")
    saved = cluster.status(sweep)["rows"]["saved"]
    wait_for(lambda: cluster.status(sweep)["rows"]["saved"] > saved + 600, "more rows")
    assert cluster.ok("jobs", "--ids", "--state=running") == f"{sweep}\n"
    assert lines_of(cluster, sweep, 1)[-1]["state"] == "queued"
    cluster.ok("cancel", sweep)
    lines = lines_of(cluster, sweep, 1)
    assert len(lines) == 100_000 and {line["state"] for line in lines} == {"saved", "cancelled"}
    assert all(line["output"] == echo(line["row"]) for line in lines if line["state"] == "saved")
    cluster.ok("delete", sweep)
    assert cluster.ok("jobs", "--ids") == ""


def test_rows_that_share_a_process_share_nothing_else(make_cluster, program, tmp_path):
    cluster = make_cluster(1, "--log-level=debug")
    source = program("""import System.Environment
import Debug.Trace
table :: [Int]
table = trace "built" [1 .. 100000]
{-# NOINLINE table #-}
main = getArgs >>= \\[n] -> if read n `mod` 7 == 0 then error n else getContents >>= putStr >> print (table !! read n)
""")
    (tmp_path / "rows").write_text("".join(f"{row}\n" for row in range(1, 601)))
    sweep = cluster.submit("--each", tmp_path / "rows", source, input=b"in ")
    assert [line["output"] for line in lines_of(cluster, sweep, 1, "--wait")] == [
        f"in {row + 1}\n" if row % 7 else None for row in range(1, 601)]
    assert cluster.ok("log", f"{sweep}:400") == "built\n"
    wait_for(lambda: not workers_of(cluster.members()["node0"]["pid"]), "the workers to end")
    assert cluster.log("node0").count("kB at most") < 150


def test_the_newest_jobs_are_listed_oldest_first(cluster, program):
    jobs = [cluster.submit("--label=newest", program(ROWS), "--", "c", word) for word in ("a", "fail", "b", "c")]
    for job in jobs:
        cluster.call("status", "--wait", job)
    assert cluster.ok("jobs", "--ids", "--label=newest", "--last=3").split() == jobs[1:]
    assert cluster.ok("jobs", "--ids", "--label=newest", "--state=saved", "--last=3").split() == [jobs[0], *jobs[2:]]
    cluster.fails(2, "jobs", "--last=0")
