"""What earlier releases stored opens whole, and their users' connection files work."""

import json
import lzma
import re
import shutil
import signal
import sqlite3
import time
from contextlib import closing
from pathlib import Path

import pytest
from harness import Lazuli, wait_for
from replica_set import copy_database, ReplicaSet, sql

ALL = (0, 1, 2)
SAVED, FAILED, QUEUED = "986a05f8bf48868c", "ce9018d91acb4564", "54fde29f969f7b9f"


def old_store(tmp_path, commit):
    """Three stopped replicas that hold it, Ada's client, and the facts at its top."""
    dump = (Path(__file__).with_name("old_stores") / f"{commit}.sql").read_text()
    facts = dict(re.findall(r"^-- (\w+) = (\w+)$", dump, re.M))
    replicas = ReplicaSet(tmp_path)
    common = f"version = 1\nreplicas = {replicas.addresses[:3]}\n"
    (tmp_path / "conf/cluster.toml").write_text(f"{common}key = '{facts['cluster_key']}'\n")
    (tmp_path / "ada.toml").write_text(
        f"{common}key = '{facts['ada_key']}'\nuser = 'ada'\nserial = {facts['ada_serial']}\n")
    ada = Lazuli(LAZULI_CLUSTER=tmp_path / "ada.toml")
    for number in ALL:
        replicas.data(number).mkdir()
        with closing(sqlite3.connect(replicas.file(number))) as database:
            database.executescript(dump)
        if sql(replicas.file(number), "PRAGMA user_version") > [(1,)]:
            (replicas.data(number) / "ballast").touch()
        if "epoch" in facts:
            (replicas.data(number) / "store.db.epoch").write_bytes(bytes.fromhex(facts["epoch"]))
    return replicas, ada, facts


@pytest.mark.parametrize("commit", ["cb4f119", "c0a3d64", "9238bc0", "80d3484f", "cd8af6dc", "50b750d0", "919a7fb4",
                                    "56b48a26", "13e8dba7", "a27296cf"])
def test_an_old_store_opens_whole(tmp_path, program, commit):
    replicas, ada, facts = old_store(tmp_path, commit)
    held = replicas.records(0)
    try:
        for milliseconds in range(0, 200, 10):
            replicas.replica(0)
            time.sleep(milliseconds / 1000)
            replicas.stop(0, how=signal.SIGKILL)
        for milliseconds in range(10, 150, 15):
            for number in ALL:
                replicas.replica(number)
            time.sleep(milliseconds / 1000)
            replicas.stop(*ALL, how=signal.SIGKILL)
        replicas.up(*ALL)
        wait_for(lambda: all(sql(replicas.file(number), "PRAGMA user_version") == [(7,)] for number in ALL),
                 "a version that earlier releases refuse")
        replicas.stop(*ALL, how=signal.SIGKILL)
        replicas.up(*ALL)
        assert replicas.settle() == held
        assert not any("error" in replicas.log(number) for number in ALL)
        assert not list(tmp_path.glob("data?/abandoned*"))
        replicas.replace(1)
        replicas.node()
        if "running" in facts:
            wait_for(lambda: replicas.status(facts["running"])["stats"]["later_runs"] > 0, "a new root")
            replicas.ok("cancel", facts["running"])
        assert ada.ok("result", SAVED) == "0123456789" * 1700
        assert "no" in ada.fails(1, "result", FAILED)
        assert ada.ok("result", "--wait", QUEUED) == "17000\n"
        assert "deleted" in ada.fails(1, "result", facts["deleted"])
        if "later" in facts:
            assert replicas.ok("result", facts["later"]) == "later\n"
        if "reader" in facts:
            reader = program('main = readFile "table" >>= putStr\n')
            assert ada.submit("--id=reader", "--data=table", reader) == facts["reader"]
            if "second_reader" in facts:
                assert ada.submit("--id=second", "--data=table", reader) == facts["second_reader"]
            assert ada.ok("put", "table", "-", input=b"kept\n") == "table=2\n"
            assert ada.ok("run", "--time-limit=60", "--data=table", reader) == "kept\n"
            assert ada.ok("result", "--wait", "keeper") == "deleted\n"
            ada.ok("delete", "keeper")
            assert not any(key.startswith(b"C") and b"deleted" in value for key, _, _, value in replicas.settle())
        if "newest" in facts:
            newest = program('import Newest\nmain = print newest >> readFile "newest" >>= putStr\n')
            assert ada.ok("run", "--data=newest", newest) == f"{facts['newest']}\n" * 2
        assert ada.ok("run", program("import Rate\nmain = print rate\n")) == "2\n"
        assert json.loads(replicas.ok("user", "list", "--json")) == [
            {"name": "ada", "revoked": False}, {"name": "bob", "revoked": True}]
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


