"""A quick set of the runs of stress.py, and a search that takes all the memory that it can."""

import re
from pathlib import Path

import pytest
from harness import wait_for
from stress import check


@pytest.mark.parametrize("first, nodes, threads, nursery",
                         [(0, 1, 32, 4096), (32, 1, 8, 0), (64, 4, 8, 4096), (96, 2, 3, 65536)])
def test_threads_give_evals_outcome(make_cluster, first, nodes, threads, nursery):
    cluster = make_cluster(nodes, "--threads", threads, LAZULI_NURSERY_BYTES=nursery)
    assert [check(cluster, number) for number in range(first, first + 32)] == [None] * 32


@pytest.mark.parametrize("first, nodes, threads, nursery", [(128, 1, 8, 4096), (144, 2, 3, 0)])
def test_threads_that_always_use_edens_give_evals_outcome(make_cluster, first, nodes, threads, nursery):
    cluster = make_cluster(nodes, "--threads", threads, LAZULI_NURSERY_BYTES=nursery, LAZULI_SWITCHES="+edens")
    assert [check(cluster, number) for number in range(first, first + 16)] == [None] * 16


FORK = """
import Control.Parallel.Strategies
go :: Int -> Int
go n = sum (parMap rseq go [2 * n, 2 * n + 1])
main = print (go 1)
"""


@pytest.mark.parametrize("threads", [1, 8])
def test_a_search_without_a_base_case_fails_alone_and_its_memory_goes_back(make_cluster, program, threads):
    cluster = make_cluster(1, "--threads", threads, "--node-memory", "512M", "--log-level=debug")
    status = Path(f"/proc/{cluster.members()['node0']['pid']}/status")

    def mebibytes(name):
        return int(re.search(rf"{name}:\s*(\d+)", status.read_text())[1]) // 1024

    assert "out of memory" in cluster.fails(1, "run", program(FORK))
    # The limit is on what is live, and the process has nurseries besides.
    assert cluster.peak_bytes("node0") < (512 + 64) << 20
    wait_for(lambda: mebibytes("VmRSS") < 64, "the memory to go back")
    assert cluster.ok("run", program("main = print 1")) == "1\n"
