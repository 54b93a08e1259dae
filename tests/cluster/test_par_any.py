"""`parAny` on real processes, where elements exhaust memory, and what `status` shows of its find."""

import subprocess

import pytest
from known_bugs import known_bug
from programs import LAZULI

HEADER = """
import Control.Parallel.Search
import qualified Data.Set as Set
import System.Environment
hoards, works :: Int -> Bool
hoards k = Set.size (Set.fromList [k ..]) < 0
works k = foldl (\\h i -> (31 * h + i) `rem` 1000003) k [1 .. 20000000] >= 0
"""
BESIDE_HOARDERS = HEADER + "main = print (parAny (\\k -> if k == 3 then works k else hoards k) [1 .. 4])\n"


def test_elements_that_exhaust_memory_do_not_hide_a_true_one_under_eval(program):
    done = subprocess.run([LAZULI, "eval", "--memory=32M", program(BESIDE_HOARDERS)], capture_output=True, timeout=120)
    assert done.stdout == b"True\n", done.stderr


@pytest.mark.parametrize("nodes, threads", [(1, 1), (2, 2)])
def test_elements_that_exhaust_memory_do_not_hide_a_true_one(make_cluster, program, nodes, threads):
    cluster = make_cluster(nodes, f"--threads={threads}", "--node-memory=64M", "--node-disk=0")
    assert cluster.ok("run", program(BESIDE_HOARDERS)) == "True\n"


def test_an_element_that_exhausts_memory_has_not_ended(program):
    source = program(HEADER + 'main = print (parAny id [error "the first", hoards 1, False])\n')
    done = subprocess.run([LAZULI, "eval", "--memory=32M", source], capture_output=True, text=True, timeout=120)
    assert done.returncode == 1 and "out of memory" in done.stderr


def test_an_element_that_needs_the_answer_is_a_loop_once_it_alone_is_left(make_cluster, program):
    source = program(HEADER + 'main = let it = parAny id [not (works 1), it, error "later"] in print it\n')
    assert "<<loop>>" in subprocess.run([LAZULI, "eval", source], capture_output=True, text=True, timeout=120).stderr
    assert "<<loop>>" in make_cluster(2, "--threads=2").fails(1, "run", source)


@pytest.mark.parametrize("elements", ["[it, not it]", '[error "first", works 1 && it]', "False : not it : [it | it]"])
def test_elements_that_need_the_answer_are_a_loop_if_no_other_is_true(make_cluster, program, elements):
    source = program(HEADER + f"main = let it = parAny id ({elements}) in print it\n")
    done = subprocess.run(["prlimit", "--cpu=10", LAZULI, "eval", source], capture_output=True, text=True, timeout=120)
    assert "<<loop>>" in done.stderr
    assert "<<loop>>" in make_cluster(2, "--threads=1").fails(1, "run", "--cpu-limit=10", source)


@known_bug("no search can tell that the other searches in a cycle are stuck too")
def test_two_searches_that_need_each_other_are_a_loop(program):
    source = program(HEADER + "main = let { a = parAny id [b, not b]; b = parAny id [a, not a] } in print a\n")
    done = subprocess.run(["prlimit", "--cpu=3", LAZULI, "eval", source], capture_output=True, text=True, timeout=120)
    assert "<<loop>>" in done.stderr


def test_the_last_find_is_shown_after_the_job(make_cluster, program):
    source = program(HEADER + """
main = do
  targets <- map read <$> getArgs
  mapM_ (\\n -> print (parAnyShowing (\\k -> "\\8730 " ++ show k) (\\k -> k * k == n) [1 .. 99 :: Int])) targets
""")
    cluster = make_cluster(2)
    for targets, found in ([2], None), ([9, 8100, 49, 2], "\u221a 7"):
        job = cluster.submit(source, "--", *targets)
        cluster.ok("result", "--wait", job)
        assert cluster.status(job)["progress"]["found"] == found
    assert "\u221a 7" in cluster.ok("status", job)
