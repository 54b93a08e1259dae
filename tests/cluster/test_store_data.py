"""Data that is stored once under a name: put, data and --data."""

import json
import random
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Lazuli, wait_for
from programs import LAZULI
from replica_set import replica_set

MIB = 1 << 20
DIGEST = """import qualified Data.ByteString as B
import System.Environment
main = getArgs >>= mapM_ (\\name -> do
  bytes <- if name == "-" then B.getContents else B.readFile name
  print (B.length bytes, B.foldl' (\\h b -> (256 * h + fromIntegral b) `mod` 1000000007) (0 :: Int) bytes))
"""


def digest(*contents):
    return "".join(f"({len(each)},{int.from_bytes(each, 'big') % 1000000007})\n" for each in contents)


def noise(size, seed=0):
    return random.Random(size + seed).randbytes(size)


def listed(lazuli):
    return [(each["name"], each["version"]) for each in json.loads(lazuli.ok("data", "--json"))]


def stored_mib(replicas):
    return sum(len(value) for key, _, _, value in replicas.settle() if key.startswith(b"C")) // MIB


def user(replicas, name):
    replicas.ok("user", "add", name)
    return Lazuli(LAZULI_CLUSTER=Path(f"{name}.toml").absolute())


@pytest.fixture
def replicas(tmp_path):
    with replica_set(tmp_path) as made:
        yield made


@pytest.fixture
def reading(program):
    """The words that make a job print the digests of some data."""
    main = program(DIGEST)
    return lambda *names: [*(f"--data={name}" for name in names), main, "--", *(name.split("=")[0] for name in names)]


def test_data_of_any_size_is_read_beside_files_and_input(replicas, reading):
    contents = {f"in/{size}": noise(size) for size in (0, 7, 16385, MIB, MIB + 5, 2 * MIB + 70_001)}
    for name, data in contents.items():
        assert replicas.ok("put", f"./{name}", "-", input=data) == f"{name}=1\n"
    Path("file").write_bytes(noise(MIB + 3))
    for command in (["run", "--time-limit=60"], ["eval"]):
        assert (replicas.ok(*command, "--file=file", *reading(*contents), "file", "-", input=b"input")
                == digest(*contents.values(), noise(MIB + 3), b"input"))


def test_a_lazy_string_has_the_same_chunks_wherever_it_is_read(replicas, program):
    replicas.ok("put", "t", "-", input=noise(MIB + 40_000))
    main = program("import qualified Data.ByteString as B\nimport qualified Data.ByteString.Lazy as L\n"
                   'main = L.readFile "t" >>= print . map B.length . L.toChunks\n')
    for command in (["run", "--time-limit=60"], ["eval"]):
        assert json.loads(replicas.ok(*command, "--data=t", main)) == [32752] * 33 + [7760]


def test_an_encoded_value_is_decoded_from_data(replicas, program):
    main = program('import Data.Binary\nmain = decodeFile "t" >>= \\x -> print (x :: (Bool, Word16))\n')
    replicas.ok("put", "t", "-", input=b"\1\1\2")
    assert replicas.ok("run", "--time-limit=60", "--data=t", main) == "(True,258)\n"
    replicas.ok("put", "t", "-", input=b"\1\1")
    assert "not enough bytes" in replicas.fails(1, "eval", "--data=t", main)


def test_a_result_becomes_data_that_is_stored_once(replicas, reading, program):
    table = noise(3 * MIB + 9)
    copier = program("import qualified Data.ByteString as B\nmain = B.interact id\n", "Copy.hs")
    replicas.call("run", "--time-limit=60", "--id=maker", copier, input=table)
    assert replicas.ok("put", "t", "--job", "maker") == "t=1\n"
    replicas.ok("delete", "maker")
    assert replicas.ok("put", "t", "-", input=table) == "t=1\n"
    replicas.ok("prune", "--older-than", 0)
    for _ in range(3):
        assert replicas.ok("run", "--time-limit=60", *reading("t")) == digest(table)
    assert stored_mib(replicas) == 3