@pytest.mark.parametrize("source", ["folders", "backup"])
def test_sweeps_of_the_last_release_are_kept_and_go_on(tmp_path, source):
    """The backup is of the same store, in which 11 rows of `begun` had ended."""
    replicas, ada, facts = old_store(tmp_path, "a27296cf")
    try:
        if source == "backup":
            packed = Path(__file__).with_name("old_stores") / "a27296cf.backup.xz"
            (tmp_path / "backup").write_bytes(lzma.decompress(packed.read_bytes()))
            for number in ALL:
                shutil.rmtree(replicas.data(number))
                replicas.ok("restore", tmp_path / "backup", "--data", replicas.data(number))
        replicas.up(*ALL)
        if source == "backup":
            replicas.ok("cluster", "accept-loss")
        rows = "".join(f"r{row}\n" for row in range(120))
        wait_for(lambda: ada.call("result", "batched").stdout == rows.encode(), "the finished sweep")
        assert ada.status("begun")["rows"]["saved"] == 11
        replicas.ok("cancel", facts["running"])
        replicas.node()
        assert ada.ok("result", "--wait", "begun") == rows
        assert ada.ok("result", SAVED) == "0123456789" * 1700
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


def test_old_names_and_old_results_serve_the_new_kinds_of_data(tmp_path, program):
    replicas, ada, _ = old_store(tmp_path, "13e8dba7")
    main = program("import System.Environment\nmain = getArgs >>= mapM_ (\\name -> readFile name >>= putStr)\n")
    try:
        replicas.up(*ALL)
        replicas.ok("cancel", *replicas.ok("jobs", "--ids", "--state=queued,running").split())
        replicas.node()
        replicas.ok("user", "add", "eve", "--output", tmp_path / "eve.toml")
        eve = Lazuli(LAZULI_CLUSTER=tmp_path / "eve.toml")
        assert eve.ok("put", "table", "-", input=b"eve's\n") == "table=1\n"
        assert eve.ok("run", "--data=table", "--data=common", main, "--", "table", "common") == "eve's\ncommon\n"
        assert "belongs to ada" in eve.fails(1, "put", "--shared", "table", "-")
        assert ada.ok("put", "common", "-", input=b"second\n") == "common=2\n"
        assert ada.ok("run", "--data=a=job:rows:2", "--data=b=job:writer/a/b", "--data=common=1", main,
                      "--", "a", "b", "common") == "b c\nwritten\ncommon\n"
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


def test_a_key_that_an_earlier_release_forgot_is_not_taken_for_the_start_of_an_id(tmp_path):
    replicas, ada, _ = old_store(tmp_path, "c0a3d64")
    try:
        replicas.up(*ALL)
        for user in (ada, replicas):
            assert "at least 16 digits" in user.fails(1, "delete", SAVED[:4])
        assert ada.ok("result", SAVED) == "0123456789" * 1700
        replicas.ok("user", "add", "eve", "--output", tmp_path / "eve.toml")
        eve = Lazuli(LAZULI_CLUSTER=tmp_path / "eve.toml")
        job = eve.submit("--time-limit=60", tmp_path / "Echo.hs")
        assert eve.status(job[:4])["id"] == job
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


def put_copy_back(replicas, number, how):
    """Its folder then holds nothing but a copy of its database, as the manual of 0.5.0 has it."""
    copy = replicas.folder / "copy.db"
    if how == "vacuum":
        sql(replicas.file(number), "VACUUM INTO ?", str(copy))
    else:
        copy_database(replicas.file(number), copy)
    shutil.rmtree(replicas.data(number))
    replicas.data(number).mkdir()
    copy.rename(replicas.file(number))


@pytest.mark.parametrize("how, copies", [("vacuum", ALL), ("backup", ALL), ("vacuum", (1, 2)), ("vacuum", (0,))])
def test_old_copies_are_a_restore_unless_two_folders_are_the_replicas_own(tmp_path, program, how, copies):
    replicas, ada, _ = old_store(tmp_path, "919a7fb4")
    try:
        for number in copies:
            put_copy_back(replicas, number, how)
            # It no longer looks like a copy once a replica has opened it.
            replicas.replica(number)
            wait_for(lambda: sql(replicas.file(number), "PRAGMA user_version") == [(7,)], "the upgrade")
            replicas.stop(number, how=signal.SIGKILL)
        replicas.up(*ALL)
        version = int(replicas.ok("put", "fresh", "-", input=b"x").partition("=")[2])
        if len(copies) == 1:
            assert version == 1
        else:
            assert version > 10**12
            assert "accept-loss" in ada.fails(69, "jobs")
            replicas.ok("cluster", "accept-loss")
        wait_for(lambda: ada.call("result", SAVED).stdout == b"0123456789" * 1700, "Ada's result")
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


@pytest.mark.parametrize("commit", ["919a7fb4", "13e8dba7"])
def test_a_damaged_note_in_one_old_database_is_mended(tmp_path, commit):
    replicas, ada, _ = old_store(tmp_path, commit)
    held = replicas.records(0)
    (note,), = sql(replicas.file(0), "SELECT value FROM note")
    sql(replicas.file(0), "UPDATE note SET value = ?", note[:-1] + bytes([note[-1] ^ 255]))
    try:
        replicas.up(*ALL)
        assert replicas.settle() == held
        assert ada.ok("result", SAVED) == "0123456789" * 1700
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)
