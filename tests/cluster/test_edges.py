"""Attached files, the log, and ending early."""

import pytest
from harness import wait_for

COMMANDS = ["run", "eval"]
SUMS = """\
import Control.Parallel.Strategies
import qualified Data.ByteString.Char8 as B
import System.Environment
total text = (length text, sum (zipWith (*) [1 ..] (map fromEnum text)))
main = do
  paths <- getArgs
  texts <- mapM readFile paths
  mapM_ print (parMap rdeepseq total texts)
  mapM_ (\\path -> B.readFile path >>= print . total . B.unpack) paths
  getContents >>= print . total
"""


def total(text):
    return f"({len(text)},{sum(place * ord(letter) for place, letter in enumerate(text, 1))})\n"


@pytest.mark.parametrize("command", COMMANDS)
def test_files_and_input_stay_apart_across_chunks(cluster, program, command):
    sizes = {"a.txt": 3, "b/empty.txt": 0, "c.txt": 400_000, "d.txt": 1}
    texts = {program("".join(f"{i}\n" for i in range(size)), name): size for name, size in sizes.items()}
    options = [f"--file={path.parent}/./{path.name}" for path in texts]
    typed = "typed\n" * 300_000
    expected = "".join(total(path.read_text()) for path in texts) * 2 + total(typed)
    assert cluster.ok(command, *options, program(SUMS), "--", *texts, input=typed.encode()) == expected


@pytest.mark.parametrize("command", COMMANDS)
def test_only_attached_files_can_be_read(cluster, program, command):
    main = program(SUMS)
    assert "give it with --file" in cluster.fails(1, command, main, "--", main)
    cluster.fails(2, command, "--file", main.parent / "missing", main)
    cluster.fails(2, command, "--file=/dev/zero", main)


def test_a_files_content_is_part_of_the_jobs_name(cluster, program):
    main = program(SUMS)
    jobs = [cluster.submit("--id=files", "--file", program(text, "data"), main) for text in ("a", "a", "b")]
    assert jobs[0] == jobs[1] != jobs[2]


@pytest.mark.parametrize("command", COMMANDS)
def test_success_saves_the_output_so_far_and_failure_does_not(cluster, program, command):
    main = program("""\
import System.Environment
import System.Exit
main = do
  [code] <- map read <$> getArgs
  if code == 0 then putStr "so far" >> exitSuccess else exitWith (ExitFailure code)
  print (1 `div` code)
""")
    assert cluster.ok(command, main, "--", 0) == "so far"
    assert "exited with code 42" in cluster.fails(1, command, main, "--", 42)


def test_the_log_is_bounded_and_no_part_of_the_result(cluster, program):
    main = program("""\
import Debug.Trace
import System.IO
main = do
  mapM_ (hPrint stderr) [1 .. 100000 :: Int]
  print (trace "last" True)
""")
    done = cluster.call("run", "-q", main)
    assert (done.returncode, done.stdout) == (0, b"True\n")
    assert done.stderr.startswith(b"1\n2\n") and done.stderr.endswith(b"100000\nlast\n")
    assert len(done.stderr) == 32 << 10


def test_the_log_of_a_running_job_can_be_read(cluster, program):
    job = cluster.submit(program('import Debug.Trace\nmain = traceIO "begun" >> print (length [1 :: Integer ..])\n'))
    try:
        wait_for(lambda: cluster.ok("log", job) == "begun\n", "the log")
    finally:
        cluster.ok("cancel", job)
    assert cluster.ok("log", job) == "begun\n"
