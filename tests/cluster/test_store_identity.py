"""Only this cluster's three present replicas count, and only with this cluster's data. Backups are restored."""

import re
import shutil
import signal
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from harness import Lazuli, wait_for
from replica_set import MERGED, ReplicaSet, bytes_of, replica_set, sql

ALL = (0, 1, 2)


@pytest.fixture
def replicas(tmp_path):
    with replica_set(tmp_path) as made:
        yield made


def move_replica_0(replicas):
    """Returns the old configuration."""
    old = shutil.copytree(replicas.folder / "conf", replicas.folder / "old-conf")
    file = replicas.folder / "conf/cluster.toml"
    file.write_text(file.read_text().replace(replicas.addresses[0], replicas.addresses[3]))
    replicas.replica(3)
    return old


def test_a_retired_replica_makes_no_majority(replicas):
    replicas.save("before")
    replicas.stop(0)
    old = move_replica_0(replicas)
    for number in (1, 2):
        replicas.stop(number)
        replicas.up(number)
    replicas.wait_for_merge(3)
    replicas.replica(0, "--cluster", old)
    wait_for(lambda: MERGED in replicas.log(0) or "is not in this one's list" in replicas.log(1), "the two to meet")
    replicas.stop(2, 3)
    Lazuli(LAZULI_CLUSTER=old).fails(69, "submit", replicas.folder / "Echo.hs")
    assert "serving" not in replicas.log(0)


def test_half_way_through_a_move_the_old_address_and_the_new_make_no_majorities(replicas):
    old = move_replica_0(replicas)
    replicas.stop(1)
    replicas.up(1)
    wait_for(lambda: "does not list" in replicas.log(2), "the lists to be compared", seconds=20)
    replicas.stop(1)
    Lazuli(LAZULI_CLUSTER=old).fails(69, "submit", replicas.folder / "Echo.hs")


def save_and_settle(replicas):
    """Returns all that the store will hold. A job's timeline is stored after its result."""
    timeline = b"T" + bytes.fromhex(replicas.save("ours"))
    wait_for(lambda: any(key == timeline for key, *_ in replicas.settle()), "the timeline")
    return replicas.settle()


def start_on(replicas, folder):
    """Returns whether replica 0 took the folder."""
    replicas.replica(0, data=folder)
    wait_for(lambda: MERGED in replicas.log(0) or replicas.processes[0].poll() is not None, "the replica")
    return MERGED in replicas.log(0)


@pytest.mark.parametrize("backup", [False, True], ids=["folder", "backup"])
def test_another_clusters_data_is_refused(replicas, tmp_path, backup):
    with replica_set(tmp_path / "other") as other:
        other.save("foreign")
        foreign = other.settle()
        (tmp_path / "restored").mkdir()
        sql(other.file(0), "VACUUM INTO ?", str(tmp_path / "restored/store.db"))
    held = save_and_settle(replicas)
    replicas.stop(0)
    assert not start_on(replicas, tmp_path / "restored" if backup else other.data(0))
    assert "belongs to another cluster" in replicas.log(0)
    replicas.up(0)
    assert replicas.settle() >= held and not replicas.settle() & foreign


@pytest.mark.parametrize("place", ["header", "name"])
def test_another_clusters_data_is_refused_with_a_flipped_bit_too(replicas, tmp_path, place):
    backup = tmp_path / "restored/store.db"
    backup.parent.mkdir()
    with replica_set(tmp_path / "other") as other:
        other.save("foreign")
        foreign = other.settle()
        sql(other.file(0), "VACUUM INTO ?", str(backup))
    [(note,)] = sql(backup, "SELECT value FROM note")
    data = bytearray(backup.read_bytes())
    data[0 if place == "header" else data.index(note) + len(note) - 1] ^= 1
    backup.write_bytes(data)
    replicas.save("ours")
    replicas.stop(0)
    for _ in range(2):
        assert not start_on(replicas, backup.parent)
        assert "belongs to another cluster" in replicas.log(0)
    replicas.up(0)
    assert not replicas.settle() & foreign


def load_old_store(folder, commit="c0a3d64"):
    folder.mkdir()
    with closing(sqlite3.connect(folder / "store.db")) as database:
        database.executescript((Path(__file__).with_name("old_stores") / f"{commit}.sql").read_text())


