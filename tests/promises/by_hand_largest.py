"""An input of exactly 4 GiB, the most that the manual allows, and a result as large.

They need 13 GiB of disk, 20 GiB of memory and some minutes, so pytest takes this file only when it is named.
"""

import random
import shutil
import subprocess

import pytest
from harness import Cluster, Lazuli

BLOCK = random.Random(1).randbytes(1 << 19).hex().encode()
BLOCKS = 4096
DIGEST = """
import Data.List
data Digest = Digest !Int !Int
step (Digest n total) byte = Digest (n + 1) (total + fromEnum byte)
main = getContents >>= \\bytes -> case foldl' step (Digest 0 0) bytes of Digest n total -> print (n, total)
"""
REPEAT = f"""
import qualified Data.ByteString.Char8 as B
import Text.Printf
main = B.getContents >>= \\block ->
  mapM_ (\\i -> printf "%04d" i >> B.putStr (B.drop 4 block)) [0 .. {BLOCKS} - 1 :: Int]
"""
SHARE = """
import Control.Parallel.Strategies
import qualified Data.ByteString.Char8 as B
total bytes start = B.foldl' (\\n c -> n + fromEnum c) start bytes - start
main = B.getContents >>= \\bytes -> print (B.length bytes, B.last bytes, sum (parMap rseq (total bytes) [1 .. 8]))
"""
ARRAY = """
import Data.Array.ST
import Data.Array.Unboxed
n = 2 ^ 29 :: Int
table = runSTUArray (newArray (1, n) 1 >>= \\a -> writeArray a n 7 >> return a) :: UArray Int Int
main = let copy = table // [(1, 9)] in print (copy ! n, copy ! 1, table ! 1)
"""
TOTAL = BLOCKS * sum(BLOCK[4:]) + sum(sum(b"%04d" % number) for number in range(BLOCKS))


def blocks():
    return (b"%04d" % number + BLOCK[4:] for number in range(BLOCKS))


@pytest.fixture
def cluster(tmp_path):
    made = Cluster(tmp_path / "cluster")
    made.up("--nodes=1", "--threads=1", "--node-memory=512M")
    yield made
    made.down()
    shutil.rmtree(made.folder)


def test_the_largest_input(cluster, tmp_path):
    (tmp_path / "Main.hs").write_text(DIGEST)
    client = cluster.start("run", "-q", "--time-limit=900", tmp_path / "Main.hs", stdin=subprocess.PIPE)
    client.stdin.writelines(blocks())
    output, errors = client.communicate()
    assert (client.returncode, output.decode()) == (0, f"({4 << 30},{TOTAL})\n"), errors


def test_the_largest_result(cluster, tmp_path):
    (tmp_path / "Main.hs").write_text(REPEAT)
    client = cluster.start("result", "--wait", cluster.submit("--time-limit=900", tmp_path / "Main.hs", input=BLOCK))
    for number, block in enumerate(blocks()):
        assert client.stdout.read(len(block)) == block, number
    assert (client.stdout.read(), client.wait()) == (b"", 0)


def test_the_largest_input_as_one_string_that_crosses_a_link(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    cluster.up("--nodes=2", "--threads=1", "--node-memory=20G")
    try:
        (tmp_path / "Main.hs").write_text(SHARE)
        client = cluster.start("submit", "--time-limit=900", tmp_path / "Main.hs", stdin=subprocess.PIPE)
        client.stdin.writelines(blocks())
        job = client.communicate()[0].decode().strip()
        output = cluster.start("result", "--wait", job).communicate()[0]
        assert output.decode() == f"({4 << 30},'{chr(BLOCK[-1])}',{8 * TOTAL})\n"
        stats = cluster.status(job)["stats"]
        assert stats["graph_bytes_sent"] > 4 << 30 and stats["repairs"] == 0
    finally:
        cluster.down()
        shutil.rmtree(cluster.folder)


def test_the_largest_unboxed_array(tmp_path):
    (tmp_path / "Main.hs").write_text(ARRAY)
    assert Lazuli().ok("eval", "--memory=14G", tmp_path / "Main.hs") == "(7,9,1)\n"
