"""`lazuli backup` and `lazuli restore`."""

import json
import resource
import shutil
import stat

import pytest
from harness import Lazuli
from replica_set import replica_set

ALL = (0, 1, 2)


@pytest.fixture
def replicas(tmp_path):
    with replica_set(tmp_path) as made:
        yield made


def restore(replicas, file):
    replicas.stop(*(number for number in ALL if number in replicas.processes))
    for number in ALL:
        replicas.ok("restore", file, "--data", replicas.data(number))
    replicas.up(*ALL)


def files_in(folder):
    return {file.name: file.read_bytes() for file in folder.iterdir() if file.is_file()}


def test_a_restore_gives_exactly_the_backup(replicas, tmp_path):
    kept, deleted_before = replicas.save("kept"), replicas.save("deleted before")
    replicas.stop(2)
    deleted_after = replicas.save("deleted after")
    replicas.ok("put", "d", "-", input=b"monday" * 10**6)
    replicas.ok("delete", deleted_before)
    replicas.ok("backup", tmp_path / "monday.db")
    assert stat.S_IMODE((tmp_path / "monday.db").stat().st_mode) == 0o600
    assert [file.name for file in tmp_path.glob("monday*")] == ["monday.db"]
    replicas.save("later")
    replicas.ok("put", "d", "-", input=b"tuesday")
    replicas.ok("delete", deleted_after)
    shutil.rmtree(replicas.data(1))
    restore(replicas, tmp_path / "monday.db")
    assert replicas.ok("result", deleted_after) == "deleted after\n"
    assert "has been deleted" in replicas.fails(1, "result", deleted_before)
    assert replicas.ok("jobs", "--ids").split() == [kept, deleted_after]
    assert [data["version"] for data in json.loads(replicas.ok("data", "--json"))] == [1]
    (tmp_path / "Length.hs").write_text('main = readFile "d" >>= print . length\n')
    assert replicas.ok("run", "-q", "--data", "d", tmp_path / "Length.hs") == "6000000\n"
    assert (replicas.data(0) / "abandoned-1-store.db").exists()


def test_a_backup_that_fails_leaves_the_last_one(replicas, tmp_path):
    file = tmp_path / "out/backup.db"
    file.parent.mkdir()
    replicas.ok("backup", file)
    before = files_in(file.parent)
    replicas.ok("put", "d", "-", input=bytes(range(256)) * 1000)
    limit = (200_000, 200_000)
    cramped = replicas.start("backup", file, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, limit))
    assert cramped.wait() == 1
    replicas.stop(0, 1)
    assert "unavailable" in replicas.fails(69, "backup", file)
    assert files_in(file.parent) == before and list(file.parent.iterdir()) == [file]
    replicas.up(0, 1)
    replicas.ok("backup", file)
    assert files_in(file.parent) != before


def test_a_backup_needs_the_key_and_replaces_no_other_file(replicas, tmp_path):
    replicas.ok("user", "add", "ada", "--output", tmp_path / "ada.toml")
    assert "cluster key" in Lazuli(LAZULI_CLUSTER=tmp_path / "ada.toml").fails(69, "backup", tmp_path / "b.db")
    for path in (tmp_path / "ada.toml", replicas.file(0), tmp_path):
        assert "is not a backup" in replicas.fails(1, "backup", path)
    assert "No such file" in replicas.fails(1, "backup", tmp_path / "absent/b.db")
    assert list(tmp_path.glob("b.db*")) == []


def test_a_restore_of_a_bad_file_changes_nothing(replicas, tmp_path):
    replicas.save("kept")
    good, bad = tmp_path / "good.db", tmp_path / "bad.db"
    replicas.ok("backup", good)
    assert "another replica is using" in replicas.fails(1, "restore", good, "--data", replicas.data(0))
    replicas.stop(0)
    before, whole = files_in(replicas.data(0)), good.read_bytes()

    def refusal(contents):
        bad.write_bytes(contents)
        return replicas.fails(1, "restore", bad, "--data", replicas.data(0))

    for place in (0, 30, *range(100, len(whole) - 100, len(whole) // 10), len(whole) - 40):
        assert "it is damaged" in refusal(whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1:])
    assert "it is damaged" in refusal(whole[:16384] + whole[32768:])
    for contents in (b"", b"text", whole[:-1], before["store.db"]):
        assert "did not write it" in refusal(contents)
    assert "no such file" in replicas.fails(1, "restore", tmp_path / "absent.db", "--data", tmp_path / "new")
    assert not (tmp_path / "new").exists()
    replicas.ok("cluster", "init", tmp_path / "other", "--replicas", ",".join(replicas.addresses[1:]))
    assert "another cluster" in replicas.fails(1, "restore", good, "--data", replicas.data(0),
                                               "--cluster", tmp_path / "other")
    assert files_in(replicas.data(0)) == before
    Lazuli().ok("restore", good, "--data", tmp_path / "new")


def test_after_a_restore_users_wait_until_the_operator_has_seen_them_listed(replicas, tmp_path):
    for name in ("ada", "bob"):
        replicas.ok("user", "add", name, "--output", tmp_path / f"{name}.toml")
    ada, bob = (Lazuli(LAZULI_CLUSTER=tmp_path / f"{name}.toml") for name in ("ada", "bob"))
    replicas.ok("backup", tmp_path / "backup.db")
    replicas.ok("user", "revoke", "ada")
    restore(replicas, tmp_path / "backup.db")
    for user in (ada, bob):
        assert "accept-loss" in user.fails(69, "jobs")
    replicas.ok("user", "revoke", "ada")
    assert replicas.ok("cluster", "accept-loss").split() == ["USER", "CREDENTIAL", "ada", "revoked", "bob", "valid"]
    assert "has been revoked" in ada.fails(69, "jobs")
    bob.ok("jobs")


def test_a_pin_from_before_a_restore_names_nothing_else_after_it(replicas, program, tmp_path):
    def push(value):
        return replicas.ok("push", program(f"module Helper where\nvalue = {value}\n", "lib/Helper.hs")).strip()

    main = program("import Helper\nmain = print value\n")
    push(1)
    replicas.ok("backup", tmp_path / "backup.db")
    undone = []
    for value in (2, 3, 4):
        pin = push(value)
        assert replicas.ok("run", "-q", "--pin", pin, main) == f"{value}\n"
        for earlier in undone:
            assert "Helper" in replicas.fails(1, "run", "-q", "--pin", earlier, main)
        undone.append(pin)
        restore(replicas, tmp_path / "backup.db")
