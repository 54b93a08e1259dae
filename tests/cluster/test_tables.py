"""Tables on real nodes, with and without faults."""

import json
import re
import signal

import pytest
from harness import REPOSITORY, assert_loss_cost_little, wait_for
from known_bugs import known_bug

BENCH = REPOSITORY / "bench/tables"
ENTRIES = {entry["name"]: entry for entry in json.loads((BENCH / "manifest.json").read_text())}

# Each level takes a while, however quick the machine, so that a fault can come in the middle.
SLOW_LEVELS = """\
import Control.Parallel.Table
import Data.Bits
stir :: Int -> Int -> Int
stir 0 x = x
stir n x = stir (n - 1) (x * 6364136223846793005 `xor` shiftR x 29)
next :: Int -> [Int]
next s = [s + 40000 | s < 60 * 40000, stir 1000 (s + 1) /= 0] ++ [s `div` 2]
main = print [(size level, reduce (+) 0 const level `mod` 1000) | level <- levels next [0 .. 39999]]
"""
SLOW_ANSWER = str([(40000, sum(range(k * 40000, (k + 1) * 40000)) % 1000) for k in range(61)]).replace(" ", "") + "\n"

# The first level posts 320 MB. A node would drop the repeats of plain words as they came.
MUCH_MAIL = """\
import Control.Parallel.Table
next :: Maybe Int -> [Maybe Int]
next (Just s) = [Just (s + 100000 + i `mod` 2) | s < 100000, i <- [1 .. 400]]
main = print [(size level, reduce (+) 0 (const . sum) level) | level <- levels next (map Just [0 .. 99999])]
"""
MUCH_MAIL_ANSWER = f"[(100000,{sum(range(100000))}),(100001,{sum(range(100000, 200001))})]\n"


def run(cluster, name, size):
    entry = ENTRIES[name]
    job = cluster.submit(BENCH / entry["dir"] / "Main.hs", "--", *entry["sizes"][size]["args"])
    assert cluster.ok("result", "--wait", job) == entry["sizes"][size]["expected"]
    return cluster.status(job)["stats"]


def start_slow_levels(cluster, program):
    job = cluster.submit(program(SLOW_LEVELS))
    wait_for(lambda: cluster.status(job)["stats"].get("table_rounds", 0) >= 9, "a few levels")
    return job, cluster.status(job)["root"]


@pytest.fixture
def owners(make_cluster):
    """On a crowded machine a run on one node may win the race, and that has no owners."""
    return make_cluster(8, "--threads=1", LAZULI_SWITCHES="-race,-retreat")


def test_pieces_go_from_owner_to_owner(owners):
    stats = run(owners, "visited", "medium")
    assert stats["table_shards_lent"] > 1000
    assert stats["graph_bytes_sent"] < stats["table_bytes_sent"] / 4


@pytest.mark.parametrize("name", ["protocol", "hot", "heavy", "tail"])
def test_gives_the_answer_of_eval(cluster, owners, name):
    run(cluster, name, "medium")
    assert run(owners, name, "medium")["table_rounds"] > 0


def test_a_small_table_has_no_shards(cluster):
    assert run(cluster, "thousand", "small").get("table_rounds", 0) == 0


def test_pieces_are_taken_from_their_sources_if_their_mail_does_not_fit(make_cluster, program):
    cluster = make_cluster(3, "--threads=1", "--node-disk=0", "--node-memory=128M")
    job = cluster.submit(program(MUCH_MAIL))
    assert cluster.ok("result", "--wait", job) == MUCH_MAIL_ANSWER
    assert cluster.status(job)["stats"]["table_mail_missed"] > 0


def test_mail_that_does_not_fit_goes_to_the_disk(make_cluster, program):
    cluster = make_cluster(3, "--threads=1", "--node-memory=128M")
    job = cluster.submit(program(MUCH_MAIL))
    assert cluster.ok("result", "--wait", job) == MUCH_MAIL_ANSWER
    assert cluster.status(job)["stats"]["later_runs"] == 0