def test_a_job_keeps_its_version_until_it_is_deleted_itself(replicas, reading):
    old, new = noise(2 * MIB), noise(MIB)
    replicas.stop("node")
    replicas.ok("put", "t", "-", input=old)
    first, second = (replicas.submit("--time-limit=60", "--id", key, *reading("t")) for key in "ab")
    assert replicas.ok("put", "t", "-", input=new) == "t=2\n"
    assert replicas.submit("--id=a", *reading("t=1")) == first
    third = replicas.submit("--time-limit=60", "--id=a", *reading("t"))
    assert listed(replicas) == [("t", 1), ("t", 2)]
    replicas.ok("data", "--delete", "t")
    replicas.ok("prune", "--older-than", 0)
    assert listed(replicas) == []
    assert "there is no data t" in replicas.fails(1, "submit", *reading("t"))
    assert "has been deleted" in replicas.fails(1, "submit", *reading("t=1"))
    replicas.node()
    assert "".join(replicas.ok("result", "--wait", job) for job in (first, second, third)) == digest(old, old, new)
    assert replicas.status(first)["data"] == {"t": 1}
    replicas.ok("delete", first)
    replicas.ok("delete", third)
    assert stored_mib(replicas) == 2
    replicas.ok("get", second, "again")
    replicas.ok("delete", second)
    assert stored_mib(replicas) == 0
    environment = replicas.environment | {"PATH": f"{Path(LAZULI).parent}:/usr/bin:/bin"}
    assert subprocess.check_output(["again/run.sh"], env=environment, text=True, timeout=120) == digest(old)
    assert replicas.ok("put", "t", "-", input=new) == "t=3\n"


def test_only_shared_data_serves_other_users(replicas, reading):
    ada, bob = user(replicas, "ada"), user(replicas, "bob")
    ada.ok("put", "t", "-", input=b"mine")
    assert listed(bob) == []
    for command in ("submit", "eval"):
        assert "there is no data t" in bob.fails(1, command, *reading("t"))
    ada.ok("put", "--shared", "t", "-", input=b"ours")
    assert (listed(bob), listed(replicas)) == ([("t", 2)], [("t", 1), ("t", 2)])
    assert "not shared" in bob.fails(1, "submit", *reading("t=1"))
    assert "belongs to ada" in bob.fails(1, "put", "t", "-")
    assert "belongs to ada" in bob.fails(1, "data", "--delete", "t")
    assert bob.ok("eval", *reading("t")) == digest(b"ours")
    assert bob.ok("run", "--time-limit=60", "--id=his", *reading("t")) == digest(b"ours")
    ada.ok("data", "--delete", "t=2")
    bob.ok("get", "his", "again")
    assert Path("again/t").read_bytes() == b"ours"
    assert ada.ok("eval", *reading("t")) == digest(b"mine")


def test_data_outlives_a_lost_replica_and_the_wiping_of_each(replicas, reading):
    table = noise(3 * MIB + 1)
    replicas.stop(2, how=signal.SIGKILL)
    replicas.ok("put", "t", "-", input=table)
    assert replicas.ok("eval", *reading("t")) == digest(table)
    replicas.stop(0, how=signal.SIGKILL)
    shutil.rmtree(replicas.data(0))
    replicas.up(0, 2)
    replicas.replace(1)
    replicas.replace(2)
    replicas.stop(0, how=signal.SIGKILL)
    assert replicas.ok("run", "--time-limit=60", *reading("t")) == digest(table)


