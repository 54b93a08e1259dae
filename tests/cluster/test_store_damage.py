"""A replica does not believe its disk, and throws nothing away on a guess. Real processes and SQLite files."""

import ctypes
import os
import shutil
import signal
import sqlite3
import subprocess
import time
from contextlib import closing

import pytest
from harness import wait_for
from known_bugs import known_bug, machine_lacks
from replica_set import (INDEX_LEAF, MERGED, PAGE_BYTES, TABLE_LEAF, bytes_of, cells, copy_database, place_of,
                         replica_set, sql)

ALL = (0, 1, 2)


@pytest.fixture
def replicas(tmp_path):
    with replica_set(tmp_path) as made:
        yield made


def is_sound(file):
    try:
        return sql(file, "PRAGMA integrity_check") == [("ok",)]
    except sqlite3.DatabaseError:
        return False


def let_rest():
    """Until each replica has polled its peers, noted whatever it notes of that, and made its idle checkpoint."""
    time.sleep(1.5)


def test_old_records_beside_a_new_note_are_caught_up(replicas, tmp_path):
    """What a flipped bit in the write-ahead log leaves, or a backup that is copied beside such a log."""
    replicas.save("old")
    replicas.settle()
    copy_database(replicas.file(0), tmp_path / "backup.db")
    replicas.save("new")
    held = replicas.settle()
    let_rest()
    replicas.stop(0)
    [(note,)] = sql(replicas.file(0), "SELECT value FROM note")
    copy_database(tmp_path / "backup.db", replicas.file(0))
    sql(replicas.file(0), "UPDATE note SET value = ?", note)
    replicas.up(0)
    assert replicas.records(0) >= held


def test_a_flipped_bit_anywhere_in_the_write_ahead_log_loses_nothing(replicas, tmp_path):
    doomed = replicas.save("doomed")
    let_rest()
    replicas.ok("delete", doomed)
    job = replicas.save("precious")
    held = replicas.settle()
    let_rest()
    replicas.stop(0, how=signal.SIGKILL)
    files = {name: (replicas.data(0) / name).read_bytes() for name in ("store.db", "store.db-wal")}
    wal = files["store.db-wal"]
    frames = [at + 5000 for at in range(32, len(wal), 24 + PAGE_BYTES) if wal[at + 8:at + 16] == wal[16:24]]
    assert frames
    for at in frames:
        shutil.rmtree(replicas.data(0))
        replicas.data(0).mkdir()
        log = bytearray(files["store.db-wal"])
        log[at] ^= 1
        replicas.file(0).write_bytes(files["store.db"])
        (replicas.data(0) / "store.db-wal").write_bytes(log)
        replicas.up(0)
        assert replicas.records(0) >= held
        assert replicas.ok("jobs", "--ids").split() == [job]
        replicas.stop(0, how=signal.SIGKILL)


@pytest.mark.parametrize("how", ["restore", "rename"])
def test_a_file_that_goes_back_under_a_running_replica_is_caught_up(replicas, tmp_path, how):
    replicas.save("old")
    replicas.settle()
    copy_database(replicas.file(0), tmp_path / "backup.db")
    replicas.save("new")
    held = replicas.settle()
    (copy_database if how == "restore" else os.rename)(tmp_path / "backup.db", replicas.file(0))
    replicas.wait_for_merge(0, times=2)
    assert replicas.records(0) >= held


@pytest.mark.parametrize("case", ["record_24", "record_25"])
def test_a_replica_outlives_a_cut_index_of_its_log_and_a_deleted_folder(replicas, case):
    replicas.save("old")
    replicas.settle()
    if case == "record_24":
        os.truncate(replicas.data(0) / "store.db-shm", 0)
    else:
        # At one stroke, since the replica would put a file back into a folder that is being emptied.
        replicas.processes[0].send_signal(signal.SIGSTOP)
        wait_for(lambda: shutil.rmtree(replicas.data(0), ignore_errors=True) or not replicas.data(0).exists(), "rm")
        replicas.processes[0].send_signal(signal.SIGCONT)
    wait_for(lambda: replicas.log(0).count(MERGED) == 2 or replicas.processes[0].poll(), "a merge", seconds=20)
    assert replicas.processes[0].poll() is None
    replicas.save("new")
    replicas.settle()
    assert "another replica is using" in replicas.fails(1, "replica", "--data", replicas.data(0),
                                                        "--listen", replicas.addresses[0])