def test_status_shows_the_level(make_cluster, program):
    cluster = make_cluster(2, "--threads=1")
    job = cluster.submit(program(SLOW_LEVELS.replace("s < 60 * 40000, ", "")))
    wait_for(lambda: re.search(r"level [1-9]\d* has 40000 states, found at \d+ a second", cluster.ok("status", job)),
             "a level")
    cluster.ok("cancel", job)


def test_a_dead_nodes_shards_come_back_from_their_spares(make_cluster, program, switches):
    # The victim must own shards. A node that races the job owns none, and nor does any but the root after a retreat.
    words = [*switches.values(), "-race", "-retreat"]
    cluster = make_cluster(4, "--threads=1", LAZULI_SWITCHES=",".join(words))
    job, root = start_slow_levels(cluster, program)
    cluster.kill(next(name for name in cluster.node_names() if name != root))
    assert cluster.ok("result", "--wait", job) == SLOW_ANSWER
    stats = cluster.status(job)["stats"]
    assert_loss_cost_little(stats, switches)
    assert stats["later_runs"] == 1 or stats["table_spares_recalled"] > 0


def test_a_search_outlives_a_pause_and_the_death_of_its_root(make_cluster, program):
    cluster = make_cluster(4, "--threads=1")
    job, root = start_slow_levels(cluster, program)
    other = next(name for name in cluster.node_names() if name != root)
    cluster.pause(other)
    cluster.kill(root)
    cluster.restart(root)
    cluster.resume(other)
    assert cluster.ok("result", "--wait", job) == SLOW_ANSWER


def test_nodes_join_and_leave_during_a_search(make_cluster, program, switches):
    cluster = make_cluster(2, "--threads=1", **switches)
    job, root = start_slow_levels(cluster, program)
    leaver, = set(cluster.node_names()) - {root}
    cluster.up("--nodes", 4)
    cluster.signal(signal.SIGTERM, leaver)
    assert cluster.ok("result", "--wait", job) == SLOW_ANSWER
    assert_loss_cost_little(cluster.status(job)["stats"], switches)


def test_an_array_is_rebuilt_in_little_more_than_its_own_room(cluster, program):
    source = """\
import Control.Parallel.Table
import Data.Array.Unboxed
main = print [a ! 1000000 | a <- keys (fromList [(listArray (1, 1000000) [1 ..] :: UArray Int Int, ())])]
"""
    assert cluster.ok("result", "--wait", cluster.submit("--memory=48M", program(source))) == "[1000000]\n"


def test_a_search_of_several_times_the_nodes_memory_goes_to_their_disks(make_cluster):
    stats = run(make_cluster(2, "--threads=2", "--node-memory=32M", "--node-disk=512M"), "puzzle", "medium")
    assert (stats["later_runs"], stats["disk_bytes_written"] > 32 << 20) == (0, True)


def test_a_table_of_twice_the_nodes_memory_is_made_from_a_list(make_cluster, program):
    cluster = make_cluster(1, "--threads=1", "--node-memory=32M", "--node-disk=600M")
    main = program("import Control.Parallel.Table\nmain = print (size (fromList [(i, i) | i <- [1 .. 2^22 :: Int]]))\n")
    assert cluster.ok("run", "--time-limit=100", main) == "4194304\n"


def test_old_rounds_are_released(make_cluster):
    cluster = make_cluster(2, "--threads=1")
    job = cluster.submit(BENCH / "regroup/Main.hs", "--", "even", 200_000, 40)
    cluster.ok("result", "--wait", job)
    assert cluster.status(job)["stats"]["max_node_live_bytes"] < 40e6


# 32 million pairs, for a table of 16 MB.
REPEATED_KEYS = """\
import Control.Parallel.Table
seeds = fromList [(k, 1) | k <- [1 .. 20000]] :: Table Int Int
main = print (size (regroup (+) (\\k v -> [((k * 1600 + i) `mod` 1000003, v) | i <- [1 .. 1600]]) seeds))
"""


@known_bug("pairs are combined only within their source's shard, until all sources have ended")
def test_regroup_needs_memory_for_its_entries_and_not_its_pairs(cluster, program):
    assert cluster.ok("eval", "--memory=128M", program(REPEATED_KEYS)) == "1000003\n"
