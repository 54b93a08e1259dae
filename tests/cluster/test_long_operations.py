"""Single operations on huge Integers, which have no safe points."""

import os
import signal
from contextlib import suppress
from pathlib import Path

from harness import ENDLESS, EXAMPLES, children_of, is_running, wait_for, workers_of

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
# In these three, only the greatest common divisors are long enough for a process.
NOISE = """import Control.Parallel.Strategies
import Data.Bits
noise :: Int -> Int -> Integer
noise 0 seed = (toInteger seed + 2) ^ 1500 `mod` (bit 2048 - 1557)
noise depth seed = noise (depth - 1) (2 * seed) `shiftL` (1024 `shiftL` depth) + noise (depth - 1) (2 * seed + 1)
"""
SHORT_OPERATION = NOISE + "main = print (gcd (6 * noise 14 1) (6 * noise 14 2) `gcd` 6)\n"
ONE_ENDLESS_OPERATION = NOISE + "main = print (gcd (noise 16 1) (noise 16 2))\n"
THREE_ENDLESS_OPERATIONS = NOISE + """a = noise 16 1
b = noise 16 2
main = a `seq` b `seq` print (parMap rseq (\\k -> gcd (a + k) b) [1, 2, 3])
"""
RESIDUES = """import Control.Parallel.Strategies
import Data.Bits
import System.Environment
main = do
  [e] <- map read <$> getArgs
  let m = bit e - 1 :: Integer
  m `seq` print (sum (parMap rseq (\\k -> m `mod` toInteger (2 * k * e + 1)) [1 .. 100]))
"""


def processor_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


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


def test_the_death_of_its_process_costs_only_time(make_cluster, program):
    cluster = make_cluster(1, "--node-memory=1G")
    node = cluster.members()["node0"]["pid"]
    job = cluster.submit("--time-limit=150", program(SHORT_OPERATION))

    def has_ended():
        for child in operations_on(node):
            with suppress(ProcessLookupError):
                os.kill(child, signal.SIGKILL)
        return cluster.status(job)["state"] not in ("queued", "running")

    wait_for(has_ended, "the job to end", seconds=160)
    assert cluster.ok("result", job) == "6\n"
    assert cluster.status(job)["stats"]["later_runs"] == 0
    assert "the process of a long operation has died" in cluster.ok("log", job)


def test_one_leaves_other_users_their_share(make_cluster, program):
    cluster = make_cluster(1, "--node-memory=2G")
    node = cluster.members()["node0"]["pid"]
    cluster.submit("--user=ada", "--time-limit=150", program(ONE_ENDLESS_OPERATION))
    operation, = wait_for(lambda: operations_on(node), "an operation to begin")
    other = cluster.submit("--user=bob", "--time-limit=150", *ENDLESS)
    wait_for(lambda: cluster.status(other)["stats"].get("work_seconds", 0) > 2, "the other job to get on")
    assert is_running(operation)


def test_those_of_every_thread_count_as_processor_time(make_cluster, program):
    cluster = make_cluster(1, "--threads=3", "--node-memory=4G")
    node = cluster.members()["node0"]["pid"]
    job = cluster.submit("--time-limit=150", program(THREE_ENDLESS_OPERATIONS))
    wait_for(lambda: len(operations_on(node)) == 3, "the operations to begin")
    counted = cluster.status(job)["stats"]["cpu_seconds"]
    used = sum(map(processor_seconds, operations_on(node)))
    wait_for(lambda: sum(map(processor_seconds, operations_on(node))) > used + 9, "them to work")
    # Two more counts, of which the second was made after that look.
    counts = set()
    wait_for(lambda: counts.add(cluster.status(job)["stats"]["cpu_seconds"]) or len(counts) > 2, "more counts")
    assert max(counts) > counted + 8


def test_those_that_wait_for_a_turn_hold_no_copies(make_cluster, program):
    cluster = make_cluster(1, "--threads=48", "--node-memory=96M", "--log-level=debug")
    bits = 80_000_000
    expected = sum((pow(2, bits, 2 * k * bits + 1) - 1) % (2 * k * bits + 1) for k in range(1, 101))
    assert cluster.ok("run", "--time-limit=150", program(RESIDUES), "--", bits) == f"{expected}\n"
    assert cluster.worker_peak_bytes("node0") < 2 * 96 << 20


def test_the_death_of_its_node_ends_it(make_cluster, program):
    cluster = make_cluster(1)
    node = cluster.members()["node0"]["pid"]
    cluster.submit(program(ENDLESS_OPERATION))
    children = wait_for(lambda: operations_on(node), "an operation to begin")
    cluster.kill("node0")
    wait_for(lambda: not any(map(is_running, children)), "the operation to end", seconds=10)
