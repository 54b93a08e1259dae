"""Honest jobs that would pass a limit which a node sets its worker, were it not for the worker's own care."""

HEADS = """import Control.Parallel.Strategies
import System.Environment
main = do
  texts <- getArgs >>= mapM readFile
  print (sum (parMap rseq (read . head . lines) texts) :: Int)
"""
LOUD_FAILURE = """import Debug.Trace
main = trace (replicate 400000 'x') (error (replicate 42000000 'y')) :: IO ()
"""


def test_sparks_read_hundreds_of_files_at_once(make_cluster, program, tmp_path, monkeypatch):
    cluster = make_cluster(1, "--threads=2", "--node-memory=1G")
    monkeypatch.chdir(tmp_path)
    names = [f"f{number}" for number in range(150)]
    for number, name in enumerate(names):
        with open(name, "w") as file:
            print(number, file=file)
            file.truncate(5 << 19)
    options = [f"--file={name}" for name in names]
    assert cluster.ok("run", "--time-limit=100", *options, program(HEADS), "--", *names) == f"{sum(range(150))}\n"
    assert "broke the rules" not in cluster.log("node0")


def test_a_huge_log_and_a_huge_error_are_cut_short(make_cluster, program):
    cluster = make_cluster(1, "--node-memory=4G")
    assert "yyyy" in cluster.fails(1, "run", "--time-limit=100", program(LOUD_FAILURE))
    assert "broke the rules" not in cluster.log("node0")