def is_taken_only_on_the_operators_word(replicas, folder):
    """Replica 0 refuses the folder and leaves it whole, until the statement in its message has been run."""
    def contents():
        return [sql(folder / "store.db", f"SELECT * FROM {table}") for table in ("records", "note")]

    before = contents()
    assert not start_on(replicas, folder)
    assert contents() == before
    sql(folder / "store.db", re.search('"(INSERT .*)"', replicas.log(0))[1])
    return start_on(replicas, folder)


def test_an_unnamed_folder_of_another_cluster_is_refused(replicas, tmp_path):
    load_old_store(tmp_path / "old")
    held = save_and_settle(replicas)
    replicas.stop(0)
    for _ in range(2):
        assert not start_on(replicas, tmp_path / "old")
        assert "belongs to another cluster" in replicas.log(0)
    assert replicas.records(1) == replicas.records(2) == held

    sql(tmp_path / "old/store.db", re.search('"(INSERT .*)"', replicas.log(0))[1])
    assert start_on(replicas, tmp_path / "old")
    assert replicas.records(1) == replicas.records(2) == held
    assert (tmp_path / "old/abandoned-1-store.db").exists()


def test_an_unnamed_folder_of_another_cluster_is_refused_though_it_is_damaged(replicas, tmp_path):
    load_old_store(tmp_path / "old")
    with bytes_of(tmp_path / "old/store.db") as data:
        data[0] ^= 1
    held = save_and_settle(replicas)
    replicas.stop(0)
    for _ in range(2):
        assert not start_on(replicas, tmp_path / "old")
        assert "belongs to another cluster" in replicas.log(0)
    assert replicas.records(1) == replicas.records(2) == held


def test_an_unnamed_folder_of_another_cluster_is_refused_beside_a_new_disk(replicas, tmp_path):
    load_old_store(tmp_path / "old")
    held = save_and_settle(replicas)
    replicas.stop(*ALL)
    shutil.rmtree(replicas.data(1))
    replicas.replica(1)
    replicas.replica(2)
    assert not start_on(replicas, tmp_path / "old")
    assert "belongs to another cluster" in replicas.log(0)
    replicas.replica(0)
    assert replicas.settle() == held


def test_two_unnamed_folders_of_another_cluster_do_not_vouch_for_each_other(replicas):
    held = save_and_settle(replicas)
    replicas.stop(0, 1)
    for index in (0, 1):
        shutil.rmtree(replicas.data(index))
        load_old_store(replicas.data(index))
    for index in (0, 1):
        replicas.replica(index)
    wait_for(lambda: "belongs to another cluster" in replicas.log(0) + replicas.log(1), "a folder to be refused")
    assert replicas.records(2) == held


def test_a_file_of_which_too_little_is_left_to_be_known_is_mended_from_the_peers(replicas, tmp_path):
    """All that is left is a record that neither peer has. It does not spread, since it may be another cluster's."""
    load_old_store(tmp_path / "old")
    sql(tmp_path / "old/store.db", "DELETE FROM records WHERE substr(key, 1, 1) != x'44'")
    sql(tmp_path / "old/store.db", "VACUUM")
    with bytes_of(tmp_path / "old/store.db") as data:
        data[0] ^= 1
    held = save_and_settle(replicas)
    replicas.stop(0)
    shutil.rmtree(replicas.data(0))
    (tmp_path / "old").rename(replicas.data(0))
    assert start_on(replicas, replicas.data(0))
    assert replicas.settle() == held
    assert (replicas.data(0) / "damaged-store.db").read_bytes() == data


def test_a_cluster_that_holds_nothing_takes_an_old_backup_only_on_the_operators_word(replicas, tmp_path):
    load_old_store(tmp_path / "old")
    replicas.stop(*ALL)
    for number in (1, 2):
        shutil.rmtree(replicas.data(number))
        replicas.replica(number)
    assert is_taken_only_on_the_operators_word(replicas, tmp_path / "old")
    wait_for(lambda: replicas.records(1), "a peer to copy it")


@pytest.mark.parametrize("damaged", [(0,), ALL], ids=["one", "all"])
def test_a_clusters_own_damaged_folders_are_taken_in_an_upgrade(tmp_path, damaged):
    replicas = ReplicaSet(tmp_path)
    for number in ALL:
        load_old_store(replicas.data(number))
    held = replicas.records(0)
    for number in damaged:
        with bytes_of(replicas.file(number)) as data:
            data[0] ^= 1
    try:
        replicas.up(*ALL)
        assert replicas.settle() == held
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


