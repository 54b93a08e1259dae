"""What the store's services make of names, repeats, old records and one damaged replica."""

import json
import random
import re
import shutil
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from harness import Lazuli, wait_for
from test_store_disks import folder_of, kill_and_wait, REPLICAS

COUNT = "main = interact (show . length)\n"
HELLO = 'main = putStrLn "hello"\n'
PAGE_BYTES = 16384


def first_answer(client, *words):
    """A replica may refuse while it starts or mends."""
    def answer():
        done = client.call(*words)
        assert done.returncode in (0, 69), done.stderr
        return done.returncode == 0 and [done.stdout.decode()]
    return wait_for(answer, "an answer")[0]


def load(cluster, dump):
    cluster.down()
    for name in REPLICAS:
        shutil.rmtree(folder := folder_of(cluster, name))
        folder.mkdir()
        with closing(sqlite3.connect(folder / "store.db")) as database:
            database.executescript(Path(__file__).with_name(dump).read_text())


def test_one_job_from_two_files_at_once_runs_once(make_cluster, program):
    cluster = make_cluster(1)
    paths = [program(COUNT, name) for name in ("Search.hs", "Copy.hs")]
    for path in paths:
        cluster.ok("run", path)
    for key in range(8):
        clients = [cluster.start("submit", f"--id=k{key}", f"--label={path.name}", path, stdin=subprocess.PIPE)
                   for path in paths]
        # More than a pipe holds, so both have come as far as their input when this ends.
        for client in clients:
            client.stdin.write(bytes(100_000))
            client.stdin.flush()
        with ThreadPoolExecutor() as pool:
            replies = list(pool.map(lambda client: client.communicate(timeout=60), clients))
        assert [client.returncode for client in clients] == [0, 0], replies
        firsts = [path.name for path, (_, message) in zip(paths, replies) if b"earlier job" not in message]
        assert firsts == [cluster.status(f"k{key}")["label"]]
        assert cluster.ok("result", "--wait", f"k{key}") == "100000"


def test_a_key_is_never_taken_for_another_jobs_id(make_cluster, program):
    cluster = make_cluster(1)
    hello = program(HELLO)
    other = cluster.submit(hello)
    cluster.ok("result", "--wait", other)
    key = other[:8]
    cluster.ok("run", "--id", key, program(COUNT, "Count.hs"))
    cluster.ok("delete", key)
    assert "there is no job" in cluster.fails(1, "delete", key)
    assert cluster.ok("result", other[:9]) == "hello\n"


def test_the_operators_deleted_key_is_not_taken_for_a_users(make_cluster, program):
    cluster = make_cluster(1)
    for user in ("operator", "ada"):
        cluster.ok("run", "--id=k", f"--user={user}", program(HELLO))
    cluster.ok("delete", "k")
    assert "there is no job" in cluster.fails(1, "delete", "k")
    assert [job["user"] for job in json.loads(cluster.ok("jobs", "--json"))] == ["ada"]


def test_an_incomplete_look_up_names_no_job(make_cluster, program):
    cluster = make_cluster(1)
    kill_and_wait(cluster, "replica1", "replica2")
    cluster.restart("replica1")
    job = first_answer(cluster, "submit", program(HELLO)).strip()
    assert cluster.ok("result", "--wait", job) == "hello\n"
    for command in ("result", "delete"):
        assert "third replica" in cluster.fails(69, command, job[:8])
    assert cluster.ok("result", job) == "hello\n"


def test_prunes_do_not_stop_each_other(make_cluster, program):
    cluster = make_cluster(1)
    hello = program(HELLO)
    for job in [cluster.submit(hello) for _ in range(30)]:
        cluster.ok("result", "--wait", job)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda _: cluster.ok("prune", "--older-than=0"), range(4)))
    assert cluster.ok("jobs", "--ids") == ""