def test_a_replica_that_is_about_to_start_afresh_still_obeys_a_request_to_stop(replicas):
    replicas.processes[0].send_signal(signal.SIGBUS)
    replicas.processes[0].send_signal(signal.SIGTERM)
    assert replicas.processes[0].wait(timeout=20) in (0, -signal.SIGTERM)


def test_a_cache_that_is_deleted_under_a_running_replica_is_made_again(replicas):
    for number in ALL:
        shutil.rmtree(replicas.data(number) / "cache")
    replicas.save("first")
    assert list(replicas.folder.glob("data*/cache/programs/*"))


def test_erasing_keeps_pace_with_a_file_that_cannot_shrink_yet(replicas, program):
    """A long list of free pages makes shrinking quadratic. Past 32 MiB of them, 8 MiB are erased each second."""
    def chunks(number):
        return sql(replicas.file(number), "SELECT count(*) FROM records WHERE key >= x'43' AND key < x'44'")[0][0]

    replicas.stop("node")
    job = replicas.submit(program("main = getContents >>= print . length\n"), input=os.urandom(64 << 20).hex().encode())
    replicas.ok("cancel", job)
    wait_for(lambda: chunks(0) == chunks(1) == 128, "the input")
    with closing(sqlite3.connect(replicas.file(0), isolation_level=None)) as backup:
        backup.execute("BEGIN")
        backup.execute("SELECT count(*) FROM note").fetchall()
        start = time.monotonic()
        replicas.ok("delete", job)
        wait_for(lambda: chunks(1) == 0, "a peer to erase it")
        assert 128 - chunks(0) <= 48 + 8 * (time.monotonic() - start)
    wait_for(lambda: replicas.file(0).stat().st_size < 4 << 20, "the room to come back")


@pytest.mark.parametrize("suffix", ["wal", "shm"])
def test_a_log_that_is_deleted_under_a_running_replica_is_noticed(replicas, suffix):
    replicas.save("old")
    held = replicas.settle()
    (replicas.data(0) / f"store.db-{suffix}").unlink()
    wait_for(lambda: replicas.log(0).count(MERGED) == 2, "another merge", seconds=20)
    replicas.stop(0, how=signal.SIGKILL)
    assert replicas.records(0) >= held


def test_a_cached_program_in_place_of_another_is_a_miss(make_cluster, program):
    cluster = make_cluster(1, "--node-memory=256M")

    def run(number):
        return cluster.ok("run", "--time-limit=60", program(f"main = print {number}"))

    assert run(1) == "1\n"
    first = next(cluster.folder.glob("data/*/cache/programs/" + "?" * 64))
    assert run(2) == "2\n"
    cluster.down()
    others = [file for file in cluster.folder.glob("data/*/cache/programs/*") if file.name != first.name]
    assert others
    for file in others:
        shutil.copy(first, file)
    cluster.up()
    assert run(2) == "2\n"


def keep_the_scrubber_busy(replicas, program):
    replicas.ok("run", program("main = getContents >>= print . length\n"), input=os.urandom(3_000_000).hex().encode())


