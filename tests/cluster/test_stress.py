"""A quick set of the runs of stress.py."""

import pytest
from stress import check


@pytest.mark.parametrize("first, nodes, threads, nursery",
                         [(0, 1, 32, 4096), (32, 1, 8, 0), (64, 4, 8, 4096), (96, 2, 3, 65536)])
def test_threads_give_evals_outcome(make_cluster, first, nodes, threads, nursery):
    cluster = make_cluster(nodes, "--threads", threads, LAZULI_NURSERY_BYTES=nursery)
    assert [check(cluster, number) for number in range(first, first + 32)] == [None] * 32