@pytest.mark.parametrize("others", ["same", "empty", "foreign"])
def test_unnamed_folders_are_told_apart_in_an_upgrade(tmp_path, others):
    replicas = ReplicaSet(tmp_path)
    load_old_store(replicas.data(0))
    held = replicas.records(0)
    if others != "empty":
        for number in (1, 2):
            load_old_store(replicas.data(number), "c0a3d64" if others == "same" else "cb4f119")
    theirs = replicas.records(1)
    try:
        for number in ALL:
            replicas.replica(number)
        if others == "empty":
            assert replicas.processes[0].wait(timeout=60) == 1
            assert is_taken_only_on_the_operators_word(replicas, replicas.data(0))
        if others == "foreign":
            assert replicas.processes[0].wait(timeout=60) == 1
            shutil.rmtree(replicas.data(0))
            replicas.up(0)
            assert replicas.records(1) == replicas.records(2) == theirs
        else:
            replicas.wait_for_merge(*ALL)
            assert replicas.settle() == held
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


def test_a_pruned_folder_with_an_upload_that_no_peer_got_is_taken_in_an_upgrade(tmp_path):
    replicas = ReplicaSet(tmp_path)
    for number in ALL:
        load_old_store(replicas.data(number))
        kept = "x'44', x'49', x'43'" if number == 0 else "x'44'"
        sql(replicas.file(number), f"DELETE FROM records WHERE substr(key, 1, 1) NOT IN ({kept})")
    held = replicas.records(0)
    try:
        replicas.replica(1)
        replicas.replica(2)
        assert start_on(replicas, replicas.data(0))
        assert replicas.settle() == held
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


def test_the_only_copy_beside_a_laggard_and_an_empty_disk_is_kept_for_the_operator(tmp_path):
    """The second stands for a replica that lagged so far that it has nothing in common with the first."""
    replicas = ReplicaSet(tmp_path)
    load_old_store(replicas.data(0))
    load_old_store(replicas.data(1), "cb4f119")
    held = replicas.records(0)
    try:
        replicas.replica(2)
        replicas.replica(1)
        replicas.replica(0)
        wait_for(lambda: any(replicas.processes[number].poll() for number in (0, 1)), "a refusal")
        statement = re.search('"(INSERT .*)"', replicas.log(0) + replicas.log(1))[1]
        replicas.stop(0, 1)
        assert replicas.records(0) == held
        for number in (0, 1):
            sql(replicas.file(number), statement)
        replicas.up(0, 1)
        assert replicas.settle() & held
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


def test_another_clusters_folder_is_refused_in_an_upgrade_that_also_has_an_empty_disk(tmp_path):
    """Nothing shows which of the two folders is this cluster's, so neither is taken."""
    replicas = ReplicaSet(tmp_path)
    load_old_store(replicas.data(0))
    load_old_store(replicas.data(1), "cb4f119")
    held = [replicas.records(0), replicas.records(1), set()]
    try:
        for number in (1, 2, 0):
            replicas.replica(number)
        wait_for(lambda: any(MERGED in replicas.log(number) or replicas.processes[number].poll() for number in (0, 1)),
                 "a verdict")
        assert "belongs to another cluster" in replicas.log(0) + replicas.log(1)
        assert [replicas.records(number) or set() for number in ALL] == held
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


def forget_name(replicas, *numbers):
    for number in numbers:
        sql(replicas.file(number), "DELETE FROM note")


def leave_one_unnamed_copy(replicas, tmp_path, key):
    """Returns a job that only replica 0 holds, beside a laggard and an old disk that know only a deleted one."""
    first = replicas.submit(*key, "--time-limit", 60, tmp_path / "Echo.hs")
    replicas.ok("result", "--wait", first)
    replicas.settle()
    sql(replicas.file(1), "VACUUM INTO ?", str(tmp_path / "store.db"))
    replicas.stop(2)
    precious = replicas.save("precious")
    replicas.ok("delete", first)
    replicas.stop(0, 1)
    shutil.rmtree(replicas.data(1))
    replicas.data(1).mkdir()
    shutil.copy(tmp_path / "store.db", replicas.file(1))
    forget_name(replicas, *ALL)
    for number in (0, 2):
        (replicas.data(number) / "store.db.epoch").unlink()
    replicas.replica(1)
    replicas.replica(2)
    return precious


