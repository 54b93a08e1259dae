"""Real replicas whose disks are damaged, full or emptied of old jobs."""

import json
import random
import resource
import shutil
import socket
import sqlite3
from contextlib import closing, ExitStack
from pathlib import Path

import pytest
from harness import is_running, metrics_at, wait_for

ECHO = "main = interact id\n"
REPLICAS = ["replica0", "replica1", "replica2"]
BIG = random.Random(1).randbytes(1_600_000).hex().encode()


def folder_of(cluster, name):
    return Path(cluster.members()[name]["data_dir"])


def kill_and_wait(cluster, *names):
    cluster.kill(*names)
    wait_for(lambda: all(cluster.members()[name]["pid"] is None for name in names), "the replicas to die")


def records_in(folder):
    try:
        with closing(sqlite3.connect(f"file:{folder}/store.db?mode=ro", uri=True)) as database:
            database.text_factory = bytes
            return set(database.execute("SELECT key, rank, checksum, value FROM records"))
    except sqlite3.DatabaseError:
        return set()


def flip_bits(folder):
    chance = random.Random(2)
    for path in sorted(folder.glob("store.db*")):
        data = bytearray(path.read_bytes())
        for _ in range(40 if len(data) > 100 else 0):
            data[chance.randrange(100, len(data))] ^= 1 << chance.randrange(8)
        path.write_bytes(data)


def tear(folder):
    for path in folder.glob("store.db*"):
        path.write_bytes(path.read_bytes()[:path.stat().st_size * 2 // 3])


def scramble(folder):
    for path in folder.rglob("*"):
        if path.is_file():
            path.write_bytes(random.Random(3).randbytes(path.stat().st_size))


def claim_a_later_writer(folder):
    with closing(sqlite3.connect(folder / "store.db")) as database:
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    with (folder / "store.db").open("r+b") as file:
        file.seek(18)
        file.write(b"\3")


@pytest.mark.parametrize("damage", [flip_bits, tear, scramble, claim_a_later_writer])
def test_a_damaged_disk_gives_no_wrong_result_and_is_mended(make_cluster, program, damage):
    cluster = make_cluster(1)
    job = cluster.submit(program(ECHO), input=BIG)
    assert cluster.ok("result", "--wait", job).encode() == BIG
    kill_and_wait(cluster, "replica0")
    damage(folder_of(cluster, "replica0"))
    cluster.up()
    for _ in range(6):
        assert cluster.ok("result", job).encode() == BIG

    assert len(records_in(folder_of(cluster, "replica2"))) > 6
    wait_for(lambda: records_in(folder_of(cluster, "replica0")) == records_in(folder_of(cluster, "replica2")),
             "the replica to be mended")
    kill_and_wait(cluster, "replica1")
    assert cluster.ok("result", job).encode() == BIG
    assert cluster.ok("run", program(ECHO), input=b"again") == "again"


def test_a_store_of_format_version_1_opens_whole(make_cluster, program):
    cluster = make_cluster(1)
    cluster.down()
    for name in REPLICAS:
        shutil.rmtree(folder := folder_of(cluster, name))
        folder.mkdir()
        with closing(sqlite3.connect(folder / "store.db")) as database:
            database.executescript(Path(__file__).with_name("store_version_1.sql").read_text())
    cluster.up()
    assert cluster.ok("result", "992dbd25") == "hello, world\n"
    assert cluster.fails(1, "result", "2cfe938c") == "lazuli: no\n"
    assert cluster.ok("result", "--wait", "7495d874") == "hello, later\n"
    assert json.loads(cluster.ok("user", "list", "--json")) == [
        {"name": "ada", "revoked": False}, {"name": "bob", "revoked": True}]
    newer = program("module Greeting where\n", "Greeting.hs")
    assert "belongs to ada" in cluster.fails(1, "push", newer)
    assert cluster.ok("push", "--user=ada", newer) == "Greeting=2\n"


def test_a_full_disk_is_outvoted_and_two_refuse_jobs_until_there_is_room(make_cluster, program):
    cluster = make_cluster(1)
    pids = [cluster.members()[name]["pid"] for name in REPLICAS]
    unlimited = resource.prlimit(pids[0], resource.RLIMIT_FSIZE)
    resource.prlimit(pids[0], resource.RLIMIT_FSIZE, (1 << 20, unlimited[1]))
    job = cluster.submit(program(ECHO), input=BIG)
    assert cluster.ok("result", "--wait", job).encode() == BIG

    resource.prlimit(pids[1], resource.RLIMIT_FSIZE, (1 << 20, unlimited[1]))
    assert "may be full" in cluster.fails(69, "submit", program(ECHO), input=BIG)
    assert cluster.ok("result", job).encode() == BIG
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, unlimited)
    assert cluster.ok("run", program(ECHO), input=BIG).encode() == BIG
    assert all(map(is_running, pids))


def test_pruning_gives_the_space_back(make_cluster, program):
    cluster = make_cluster(1)
    files = [folder_of(cluster, name) / "store.db" for name in REPLICAS]
    cluster.ok("run", program(ECHO), input=BIG * 6)
    wait_for(lambda: all(file.stat().st_size > 4 * len(BIG) for file in files), "the files to grow")
    cluster.ok("prune", "--older-than", "0")
    wait_for(lambda: all(file.stat().st_size < 1 << 20 for file in files), "the files to shrink")


def test_a_replica_serves_metrics_beside_idle_connections(make_cluster):
    cluster = make_cluster(2)
    kill_and_wait(cluster, "replica0")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    replica = cluster.start("replica", "--listen", cluster.members()["replica0"]["address"],
                            "--data", folder_of(cluster, "replica0"), "--metrics", address)
    try:
        wait_for(lambda: {"lazuli_nodes 2", "lazuli_replica_merged 1"} <= metrics_at(address), "the metrics")
        host, port = address.split(":")
        with ExitStack() as idle:
            for _ in range(20):
                idle.enter_context(socket.create_connection((host, port)))
            with socket.create_connection((host, port), timeout=25) as scrape:
                scrape.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
                assert b" 200 " in scrape.makefile("rb").readline()
    finally:
        replica.terminate()
        replica.communicate()
    assert replica.returncode == 0
