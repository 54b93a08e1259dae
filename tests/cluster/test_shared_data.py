"""Stored data that the sparks of a job read on several nodes."""

import random

from harness import wait_for

MIB = 1 << 20
# Every spark reads all of the table, and gives back a slice of it. The work is for the sparks to spread.
SEARCH = """import Control.Parallel.Strategies
import qualified Data.ByteString as B
import Data.List (foldl')
import System.Environment
main = do
  [parts] <- getArgs
  table <- B.readFile "t"
  let digest = B.foldl' (\\h b -> (256 * h + fromIntegral b) `mod` 1000000007) (0 :: Int)
      part p = let h = digest (B.drop p table) in h `seq` (h, B.take 3 (B.drop (h `mod` 1000000) table))
  mapM_ (\\(h, slice) -> print (h, digest slice)) (parMap rdeepseq part [1 .. read parts])
"""


def expected(table, parts):
    lines, h, power = [], int.from_bytes(table, "big") % 1000000007, pow(256, len(table) - 1, 1000000007)
    for byte in table[:parts]:
        h, power = (h - byte * power) % 1000000007, power * pow(256, -1, 1000000007) % 1000000007
        lines.append(f"({h},{int.from_bytes(table[h % 1000000:][:3], 'big')})\n")
    return "".join(lines)


def cached(cluster):
    return list(cluster.folder.glob("data/node*/**/data-cache/*"))


def search(cluster, main, table, parts=60):
    job = cluster.submit("--time-limit=100", "--data=t", main, "--", parts)
    assert cluster.ok("result", "--wait", job) == expected(table, parts)
    return cluster.status(job)["stats"]


def warm(cluster, main, table):
    """Runs searches until every node has all chunks and their list."""
    def is_warm():
        assert search(cluster, main, table)["graph_bytes_sent"] < MIB
        return len(cached(cluster)) == 3 * (1 + len(table) // MIB)

    wait_for(is_warm, "every node to read the data", 200)


def test_a_job_maps_its_file_so_that_neither_snapshots_nor_a_cache_that_is_cut_short_touch_it(make_cluster, program):
    cluster, main, table = make_cluster(3, "--threads", 1), program(SEARCH), random.Random(2).randbytes(2 * MIB + 5)
    cluster.ok("put", "t", "-", input=table)
    job = cluster.submit("--time-limit=200", "--data=t", main, "--", 400)

    def is_mapped_and_saved():
        stats = cluster.status(job)["stats"]
        return stats.get("mapped_bytes") and stats.get("snapshots")

    wait_for(is_mapped_and_saved, "the file to be mapped")
    for path in cached(cluster):
        path.write_bytes(b"")
    assert cluster.ok("result", "--wait", job) == expected(table, 400)
    stats = cluster.status(job)["stats"]
    assert stats["snapshot_bytes"] < len(table) and not stats["later_runs"]


def test_nodes_read_their_own_copies_whatever_becomes_of_them(make_cluster, program):
    cluster, main, table = make_cluster(3, "--threads", 1), program(SEARCH), random.Random(1).randbytes(4 * MIB + 5)
    cluster.ok("put", "t", "-", input=table)
    warm(cluster, main, table)
    stats = search(cluster, main, table)
    assert stats["graph_bytes_sent"] < MIB and "data_bytes_sent" not in stats

    for number, path in enumerate(cached(cluster)):
        path.write_bytes(path.read_bytes()[::-1]) if number % 2 else path.unlink()
    search(cluster, main, table)

    newer = table[::-1]
    cluster.ok("put", "t", "-", input=newer)
    job = cluster.submit("--time-limit=100", "--data=t=1", main, "--", 200)
    cluster.ok("data", "--delete", "t=1")
    search(cluster, main, newer)
    assert cluster.ok("result", "--wait", job) == expected(table, 200)
