"""Calls of kernels on clusters, and what they meet there. test_kernel_calls.py has what one call means."""

import subprocess

import pytest
from harness import EXAMPLES, LAZULI, wait_for
from kernels import CALL, WALK, from_c, from_text, pigeons, solver, walked

PRELUDE = """import Control.Kernel
import Control.Parallel
import Control.Parallel.Search
import Control.Parallel.Strategies
import qualified Data.ByteString.Char8 as B
import qualified Data.Map as Map
import System.Environment
walk :: Int -> Int -> Int -> String
walk mib millions seed = B.unpack (snd (run (Kernel "k" 1024) (map show [mib, millions, seed]) B.empty))
"""
WALKS = PRELUDE + """main = do
  [count, mib, millions] <- map read <$> getArgs
  mapM_ putStrLn (parMap rdeepseq (walk mib millions) [1 .. count])
"""


@pytest.fixture(scope="module")
def walk(tmp_path_factory):
    return from_c(tmp_path_factory.mktemp("kernel"), WALK)


def walks(count, millions):
    return "".join(walked(millions, seed) + "\n" for seed in range(1, count + 1))


def wait_for_a_call(cluster, job, seconds=0.0):
    wait_for(lambda: cluster.status(job)["stats"].get("max_kernel_call_seconds", 0) > seconds, "a call to get on")


@pytest.mark.parametrize("count", [8, 9])
def test_cube_and_conquer_gives_what_eval_does(cluster, cramped_cluster, tmp_path, count):
    words, formula = [solver(tmp_path), EXAMPLES / "Cubes.hs", "--", 7], pigeons(count, 8)
    expected = cluster.ok("eval", *words, input=formula)
    assert expected.startswith("s SATISFIABLE\nv " if count == 8 else "s UNSATISFIABLE\n")
    assert cluster.ok("run", *words, input=formula) == cramped_cluster.ok("run", *words, input=formula) == expected


def test_a_trap_on_any_thread_is_the_error_of_eval(make_cluster, program, tmp_path):
    kernel = from_c(tmp_path, """#include <stdlib.h>
int main(int argc, char **argv) {
  for (volatile int i = 0; i < 3000000; ++i) continue;
  return *(volatile int *)(atoi(argv[1]) > 20 ? -8 : 8);
}""")
    main = program(PRELUDE + """code i = fst (run (Kernel "k" 1) [show i] B.empty)
main = print (sum (parMap rseq code [1 .. 99]))
""")
    cluster = make_cluster(2, "--threads=2")
    for command in ("eval", "run"):
        assert "kernel k trapped: an access outside its memory" in cluster.fails(1, command, kernel, main)


def test_a_bad_module_is_refused_when_it_is_submitted(cluster, program, tmp_path):
    kernel = from_text(tmp_path, '(module (import "env" "system" (func)))')
    assert "kernel k needs the import env.system" in cluster.fails(1, "submit", kernel, program(CALL))


def test_kernels_are_part_of_the_id_and_get_gives_them_back(cluster, program, tmp_path):
    def submit(code, *names):
        kernels = [from_c(tmp_path, f"int main() {{ return {code}; }}", name=name) for name in names]
        return cluster.submit("--id=kernels", *kernels, program(CALL), "--", 1)

    jobs = [submit(3, "k"), submit(3, "k", "a b"), submit(3, "k", "c"), submit(4, "k")]
    assert len(set(jobs)) == 4 and submit(3, "a b", "k") == jobs[1]
    assert [cluster.ok("result", "--wait", job) for job in jobs] == ["3\n", "3\n", "3\n", "4\n"]
    cluster.ok("get", jobs[1], tmp_path / "again")
    assert (tmp_path / "again/a b.wasm").read_bytes() == (tmp_path / "a b.wasm").read_bytes()
    environment = cluster.environment | {"PATH": f"{LAZULI.parent}:{cluster.environment['PATH']}"}
    assert subprocess.check_output([tmp_path / "again/run.sh"], env=environment) == b"3\n"


