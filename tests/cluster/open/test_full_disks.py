"""Full disks make results wait, and stop neither reading nor deleting. `FullDisks.*` in store_test has more."""

import hashlib
import os
import shutil
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

from harness import wait_for
from lab import has_merged
from replica_set import sql
from stage import ENDLESS, JOB, SHORT, Faults, comes_true, final_status, in_lab, setting_up, start, state_of


def leave_free(replica, megabytes=0):
    usage = os.statvfs(replica.disk)
    with (replica.disk / "other").open("ab") as other:
        subprocess.run(["head", "-c", str(max(0, usage.f_bavail * usage.f_frsize - (megabytes << 20))), "/dev/zero"],
                       stdout=other, stderr=subprocess.DEVNULL)


def restart(replica):
    lives = replica.log().count("listens at")
    replica.kill()
    replica.start()
    wait_for(lambda: replica.log().count("listens at") > lives, "the replica to start")
    wait_for(lambda: "serving" in replica.log().rpartition("listens at")[2], "the replica to serve")


def fill_wholly(replica):
    """As if the replica had used up its ballast."""
    restart(replica)
    wait_for(lambda: has_merged(replica), "the replica to merge")
    replica.drain()
    (replica.data / "ballast").unlink()
    leave_free(replica)
    restart(replica)
    leave_free(replica)


def save(lab, *words):
    job = lab.operator.submit("--time-limit=100", *words)
    assert refused(lab, ["result", "--wait", job]) == []
    return job


def wait_until_all_hold(lab, jobs):
    """A job is saved on two replicas, and a third that is full by then can never merge."""
    def keys(replica):
        return frozenset(key for key, in sql(replica.data / "store.db", "SELECT key FROM records") if key[:1] != b"L")

    def is_settled():
        held = set(map(keys, lab.replicas))
        return len(held) == 1 and sum(key.startswith(b"T") for key in held.pop()) == jobs

    wait_for(is_settled, "all three to hold every job, with its timeline")


def refused(lab, *commands):
    return [(words[0], done.stderr) for words in commands if (done := lab.operator.call(*words)).returncode != 0]


@in_lab(nodes=1, disk_mb=200)
def test_a_job_that_ends_beside_two_full_disks_can_be_seen(lab):
    start(lab)
    old = save(lab, JOB, "--", "rows", 15000, "t")
    lab.nodes[0].drain()
    job = lab.operator.submit("--time-limit=100", *SHORT)
    for replica in lab.replicas[1:]:
        fill_wholly(replica)
    lab.nodes[0].start()
    time.sleep(4)
    assert refused(lab, ["status", job], ["log", job], ["jobs"], ["delete", old]) == []
    # The deletion has made room.
    assert final_status(lab.operator, job)["state"] == "saved"


@in_lab(nodes=1, disk_mb=300)
def test_deleting_makes_room_in_a_restored_dump_that_cannot_shrink(lab):
    start(lab)
    _, old = [save(lab, JOB, "--", "rows", 60000, tag) for tag in "ab"]
    wait_until_all_hold(lab, jobs=2)
    for replica in lab.replicas:
        replica.drain()
        with closing(sqlite3.connect(replica.data / "store.db")) as database:
            database.executescript("PRAGMA auto_vacuum = NONE; VACUUM")
        leave_free(replica, 30)
        restart(replica)
        wait_for(lambda: has_merged(replica), "the replica to merge")
        assert "will give no space back" in replica.log()
    assert "full" in lab.operator.fails(69, "submit", *SHORT)
    lab.operator.ok("delete", old)
    wait_for(lambda: not refused(lab, ["submit", *SHORT]), "a submission to be taken", seconds=20)
    save(lab, JOB, "--", "rows", 10000, "c")


def delete_beside_takers(lab, rows, starts_first, more_starts=0):
    start(lab)
    jobs = [save(lab, JOB, "--", "rows", rows, index) for index in range(6)]
    take = "import os\nwhile True:\n try: os.write(1, bytes(4096))\n except OSError: os.sched_yield()"
    takers = []
    for replica in lab.replicas[1:]:
        replica.drain()
        leave_free(replica)
        if starts_first:
            restart(replica)
        with (replica.disk / "other").open("ab") as other:
            takers.append(subprocess.Popen(["timeout", "60", "python3", "-c", take], stdout=other))
        if not starts_first:
            # At the first start it may have records to copy.
            restart(replica)
            ballast_bytes = (replica.data / "ballast").stat().st_size
            for _ in range(more_starts):
                restart(replica)
            assert (replica.data / "ballast").stat().st_size >= ballast_bytes
    for job in jobs:
        assert refused(lab, ["status", job], ["delete", job]) == []
        time.sleep(0.5)
    for taker in takers:
        taker.terminate()


