"""Mutable state in `main`, the global generator's seed, and the monad Par, on real nodes."""

import os
import subprocess
from pathlib import Path

import pytest
from harness import wait_for
from programs import LAZULI

SOURCE = Path(__file__).parent.parent / "simulation/effects/Main.hs"
DICE = "import System.Random\nmain = getStdGen >>= print\n"


@pytest.mark.parametrize("arguments", ["main 12 300000", "futures 128 300000", "forks 128 300000", "grid 12 300000"])
def test_tasks_spread_and_give_one_answer(cluster, arguments):
    command = [SOURCE, "--", *arguments.split()]
    assert cluster.ok("run", "--time-limit=150", *command) == cluster.ok("eval", *command)


@pytest.mark.parametrize("victim", ["root", "other"])
@pytest.mark.parametrize("arguments", ["main 60 500000", "grid 26 500000"])
def test_a_lost_node_changes_nothing(make_cluster, arguments, victim):
    cluster = make_cluster(3, "--threads=1", LAZULI_SNAPSHOT_MILLISECONDS=250)
    command = ["--seed=5", SOURCE, "--", *arguments.split()]
    job = cluster.submit(*command)

    def under_way():
        status = cluster.status(job)
        return (status["state"] == "saved" or status["stats"].get("sparks_stolen", 0) > 10) and status
    root = wait_for(under_way, "sparks to be lent")["root"] or min(cluster.node_names())
    cluster.kill(root if victim == "root" else min(set(cluster.node_names()) - {root}))
    assert cluster.ok("result", "--wait", job) == cluster.ok("eval", *command)


@pytest.mark.parametrize("seed", [0, 7, -3, -2**63])
def test_the_seed_is_that_of_mkstdgen(cluster, program, seed):
    expected = cluster.ok("eval", program(f"import System.Random\nmain = print (mkStdGen ({seed}))\n", "Plain.hs"))
    for command in ["eval", "run"]:
        assert cluster.ok(command, *([f"--seed={seed}"] if seed else []), program(DICE)) == expected


def test_the_seed_is_a_part_of_the_job(cluster, program, tmp_path):
    main = program(DICE)
    jobs = [cluster.submit("--id=dice", *options, main) for options in [[], ["--seed=0"], ["--seed=1"], ["--seed=1"]]]
    assert jobs[0] == jobs[1] != jobs[2] == jobs[3]
    result = cluster.ok("result", "--wait", jobs[2])
    assert result != cluster.ok("result", "--wait", jobs[0])
    cluster.ok("get", jobs[2], tmp_path / "again")
    environment = cluster.environment | {"PATH": f"{LAZULI.parent}:{os.environ['PATH']}"}
    assert subprocess.check_output([tmp_path / "again/run.sh", "-q"], env=environment, text=True, timeout=180) == result


@pytest.mark.parametrize("seed", ["x", "1.5", str(2**63)])
def test_a_seed_must_be_an_int(lazuli, program, seed):
    assert "--seed" in lazuli.fails(2, "eval", f"--seed={seed}", program(DICE))


def test_each_handle_has_its_own_binary_mode(lazuli, program, tmp_path):
    main = program(r"""import System.IO
main = do
  hSetBinaryMode stdout True
  withBinaryFile "\233.bin" WriteMode (\h -> hPutStr h "\255\233" >> hSetBinaryMode h False >> hPutStr h "\233")
  openBinaryFile "b" WriteMode >>= (`hPutChar` '\200')
  writeFile "t" "\233"
  putStr "\255"
""")
    assert lazuli.call("eval", f"--output-dir={tmp_path}/out", main).stdout == b"\xff"
    written = {path.name: path.read_bytes() for path in (tmp_path / "out").iterdir()}
    assert written == {"é.bin": b"\xff\xe9\xc3\xa9", "b": b"\xc8", "t": b"\xc3\xa9"}


def test_handles_read_attached_files_beside_the_input(cluster, program, tmp_path):
    """The expected text is GHC's."""
    main = program(r"""import qualified Data.ByteString.Char8 as Bytes
import qualified Data.ByteString.Lazy as Lazy
import qualified Data.Text.IO as Text
import System.IO
main = do
  a <- openFile "lines" ReadMode
  b <- openBinaryFile "lines" ReadMode
  mapM hGetLine [a, stdin, b, a, stdin] >>= print
  (,,) <$> hGetChar a <*> Text.hGetLine a <*> Bytes.hGetLine b >>= print
  rest <- hGetContents a
  print (length rest, a == b)
  Lazy.hGetContents b >>= print . Lazy.length
  withFile "lines" ReadMode hIsEOF >>= print
  getContents >>= print
""")
    (tmp_path / "lines").write_text("é\ntwo\nthree\n" + "é" * 2_000_000)
    for command in ["eval", "run"]:
        assert cluster.ok(command, "--file-as", "lines", tmp_path / "lines", main, input="1\né\n3".encode()) == \
            '["\\233","1","\\195\\169","two","\\233"]\n(\'t\',"hree","two")\n(2000000,False)\n4000006\nFalse\n"3"\n'


def test_a_program_that_reads_only_files_does_not_wait_for_its_input(cluster, program, tmp_path):
    main = program('import System.IO\nmain = withFile "x" ReadMode hGetLine >>= putStrLn\n')
    (tmp_path / "x").write_text("line\n")
    job = cluster.submit("--file-as", "x", tmp_path / "x", main, input=b"unread")
    assert cluster.ok("result", "--wait", job) == "line\n"
    assert cluster.status(job)["input_bytes"] == len("line\n")


@pytest.mark.parametrize("body, error", [
    ('openFile "y" ReadMode', "y is not attached"),
    ('openFile "x" ReadMode >>= \\h -> hClose h >> hGetLine h', "hClose"),
    ('openFile "x" ReadMode >>= (`hPutStr` "a")', "x is not open for writing"),
])
def test_a_misused_handle_fails(lazuli, program, body, error):
    main = program(f"import System.IO\nmain = {body} >> pure ()\n")
    assert error in lazuli.fails(1, "eval", "--file-as", "x", main, main)