@pytest.mark.parametrize("command", ["run", "eval"])
def test_a_file_comes_before_a_pushed_module_only_for_the_programs_own_imports(cluster, program, tmp_path, command):
    top, middle, base, extra = (f"{name}Of{command}" for name in ("Top", "Middle", "Base", "Extra"))

    def module(folder, name, *imports):
        text = " ++ ".join([f'"{folder} "', *(f"{each}.origin" for each in imports)])
        lines = [f"module {name} where", *(f"import qualified {each}" for each in imports), f"origin = {text}"]
        return program("\n".join(lines) + "\n", f"{folder}/{name}.hs")

    for name, *imports in [(base,), (extra,), (middle, base), (top, middle)]:
        cluster.ok("push", module("pushed", name, *imports))
    main = program(f"import {top}\nmain = putStr origin\n", "beside/Main.hs")
    module("far", base)
    far = ["-i", tmp_path / "far"]
    program("this is no module", f"beside/{middle}.hs")
    assert cluster.ok(command, *far, main) == "pushed pushed pushed "
    module("beside", middle, base)
    module("beside", top, middle)
    assert cluster.ok(command, *far, main) == "beside beside far "
    module("beside", base, extra)
    assert cluster.ok(command, *far, main) == "beside beside beside pushed "
    assert cluster.ok(command, f"--pin={top}=1", main) == "pushed pushed pushed "


def test_the_age_of_a_job_with_one_clocks_stamp_counts_from_the_first_prune(make_cluster):
    cluster = make_cluster(1)
    load(cluster, "store_version_1.sql")
    cluster.up()
    cluster.ok("result", "--wait", "7495d874")
    cluster.ok("prune", "--older-than=0.01")
    assert len(cluster.ok("jobs", "--ids").split()) == 3
    wait_for(lambda: cluster.ok("prune", "--older-than=0.000001") + cluster.ok("jobs", "--ids") == "", "them to age")


def test_keys_that_were_never_stored_name_their_jobs(make_cluster, program):
    cluster = make_cluster(1)
    load(cluster, "store_without_keys.sql")
    cluster.up()
    cluster.ok("run", "--user=ada", "--id=nightly", program(HELLO))
    assert cluster.ok("result", "nightly") == "old answer"
    cluster.ok("delete", "nightly")
    assert "there is no job" in cluster.fails(1, "delete", "nightly")
    assert [job["user"] for job in json.loads(cluster.ok("jobs", "--json"))] == ["ada", "ada"]
    cluster.ok("run", "--user=ada", "--id=2026", program(HELLO))
    assert "2 jobs have the key 2026" in cluster.fails(2, "result", "2026")


def test_records_of_release_0_3_keep_their_meaning(make_cluster, program, tmp_path, monkeypatch):
    cluster = make_cluster(1)
    load(cluster, "store_release_0_3.sql")
    cluster.up()
    monkeypatch.chdir(tmp_path)
    count = program(COUNT, "Count.hs").name
    cluster.ok("prune", "--uploads")
    for key, data in [("saved", b"hi\n"), ("queued", bytes(16385))]:
        repeat = cluster.call("run", "--user=ada", f"--id={key}", "--label=second", count, input=data)
        assert (repeat.stdout.decode(), b"earlier job" in repeat.stderr) == (str(len(data)), True), repeat.stderr
        assert cluster.status(key)["label"] == "first"
    cluster.ok("get", "queued", tmp_path / "got")
    assert (tmp_path / "got/input").read_bytes() == bytes(16385)
    assert "has been deleted" in cluster.fails(69, "submit", "--id=gone", count, input=b"gone\n")

    use = program("import Top\nmain = print top\n", "Use.hs")
    assert [cluster.ok("run", *pin, use) for pin in ([], ["--pin=Top=1"])] == ["200\n", "100\n"]
    base = program("module Base where\nbase = 2 :: Int\n", "lib/Base.hs")
    assert "belongs to ada" in cluster.fails(1, "push", base)
    assert cluster.ok("push", "--user=ada", base) == "Base=2\n"
    assert cluster.ok("push", "--user=ada", program("module Base where\n", "lib/Base.hs")) == "Base=3\n"
    assert json.loads(cluster.ok("user", "list", "--json")) == [
        {"name": "ada", "revoked": False}, {"name": "bob", "revoked": True}]