@in_lab(nodes=1, disk_mb=200)
def test_deleting_works_beside_a_program_that_takes_all_room_at_once(lab):
    delete_beside_takers(lab, rows=200, starts_first=True)


@in_lab(nodes=1, disk_mb=200)
def test_deleting_works_after_a_start_beside_that_program(lab):
    delete_beside_takers(lab, rows=2000, starts_first=False)


@in_lab(nodes=1, disk_mb=200)
def test_more_starts_beside_that_program_give_no_room_away(lab):
    delete_beside_takers(lab, rows=2000, starts_first=False, more_starts=4)


@in_lab(nodes=1, disk_mb=300)
def test_two_full_replicas_that_restart_still_read_and_delete(lab):
    start(lab)
    old, small = save(lab, JOB, "--", "rows", 20000, "t"), save(lab, *SHORT)
    lab.nodes[0].drain()
    job = lab.operator.submit("--time-limit=100", *ENDLESS)
    for replica in lab.replicas[1:]:
        fill_wholly(replica)
    lab.nodes[0].start()
    wait_for(lambda: state_of(lab.operator, job) == "running", "a lease that only one replica holds")
    for replica in lab.replicas[1:]:
        restart(replica)
    assert refused(lab, ["result", small], ["jobs"], ["delete", old]) == []


@in_lab(nodes=1, disk_mb=200)
def test_a_job_is_read_with_one_disk_full_and_another_replica_down(lab):
    start(lab)
    fill_wholly(lab.replicas[2])
    job = save(lab, *SHORT)
    time.sleep(3)
    lab.replicas[0].kill()
    assert refused(lab, ["result", job], ["status", job], ["delete", job]) == []


@in_lab(nodes=1, disk_mb=200)
def test_disks_that_are_full_by_quota_delete_and_later_take_jobs(lab):
    faults = Faults(lab.folder)
    lab.operator.environment |= faults.environment
    start(lab)
    small = [save(lab, *SHORT) for _ in range(3)]
    wait_until_all_hold(lab, jobs=3)
    with faults.having("quota"):
        for replica in lab.replicas[1:]:
            replica.drain()
            # As after a restore, the start needs room for the log's index.
            sql(replica.data / "store.db", "PRAGMA wal_checkpoint(TRUNCATE)")
            (replica.data / "store.db-shm").unlink(missing_ok=True)
            leave_free(replica)
            replica.start()
        assert comes_true(lambda: all(map(has_merged, lab.replicas)), seconds=60)
        assert refused(lab, ["result", small[0]], ["delete", small[1]], ["jobs"]) == []
        for replica in lab.replicas[1:]:
            (replica.disk / "other").unlink()
        large = ["run", "--time-limit=100", JOB, "--", "rows", 15000, "t"]
        assert comes_true(lambda: refused(lab, large) == [], seconds=60)


@in_lab(nodes=1, disk_mb=200)
def test_a_result_is_read_and_deleted_though_a_disk_at_its_quota_had_missed_it(lab):
    faults = Faults(lab.folder)
    lab.operator.environment |= faults.environment
    start(lab)
    lab.replicas[2].drain()
    small = [save(lab, *SHORT) for _ in range(3)]
    with faults.having("quota"):
        lab.replicas[1].drain()
        for replica in lab.replicas[1:]:
            sql(replica.data / "store.db", "PRAGMA wal_checkpoint(TRUNCATE)")
            (replica.data / "store.db-shm").unlink(missing_ok=True)
            leave_free(replica)
            replica.start()
        assert comes_true(lambda: refused(lab, ["result", small[2]]) == [], seconds=60)
        assert refused(lab, ["result", small[0]], ["delete", small[1]], ["jobs"]) == []


@in_lab(nodes=1, disk_mb=600)
def test_a_result_waits_for_two_disks_that_are_full_for_a_moment(lab):
    start(lab)
    user = lab.add_user("ada")
    save(lab, "--cluster", user, JOB, "--", "rows", 78000, "t")
    lab.nodes[0].drain()
    job = lab.operator.submit("--cluster", user, "--time-limit=100", JOB, "--", "rows", 100, "t")
    for replica in lab.replicas[:2]:
        # A full replica cuts its log, which may have grown long enough to make its disk no longer full.
        leave_free(replica, megabytes=max(0, 30 - ((replica.data / "store.db-wal").stat().st_size >> 20)))
    time.sleep(2)
    lab.nodes[0].start()
    comes_true(lambda: state_of(lab.operator, job) == "failed", seconds=5)
    for replica in lab.replicas[:2]:
        (replica.disk / "other").unlink()
    assert (error := final_status(lab.operator, job)["error"]) is None, error


