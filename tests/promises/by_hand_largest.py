"""An input and a result of exactly 4 GiB, the most that the manual allows.

They need 13 GiB of disk and some minutes, so pytest takes this file only when it is named.
"""

import random
import shutil
import subprocess

import pytest
from harness import Cluster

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
    total = BLOCKS * sum(BLOCK[4:]) + sum(sum(b"%04d" % number) for number in range(BLOCKS))
    output, errors = client.communicate()
    assert (client.returncode, output.decode()) == (0, f"({4 << 30},{total})\n"), errors


def test_the_largest_result(cluster, tmp_path):
    (tmp_path / "Main.hs").write_text(REPEAT)
    client = cluster.start("result", "--wait", cluster.submit("--time-limit=900", tmp_path / "Main.hs", input=BLOCK))
    for number, block in enumerate(blocks()):
        assert client.stdout.read(len(block)) == block, number
    assert (client.stdout.read(), client.wait()) == (b"", 0)