@pytest.fixture
def store_with_a_past(make_cluster, program):
    """Its scrubber takes some seconds to reach what the test stores."""
    cluster = make_cluster(1)
    data = random.Random(1).randbytes(6_000_000).hex().encode()
    cluster.ok("run", program("main = getContents >>= print . take 1\n"), input=data)
    return cluster


def damage_replica_0(cluster, tmp_path, damage):
    """Returns a client that asks that replica alone."""
    # A start makes the replicas store how far they have merged, so that the next does not compare it all again.
    cluster.down()
    for name in REPLICAS:
        cluster.restart(name)
    first_answer(cluster, "modules")
    cluster.down()
    file = folder_of(cluster, "replica0") / "store.db"
    with closing(sqlite3.connect(file)) as database:
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    damage(file)
    for name in REPLICAS:
        cluster.restart(name)
    alone = tmp_path / "alone.toml"
    alone.touch(0o600)
    text, changes = re.subn(r"(replicas = \[[^,]*),[^]]*", r"\1", (cluster.folder / "cluster.toml").read_text())
    assert changes == 1
    alone.write_text(text)
    return Lazuli(LAZULI_CLUSTER=alone)


def wait_until_replica_0_has(cluster, prefix, count):
    def has_them():
        with closing(sqlite3.connect(f"file:{folder_of(cluster, 'replica0')}/store.db?mode=ro", uri=True)) as database:
            return sum(key.startswith(prefix) for key, in database.execute("SELECT key FROM records")) == count
    wait_for(has_them, "replica0 to have the records")


def test_a_bit_in_one_index_hides_no_job_and_loses_no_input(store_with_a_past, program, tmp_path):
    cluster = store_with_a_past
    kill_and_wait(cluster, "node0")
    sizes = {cluster.submit(program(COUNT), input=bytes(size)): size for size in range(20_000, 20_008)}
    wait_until_replica_0_has(cluster, b"J", 9)

    def flip_a_key_in_the_index(file):
        data = bytearray(file.read_bytes())
        places = [found.start() for found in re.finditer(re.escape(b"J" + bytes.fromhex(sorted(sizes)[2])), data)]
        index_leaf = 10
        for place in (in_index := [place for place in places if data[place - place % PAGE_BYTES] == index_leaf]):
            data[place] ^= 1
        assert in_index
        file.write_bytes(data)

    client = damage_replica_0(cluster, tmp_path, flip_a_key_in_the_index)
    first_answer(client, "prune", "--uploads")
    assert set(sizes) < set(first_answer(client, "jobs", "--ids").split())
    cluster.up()
    assert {job: int(cluster.ok("result", "--wait", job)) for job in sizes} == sizes


def test_a_bit_in_one_rank_gives_no_older_module(store_with_a_past, program, tmp_path):
    cluster = store_with_a_past
    for version in (1, 2, 3):
        cluster.ok("push", program(f"module Rate where\nrate = {version} :: Int\n", "lib/Rate.hs"))
    wait_until_replica_0_has(cluster, b"M", 3)

    def lower_the_rank(file):
        with closing(sqlite3.connect(file)) as database, database:
            database.execute("UPDATE records SET rank = 1 WHERE substr(key, 1, 1) = ? AND rank = 3", [b"M"])

    client = damage_replica_0(cluster, tmp_path, lower_the_rank)
    first_answer(client, "get", "Rate", tmp_path / "got")
    assert "rate = 3" in (tmp_path / "got/Rate.hs").read_text()
