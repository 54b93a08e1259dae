"""Single operations on huge Integers, which have no safe points."""

import os
import signal
from contextlib import suppress

from harness import EXAMPLES, children_of, is_running, wait_for, workers_of

# Each line has an operation that is long enough to be done aside.
IDENTITIES = """import Data.Bits (shiftL)
main = do
  let a = (1 `shiftL` 40000000 + 12345) `div` 1000003 :: Integer
      b = a + 3 ^ 100000
      p = negate a * b
      c = a `mod` 3 ^ 5000000
  print (p `mod` 1000000007 == negate (a `mod` 1000000007) * (b `mod` 1000000007) `mod` 1000000007)
  print (p `quot` b == negate a, p `rem` b, (p + 5) `div` b == negate a, (p + 5) `mod` b)
  print (gcd (6 * (c `div` 2 ^ 6000000)) (6 * (c `div` 2 ^ 6000000) + 6))
  print (read (show (negate c)) == negate c)
"""
# A greatest common divisor that takes minutes.
ENDLESS_OPERATION = "main = print (gcd (3 ^ 200000000 + 2) (5 ^ 140000000 + 2) :: Integer)\n"


def operations_on(node):
    return [child for worker in workers_of(node) for child in children_of(worker)]


def test_they_give_the_right_answers(cluster, program):
    for command in ("eval", "run"):
        assert cluster.ok(command, program(IDENTITIES)) == "True\n(True,0,True,5)\n6\nTrue\n"


def test_one_holds_up_neither_other_jobs_nor_its_own_end(make_cluster, program):
    cluster = make_cluster(1)
    node = cluster.members()["node0"]["pid"]
    job = cluster.submit(program(ENDLESS_OPERATION))
    wait_for(lambda: operations_on(node), "an operation to begin")
    assert cluster.ok("run", EXAMPLES / "Parallel.hs", "--", "8", "2") == "150\n"
    cluster.ok("cancel", job)
    wait_for(lambda: not operations_on(node), "the operation to end", seconds=10)
    assert "out of time" in cluster.fails(1, "run", "--time-limit=1", program(ENDLESS_OPERATION))


def test_the_death_of_its_process_fails_only_its_job_and_that_of_its_node_ends_it(make_cluster, program):
    cluster = make_cluster(1)
    node = cluster.members()["node0"]["pid"]
    job = cluster.submit(program(ENDLESS_OPERATION))

    def has_failed():
        for child in operations_on(node):
            with suppress(ProcessLookupError):
                os.kill(child, signal.SIGKILL)
        return cluster.status(job)["state"] == "failed"

    wait_for(has_failed, "the job to fail")
    assert cluster.status(job)["cluster_failure"]
    cluster.submit(program(ENDLESS_OPERATION))
    children = wait_for(lambda: operations_on(node), "an operation to begin")
    cluster.kill("node0")
    wait_for(lambda: not any(map(is_running, children)), "the operation to end", seconds=10)