def test_a_row_whose_number_ends_a_scan_is_damage(replicas, program):
    keep_the_scrubber_busy(replicas, program)
    replicas.save("later")
    held = replicas.settle()
    replicas.stop(1)
    # Numbers of two bytes, so that one bit puts a row past the last. No search minds that in the last of a leaf.
    sql(replicas.file(1), "UPDATE records SET position = position + 200")
    sql(replicas.file(1), "VACUUM")
    chunks = sql(replicas.file(1), "SELECT key FROM records WHERE substr(key, 1, 1) = x'43' ORDER BY position")
    with bytes_of(replicas.file(1)) as data:
        page = place_of(data, chunks[0][0], TABLE_LEAF) // PAGE_BYTES
        cell = [cell for cell in cells(data, TABLE_LEAF) if cell // PAGE_BYTES == page][-1]
        while data[cell] & 0x80:
            cell += 1
        data[cell + 1] ^= 0x40
    assert not is_sound(replicas.file(1))
    replicas.up(1)
    assert "is damaged" in replicas.log(1).partition(MERGED)[0]
    assert is_sound(replicas.file(1)) and replicas.records(1) >= held


@pytest.mark.parametrize("byte", [0, 1, 32])
def test_a_flipped_key_in_the_index_is_mended_once(replicas, program, byte):
    keep_the_scrubber_busy(replicas, program)
    jobs = sorted(replicas.save(text) for text in "ab")
    held = replicas.settle()
    for job in jobs:
        replicas.stop(0)
        with bytes_of(replicas.file(0)) as data:
            data[place_of(data, b"J" + bytes.fromhex(job), INDEX_LEAF) + byte] ^= 1
        replicas.up(0)
        assert is_sound(replicas.file(0)) and replicas.records(0) >= held
        assert replicas.log(0).count("is damaged") == 1


def test_a_replica_with_a_damaged_chunk_is_not_merged_until_it_is_mended(replicas, program):
    keep_the_scrubber_busy(replicas, program)
    replicas.ok("run", program("main = getContents >>= print . length\n"), input=b"x" * 500_000 + b"precious" * 9)
    held = replicas.settle()
    replicas.stop(0)
    with bytes_of(replicas.file(0)) as data:
        data[:] = data.replace(b"precious", b"qrecious")
    replicas.up(0)
    assert "fails its checksum" in replicas.log(0).partition(MERGED)[0]
    assert replicas.records(0) >= held


def dump_and_restore(folder, then=""):
    with closing(sqlite3.connect(folder / "store.db")) as database:
        dump = "\n".join(database.iterdump())
    shutil.rmtree(folder)
    folder.mkdir()
    with closing(sqlite3.connect(folder / "store.db")) as database:
        database.executescript(dump + then)


def test_dumps_of_all_three_are_restored(replicas):
    job = replicas.save("precious")
    replicas.stop(*ALL)
    for number in ALL:
        dump_and_restore(replicas.data(number))
    replicas.up(*ALL)
    assert replicas.ok("result", job) == "precious\n"
    assert not list(replicas.folder.glob("data*/damaged*"))


@pytest.mark.parametrize("then", ["", "PRAGMA journal_mode = WAL;"])
def test_a_restored_dump_gives_space_back(replicas, program, then):
    replicas.ok("run", program("main = getContents >>= print . length\n"), input=b"x" * 4_000_000)
    replicas.settle()
    replicas.stop(0)
    dump_and_restore(replicas.data(0), "PRAGMA user_version = 1;" + then)
    replicas.up(0)
    assert sql(replicas.file(0), "PRAGMA auto_vacuum") == [(2,)]
    replicas.ok("prune", "--older-than", 0)
    wait_for(lambda: replicas.file(0).stat().st_size < 1 << 20, "the file to shrink")


@pytest.mark.parametrize("at, bit", [(60, 0x80), (62, 1), (63, 1), (63, 2)])
def test_a_damaged_version_is_mended_in_place(replicas, at, bit):
    replicas.save("precious")
    held = replicas.settle()
    replicas.stop(0)
    with bytes_of(replicas.file(0)) as data:
        data[at] ^= bit
    replicas.replica(0)
    wait_for(lambda: MERGED in replicas.log(0) or replicas.processes[0].poll() is not None, "the replica")
    assert sql(replicas.file(0), "PRAGMA user_version") == [(7,)]
    assert replicas.records(0) >= held and not list(replicas.data(0).glob("damaged*"))


def obey_file_modes():
    """Root does not. PR_CAPBSET_DROP of CAP_DAC_OVERRIDE fails for others, who do."""
    ctypes.CDLL(None).prctl(24, 1, 0, 0, 0)


@pytest.mark.parametrize("name", ["store.db", "store.db-wal", "store.db-shm"])
def test_a_file_that_cannot_be_written_stops_the_start(replicas, name):
    job = replicas.save("precious")
    held = replicas.settle()
    replicas.stop(0)
    file = replicas.data(0) / name
    file.chmod(0o400)
    if subprocess.run(["test", "-w", file], preexec_fn=obey_file_modes).returncode == 0:
        machine_lacks("an account that cannot write to every file")
    replicas.replica(0, preexec_fn=obey_file_modes)
    wait_for(lambda: MERGED in replicas.log(0) or replicas.processes[0].poll() is not None, "the replica")
    assert f"cannot write to {file}: Permission denied" in replicas.log(0)
    assert replicas.processes[0].wait() == 1
    file.chmod(0o600)
    assert replicas.records(0) >= held
    replicas.up(0)
    assert replicas.ok("result", job) == "precious\n"


def ruin_page(data, number):
    data[(number - 1) * PAGE_BYTES:number * PAGE_BYTES] = b"\xff" * PAGE_BYTES


@pytest.mark.parametrize("page", [1, 4], ids=["header", "index"])
def test_records_are_saved_from_three_damaged_files(replicas, program, page):
    text = "".join(f"{line}\n" for line in range(400_000))
    job = replicas.submit(program("main = interact id\n"), input=text.encode())
    assert replicas.ok("result", "--wait", job) == text
    replicas.ok("delete", deleted := replicas.save("deleted"))
    held = replicas.settle()
    replicas.stop(*ALL)
    for number in ALL:
        with bytes_of(replicas.file(number)) as data:
            ruin_page(data, page)
    replicas.up(*ALL)
    assert all((replicas.data(number) / "damaged-store.db").exists() for number in ALL)
    assert replicas.ok("result", job) == text
    assert replicas.settle() >= held
    replicas.fails(1, "result", deleted)


def test_records_are_saved_from_the_write_ahead_log_of_a_damaged_file(replicas):
    job = replicas.save("precious")
    replicas.settle()
    replicas.stop(*ALL, how=signal.SIGKILL)
    for number in ALL:
        with replicas.file(number).open("r+b") as file:
            file.write(b"?" * 100)
    replicas.up(*ALL)
    assert replicas.ok("result", job) == "precious\n"


def test_a_file_that_was_set_aside_is_kept_until_both_peers_are_merged(replicas):
    job = replicas.save("precious")
    replicas.settle()
    replicas.stop(*ALL)
    with bytes_of(replicas.file(0)) as data:
        ruin_page(data, 1)
    for _ in range(2):
        replicas.replica(0)
        wait_for(lambda: "listens at" in replicas.log(0), "the replica to start")
        replicas.stop(0)
        for file in replicas.data(0).glob("store.db*"):
            file.write_bytes(b"?" * PAGE_BYTES)
    for number in (1, 2):
        shutil.rmtree(replicas.data(number))
    replicas.up(*ALL)
    assert replicas.ok("result", job) == "precious\n"


def test_a_job_that_the_third_replica_knows_runs_again_if_both_copies_of_its_result_are_lost(replicas):
    replicas.stop("node")
    job = replicas.submit("--time-limit", 60, replicas.folder / "Echo.hs", "--", "precious")
    replicas.settle()
    replicas.stop(2)
    replicas.node()
    assert replicas.ok("result", "--wait", job) == "precious\n"
    replicas.stop("node", 0, 1)
    for folder in (replicas.data(0), replicas.data(1), replicas.folder / "node"):
        shutil.rmtree(folder)
    replicas.up(*ALL)
    replicas.node()
    assert replicas.ok("result", "--wait", job) == "precious\n"


@pytest.mark.parametrize("how", [
    pytest.param(signal.SIGTERM, id="stopped"),
    pytest.param(signal.SIGKILL, id="killed",
                 marks=known_bug("with one replica dead and another restarted, a saved result cannot be read"))])
def test_a_result_is_read_with_one_replica_away_and_another_restarted(replicas, how):
    job = replicas.save("precious")
    replicas.stop(1, 2, how=how)
    replicas.replica(1)
    wait_for(lambda: "serving" in replicas.log(1), "the replica to serve")
    assert replicas.ok("result", job) == "precious\n"
