"""What earlier releases stored opens whole, and their users' connection files work."""

import json
import re
import signal
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from harness import Lazuli
from replica_set import ReplicaSet

ALL = (0, 1, 2)
SAVED, FAILED, QUEUED = "986a05f8bf48868c", "ce9018d91acb4564", "54fde29f969f7b9f"


@pytest.mark.parametrize("commit", ["cb4f119", "c0a3d64", "9238bc0"])
def test_an_old_store_opens_whole(tmp_path, program, commit):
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
    held = replicas.records(0)
    try:
        replicas.up(*ALL)
        replicas.stop(*ALL, how=signal.SIGKILL)
        replicas.up(*ALL)
        assert replicas.settle() == held
        assert not any("error" in replicas.log(number) for number in ALL)
        replicas.replace(1)
        replicas.node()
        assert ada.ok("result", SAVED) == "0123456789" * 1700
        assert "no" in ada.fails(1, "result", FAILED)
        assert ada.ok("result", "--wait", QUEUED) == "17000\n"
        assert "deleted" in ada.fails(1, "result", facts["deleted"])
        if "later" in facts:
            assert replicas.ok("result", facts["later"]) == "later\n"
        assert ada.ok("run", program("import Rate\nmain = print rate\n")) == "2\n"
        assert json.loads(replicas.ok("user", "list", "--json")) == [
            {"name": "ada", "revoked": False}, {"name": "bob", "revoked": True}]
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)