@in_lab(nodes=2, disk_mb=500)
def test_a_full_replica_that_missed_a_prune_serves_again(lab):
    """Without its ballast, it has no room for the pages that 300 deletions touch."""
    source = lab.folder / "Padded.hs"
    source.write_text(JOB.read_text() + "-- padding\n" * 700)
    away = lab.replicas[2]
    start(lab)
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda _: save(lab, source, "--", "rows", 8, "t"), range(300)))
    time.sleep(1.5)
    away.drain()
    (away.data / "ballast").unlink()
    leave_free(away)
    lab.operator.ok("prune", "--older-than=0")
    restart(away)
    wait_for(lambda: has_merged(away), "the replica to merge")


@in_lab(nodes=1, disk_mb=200)
def test_deleting_works_after_a_backup_has_kept_a_long_log_from_the_database(lab):
    start(lab)
    old = save(lab, JOB, "--", "rows", 10000, "old")
    with ExitStack() as backups:
        for replica in lab.replicas:
            backup = backups.enter_context(closing(sqlite3.connect(replica.data / "store.db")))
            backup.execute("BEGIN")
            backup.execute("SELECT count(*) FROM records").fetchall()
        save(lab, JOB, "--", "rows", 40000, "new")
        for replica in lab.replicas:
            leave_free(replica)
    assert refused(lab, ["delete", old]) == []


def plant(replica, records):
    """Pairs of a key and a value. Its peers then copy them."""
    replica.drain()
    with closing(sqlite3.connect(replica.data / "store.db")) as database:
        for key, value in records:
            checksum = hashlib.sha256(bytes([len(key)]) + key + bytes(8) + hashlib.sha256(value).digest()).digest()
            database.execute("INSERT INTO records VALUES (NULL, ?, 0, ?, ?)", (key, checksum, value))
        database.commit()
    replica.start()


def chunk(folder, size):
    value = os.urandom(size)
    return b"C" + folder + hashlib.sha256(value).digest(), value


@in_lab(nodes=1, disk_mb=200)
def test_a_job_whose_chunks_lie_in_many_pages_is_deleted_on_full_disks(lab):
    def chunks(replica):
        with closing(sqlite3.connect(f"file:{replica.data}/store.db?mode=ro", uri=True)) as database:
            return database.execute("SELECT count(*) FROM records WHERE substr(key, 1, 1) = x'43'").fetchone()[0]

    start(lab)
    job, other = save(lab, *SHORT), save(lab, *SHORT)
    # Each shares its page with another job's, as a large job's do on a busy cluster.
    plant(lab.replicas[0], [chunk(*each) for each in [(bytes.fromhex(job), 10_000), (bytes(32), 5_000)] * 600])
    wait_for(lambda: all(chunks(replica) == 1200 for replica in lab.replicas[1:]), "the chunks to spread")
    for replica in lab.replicas[1:]:
        replica.drain()
        with closing(sqlite3.connect(replica.data / "store.db")) as database:
            database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        replica.start()
        fill_wholly(replica)
    assert not refused(lab, ["delete", job])
    for replica in lab.replicas[1:]:
        restart(replica)
    assert not refused(lab, ["result", other])
    assert comes_true(lambda: all(chunks(replica) == 600 for replica in lab.replicas), 30)
    assert not any("is damaged" in replica.log() for replica in lab.replicas)


@in_lab(nodes=1, disk_mb=200)
def test_a_replica_whose_last_room_went_on_tombstones_serves_and_deletes(lab):
    start(lab)
    large = save(lab, JOB, "--", "rows", 15000, "t")
    full = lab.replicas[2]
    fill_wholly(full)
    plant(lab.replicas[0], [(b"D" + os.urandom(32), b"\x72\xe8\x07" + b"k" * 1000) for _ in range(3000)])
    assert comes_true(lambda: "cannot write" in full.log(), 30)
    full.kill()
    lives = full.log().count("serving")
    full.start()
    assert comes_true(lambda: full.log().count("serving") > lives, 10)
    assert not refused(lab, ["delete", large])
    assert comes_true(lambda: (full.data / "store.db").stat().st_size < 10 << 20, 30)


@in_lab(nodes=1, disk_mb=100)
def test_replicas_start_on_full_disks_beside_a_program_that_takes_all_room(lab):
    faults = Faults(lab.folder)
    lab.operator.environment |= faults.environment
    with setting_up():
        start(lab)
        job = save(lab, *SHORT)
        wait_until_all_hold(lab, jobs=1)
    with faults.having("hog"):
        for replica in lab.replicas[1:]:
            replica.drain()
            sql(replica.data / "store.db", "PRAGMA wal_checkpoint(TRUNCATE)")
            for file in replica.data.glob("store.db-*"):
                file.unlink()
            shutil.rmtree(replica.data / "cache")
            leave_free(replica)
            replica.start()
        assert comes_true(lambda: refused(lab, ["result", job]) == [], seconds=5)