def test_an_endless_call_holds_up_nothing_and_meets_the_limits(make_cluster, program, walk):
    cluster, main = make_cluster(1), program(WALKS)
    job = cluster.submit("--user=ada", "--snapshot-every=0.2", walk, main, "--", 1, 0, -1)
    wait_for_a_call(cluster, job)
    assert cluster.ok("run", "--user=bob", EXAMPLES / "Parallel.hs", "--", "8", "2") == "150\n"
    wait_for(lambda: cluster.status(job)["stats"].get("snapshots", 0) >= 2, "snapshots")
    cluster.ok("cancel", job)
    assert "out of time" in cluster.fails(1, "run", "--time-limit=0.5", walk, main, "--", 1, 0, -1)
    assert "limit" in cluster.fails(1, "run", "--cpu-limit=0.5", walk, main, "--", 1, 0, -1)


@pytest.mark.parametrize("body", ["(loop (br 0))", "(call $twice (i32.const 99))"])
def test_code_that_touches_no_memory_can_be_stopped(make_cluster, program, tmp_path, body):
    less = "(call $twice (i32.sub (local.get 0) (i32.const 1)))"
    kernel = from_text(tmp_path, f"""(module (func (export "_start") {body})
        (func $twice (param i32) (if (local.get 0) (then {less} {less}))))""")
    main = program(PRELUDE + """endless = run (Kernel "k" 1) [] B.empty
main = endless `par` print (Map.size (Map.fromList (zip [1 .. 1000000 :: Int] (cycle "ab"))))
""")
    assert make_cluster(1, "--threads=2").ok("run", "--time-limit=60", kernel, main) == "1000000\n"


def test_a_call_that_is_no_longer_needed_stops(make_cluster, program, walk):
    cluster = make_cluster(1, "--threads=2")
    job = cluster.submit(walk, program(PRELUDE + """main = do
  [n] <- map read <$> getArgs
  putStrLn (let waste = walk 300 (-1) n in waste `par` (walk 0 500 n `pseq` take (n - 1) waste))
  putStrLn (walk 0 (-1) n)
"""), "--", 1)
    wait_for(lambda: cluster.status(job)["stats"].get("sparks_wasted"), "the call to be dropped")
    wait_for(lambda: cluster.status(job)["progress"]["live_bytes"] < 100 << 20, "its memory to be freed")


def test_calls_that_fit_only_one_at_a_time_all_end(make_cluster, program, walk):
    cluster = make_cluster(1, "--threads=4", "--node-memory=256M")
    job = cluster.submit("--time-limit=120", walk, program(WALKS), "--", 8, 150, 50)
    assert cluster.ok("result", "--wait", job) == walks(8, 50)
    assert cluster.status(job)["stats"]["later_runs"] == 0


def test_a_call_that_fits_no_node_fails_the_job_for_memory(cluster, program, walk):
    for command in ("eval", "run"):
        message = cluster.fails(1, command, "--memory=128M", walk, program(WALKS), "--", 2, 200, 1)
        assert "out of memory" in message and "kernel" in message


def test_a_search_passes_over_a_call_that_never_ends(cluster, program, walk):
    main = program(PRELUDE + """bound n = if n == 2 then length (walk 0 (-1) n) else n
main = print (minimiseSorted bound (> 0) (\\n -> if n == 0 then [length (take 1 (walk 0 20 n)), 2] else []) 0)
""")
    assert cluster.ok("eval", walk, main) == cluster.ok("run", "--time-limit=60", walk, main) == "Just 1\n"


@pytest.mark.parametrize("victim", ["root", "other"])
def test_calls_run_again_after_a_loss(make_cluster, program, walk, switches, victim):
    cluster = make_cluster(3, **switches)
    job = cluster.submit("--time-limit=150", "--snapshot-every=0.1", walk, program(WALKS), "--", 9, 1, 300)
    wait_for_a_call(cluster, job)
    wait_for(lambda: cluster.status(job)["stats"].get("snapshots"), "a snapshot")
    root = cluster.status(job)["root"]
    cluster.kill(root if victim == "root" else next(name for name in cluster.node_names() if name != root))
    assert cluster.status(job)["state"] in ("queued", "running")
    assert cluster.ok("result", "--wait", job) == walks(9, 300)
    assert victim != "root" or cluster.status(job)["stats"]["rollbacks"] > 0