@pytest.mark.parametrize("key", [[], ["--id", "tuesday"], ["--id", "0123456789abcdef01234567"]],
                         ids=["random", "chosen", "like_random"])
def test_the_deletion_of_a_job_does_not_show_whose_a_folder_is(replicas, tmp_path, key):
    """Two clusters may well have run one --id, and an --id may look like a random key."""
    precious = leave_one_unnamed_copy(replicas, tmp_path, key)
    assert is_taken_only_on_the_operators_word(replicas, replicas.data(0))
    assert replicas.ok("result", precious) == "precious\n"


def test_two_new_disks_that_took_jobs_take_an_old_folder_only_on_the_operators_word(tmp_path):
    replicas = ReplicaSet(tmp_path)
    load_old_store(replicas.data(0))
    try:
        for start in range(2):
            replicas.stop(*replicas.processes)
            for number in (1, 2):
                replicas.replica(number)
            wait_for(lambda: all("serving" in replicas.log(number) for number in (1, 2)), "the two to serve")
            replicas.submit("--time-limit", 60, tmp_path / "Echo.hs", "--", start)
        assert is_taken_only_on_the_operators_word(replicas, replicas.data(0))
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


def test_a_folder_outlives_two_rekeys_and_a_lost_configuration(replicas):
    job = replicas.save("precious")
    configuration = replicas.folder / "conf"
    for _ in range(2):
        replicas.stop(*ALL)
        replicas.ok("cluster", "rekey", configuration)
        replicas.up(*ALL)
    replicas.replace(1)
    assert replicas.ok("result", job) == "precious\n"

    replicas.stop(*ALL)
    shutil.rmtree(configuration)
    replicas.ok("cluster", "init", configuration, "--replicas", ",".join(replicas.addresses[:3]))
    replicas.replica(0)
    wait_for(lambda: "listens at" in replicas.log(0) or replicas.processes[0].poll() is not None, "the replica")
    assert (line := re.search('id = ".*"', replicas.log(0)))
    with (configuration / "cluster.toml").open("a") as file:
        file.write(line[0] + "\n")
    replicas.up(*ALL)
    assert replicas.ok("result", job) == "precious\n"


def test_backups_of_a_busy_cluster_restore_one_replica_and_all_three(replicas, tmp_path):
    saved, done = {}, threading.Event()

    def keep_busy(user):
        while not done.is_set():
            text = f"{user} {len(saved)}"
            saved[replicas.save(text)] = text

    def restore(number):
        shutil.rmtree(replicas.data(number))
        replicas.data(number).mkdir()
        shutil.copy(tmp_path / f"backup{number}.db", replicas.file(number))

    with ThreadPoolExecutor() as pool:
        users = [pool.submit(keep_busy, user) for user in ("a", "b")]
        try:
            wait_for(lambda: len(saved) >= 5, "some jobs")
            before = saved.copy()
            for number in ALL:
                sql(replicas.file(number), "VACUUM INTO ?", str(tmp_path / f"backup{number}.db"))
            count = len(saved)
            wait_for(lambda: len(saved) >= count + 5, "more jobs")
        finally:
            done.set()
        for user in users:
            user.result()

    held = replicas.settle()
    replicas.stop(0, how=signal.SIGKILL)
    restore(0)
    replicas.up(0)
    assert replicas.records(0) >= held

    replicas.stop("node", *ALL)
    for number in ALL:
        restore(number)
    replicas.up(*ALL)
    replicas.node()
    assert {job: replicas.ok("result", job).strip() for job in before} == before
    replicas.save("afterwards")


def test_a_run_gets_its_timeline_and_result_with_one_replica_away_and_another_restarted(replicas, tmp_path):
    replicas.stop("node")
    run = replicas.start("run", "--time-limit=60", "--trace", tmp_path / "t.json", tmp_path / "Echo.hs", "--", "x")
    try:
        wait_for(lambda: replicas.ok("jobs", "--ids"), "the job")
        replicas.settle()
        replicas.stop(0, 1)
        replicas.replica(1)
        replicas.node()
        output, message = run.communicate(timeout=60)
    finally:
        run.kill()
    assert (run.returncode, output) == (0, b"x\n"), message
    assert "traceEvents" in (tmp_path / "t.json").read_text()
