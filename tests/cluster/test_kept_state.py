"""What must stay out of kept work and deposits, and what a node does with a record that it cannot read."""

import hashlib
from pathlib import Path

import pytest
from harness import is_running, wait_for

PROGRAMS = Path(__file__).parent / "programs"


def wait_until_kept(cluster, job, count):
    """Returns the job's status. It may also have ended first."""
    def ready():
        status = cluster.status(job)
        return (status["state"] == "saved" or status["stats"].get("results_kept", 0) >= count) and status
    return wait_for(ready, "results to be kept", seconds=150)


def are_alive(cluster, *but):
    return all(member["pid"] for name, member in cluster.members().items() if name not in but)


# A key of the first run names another counter if the second has given out as many, and otherwise none.
@pytest.mark.parametrize("counters, kept", [(10_000, 120), (100_000, 60)], ids=["node-1,graph-1", "node-2"])
def test_no_reference_is_recalled_after_the_roots_death(make_cluster, counters, kept):
    cluster = make_cluster(3, "--threads=1", "--node-memory=1G")
    command = [PROGRAMS / "Counters.hs", "--", counters, 600, 1_000_000]
    expected = cluster.ok("eval", *command)

    def recalls_after_a_kill():
        """The job may end before the kill, which shows nothing."""
        cluster.up()
        job = cluster.submit("--time-limit=150", *command)
        victims = [status["root"] for status in [wait_until_kept(cluster, job, kept)] if status["state"] == "running"]
        cluster.kill(*victims)
        wait_for(lambda: cluster.status(job)["state"] in ("saved", "failed") or not are_alive(cluster, *victims),
                 "the job to end", seconds=150)
        assert are_alive(cluster, *victims)
        assert cluster.ok("result", job) == expected
        return cluster.status(job)["stats"].get("results_recalled", 0) > 0

    wait_for(recalls_after_a_kill, "a run that recalls results", seconds=150)


@pytest.mark.parametrize("cells", ["first", "all"])
def test_graph_2_a_full_node_keeps_its_mutable_arrays(make_cluster, cells):
    cluster = make_cluster(4, "--threads=1", "--node-memory=64M")
    command = [PROGRAMS / "Rows.hs", "--", cells, 780, 10_000]
    assert cluster.ok("run", "--time-limit=150", *command) == cluster.ok("eval", *command)
    assert are_alive(cluster)


def varint(data, at):
    """The number, and where it ends."""
    end = next(i for i in range(at, len(data)) if data[i] < 0x80) + 1
    return sum((byte & 0x7f) << 7 * i for i, byte in enumerate(data[at:end])), end


def spoil_results(path):
    """Makes each result an array that is longer than its record, under a right checksum. See node/kept_shelf.h."""
    data, at = bytearray(path.read_bytes()), len("LZKW") + 1
    while at + 10 < len(data):
        size, start = varint(data, at)
        at = start + size + 32
        if at > len(data):
            break
        record = start
        while record < start + size:
            length, result = varint(data, varint(data, record)[1] + 16)
            record = result + length
            if length >= 2:
                data[result:result + 2] = b"\x03\x7f"
        data[start + size:at] = hashlib.sha256(data[start:start + size]).digest()
    path.write_bytes(data)


ENDLESS_ROUNDS = """
import Control.Parallel.Strategies
slow :: Int -> Int -> Int
slow 0 x = x
slow k x = slow (k - 1) $! (x * 1103515245 + 12345) `mod` 2147483647
main = print (sum [sum (parMap rseq (slow 2000000) [n .. n + 49]) | n <- [0, 50 ..]])
"""


# Also K12: whatever one job's data trips, the node serves the others.
@pytest.mark.parametrize("threads", [1, 4])
def test_node_9_an_exception_fails_its_job_and_the_node_goes_on(make_cluster, program, threads):
    cluster = make_cluster(1, "--threads", threads, "--node-memory=1G")
    job = cluster.submit("--time-limit=170", program(ENDLESS_ROUNDS))

    def files():
        return list(cluster.folder.glob("**/kept/*"))

    wait_for(lambda: any(path.stat().st_size > 1000 for path in files()), "records on the disk", seconds=150)
    first = cluster.members()["node0"]["pid"]
    cluster.kill("node0")
    wait_for(lambda: not is_running(first), "the node to end")
    for path in files():
        spoil_results(path)
    cluster.restart("node0")
    wait_for(lambda: cluster.status(job)["state"] == "failed" or not are_alive(cluster), "the job to fail")
    assert are_alive(cluster)
    assert "internal error on node0" in cluster.status(job)["error"]
    assert cluster.ok("run", program("main = print 1", "One.hs")) == "1\n"
