"""Lazy pairs whose halves other threads enter, send and spark."""

import pytest
from stress import check_idiom, idiom_names, IDIOMS


def run_often(cluster, times, *arguments):
    command = [IDIOMS, "--", *arguments]
    expected = cluster.ok("eval", *command)
    assert [cluster.ok("run", "--time-limit=120", *command) for _ in range(times)] == [expected] * times
    assert all(member["pid"] for member in cluster.members().values())


# The race itself is in tests/unit/graph/selectors_test.cc.
@pytest.mark.parametrize("idiom", ["parts", "eithers"])
def test_a_large_packet_has_the_right_half_of_each_pair(make_cluster, idiom):
    run_often(make_cluster(2, "--threads=3", "--node-memory=1G"), 3, idiom, 0, 6, 30000)


def test_a_sparked_half_of_a_pair_ends_no_node(make_cluster):
    run_often(make_cluster(1, "--threads=4", "--node-memory=1G"), 5, "halves", 0, 10, 20000)


@pytest.mark.parametrize("part", range(4))
def test_every_idiom_gives_evals_answer_and_some_lose_their_root(make_cluster, part):
    cluster = make_cluster(2, "--threads=3", "--node-memory=1G")
    numbers = range(len(idiom_names()))[part::4]
    assert [check_idiom(cluster, number, strikes=number >= 12) for number in numbers] == [None] * len(numbers)