def test_a_job_that_races_a_deletion_has_its_data_or_is_refused(replicas, reading):
    replicas.stop("node")
    expected = {}
    for seed in range(4):
        table = noise(MIB, seed)
        replicas.ok("put", "t", "-", input=table)
        commands = [["submit", "--time-limit=60", *reading("t")]] * 10
        commands.insert(2 * seed + 2, ["data", "--delete", "t"])
        with ThreadPoolExecutor(6) as pool:
            for done in pool.map(lambda words: replicas.call(*words), commands):
                assert done.returncode == 0 or b"data" in done.stderr, done.stderr
                expected |= {job: digest(table) for job in done.stdout.decode().split()}
    replicas.node()
    assert expected == {job["id"]: replicas.ok("result", "--wait", job["id"])
                        for job in json.loads(replicas.ok("jobs", "--json"))}
    replicas.ok("prune", "--older-than", 0)
    assert stored_mib(replicas) == 0


def test_a_resumed_job_inherits_data_that_has_been_deleted(replicas, program):
    main = program('main = readFile "t" >>= \\text -> print (until (< 0) (\\n -> (n + 1) `mod` 9999) (length text))\n')
    replicas.ok("put", "t", "-", input=b"x" * MIB)
    job = replicas.submit("--time-limit=150", "--data=t", main)
    wait_for(lambda: any(key.startswith(b"Z") for key, *_ in replicas.records(0) or ()), "a snapshot", 140)
    replicas.ok("cancel", job)
    replicas.stop("node")
    replicas.ok("data", "--delete", "t")
    heir = replicas.ok("resume", job, "--time-limit=60").strip()
    replicas.ok("delete", job)
    replicas.ok("get", heir, "again")
    assert Path("again/t").read_bytes() == b"x" * MIB
    replicas.ok("cancel", heir)
    replicas.ok("delete", heir)
    assert stored_mib(replicas) == 0


def test_a_node_keeps_its_cache_and_mends_it(replicas, reading):
    def chunks_after_a_job():
        assert replicas.ok("run", "--time-limit=60", *reading("t")) == digest(table)
        return {path: path.stat().st_mtime_ns for path in replicas.folder.glob("node/**/data-cache/*")}

    table = noise(3 * MIB)
    replicas.ok("put", "t", "-", input=table)
    cached = chunks_after_a_job()
    assert len(cached) == 4
    replicas.stop("node")
    replicas.node()
    assert chunks_after_a_job() == cached
    for path in cached:
        path.write_bytes(path.read_bytes()[::-1])
    assert chunks_after_a_job().keys() == cached.keys()
    replicas.stop("node")  # It still has a sound copy in memory.
    replicas.node()
    assert chunks_after_a_job().keys() == cached.keys()
    wait_for(lambda: replicas.log("node").count("does not match its hash") == 4, "the node to tell of the damage")


def test_deleted_data_leaves_a_nodes_cache_with_its_last_job(replicas, reading):
    def cached():
        return len(list(replicas.folder.glob("node/**/data-cache/*")))

    for name in ("gone", "kept"):
        replicas.ok("put", name, "-", input=noise(MIB))
        replicas.ok("run", "--time-limit=60", "--id", name, *reading(name))
        replicas.ok("data", "--delete", name)
    assert cached() == 4
    replicas.stop("node")
    replicas.ok("delete", "gone")
    replicas.node()
    wait_for(lambda: cached() == 2, "the node to remove the data")


def test_wrong_usage_is_refused_at_once(replicas, program):
    main = program(DIGEST)
    for words in (["put", "t"], ["put", "t=1", main], ["put", "t", main, "--job=a"], ["put", "t", "missing"],
                  ["data", "--delete"], ["run", "--data=t=0", main], ["run", "--data=t=1", "--data=t=2", main],
                  ["run", "--data=t", "--file-as", "t", main, main]):
        replicas.fails(2, *words)
    assert "control character" in replicas.fails(1, "put", "a\nb", main)
    with open("huge", "wb") as huge:
        huge.truncate(5 << 30)
    assert "4 GiB" in replicas.fails(69, "put", "t", "huge")
    assert listed(replicas) == []
