"""Full disks make results wait, and stop neither reading nor deleting."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_for
from known_bugs import known_bug
from lab import has_merged
from stage import ENDLESS, JOB, SHORT, comes_true, final_status, in_lab, setting_up, start, state_of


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


def fill_wholly(replica, megabytes=0):
    """A start gives up the ballast, and what has filled the disk takes that too."""
    leave_free(replica)
    restart(replica)
    wait_for(lambda: has_merged(replica), "the replica to merge")
    leave_free(replica, megabytes)


def save(lab, *words):
    job = lab.operator.submit("--time-limit=100", *words)
    lab.operator.ok("result", "--wait", job)
    return job


def refused(lab, *commands):
    return [words[0] for words in commands if lab.operator.call(*words).returncode == 69]


@known_bug("history-4, operator-14", "an outcome that only one replica holds cannot be read", sometimes=True)
@in_lab(nodes=1, disk_mb=200)
def test_history_4_operator_14_a_job_that_ends_beside_two_full_disks_can_be_seen(lab):
    with setting_up():
        start(lab)
        old = save(lab, *SHORT)
        lab.nodes[0].drain()
        job = lab.operator.submit("--time-limit=100", *SHORT)
        time.sleep(1)
        for replica in lab.replicas[1:]:
            fill_wholly(replica)
        lab.nodes[0].start()
        time.sleep(4)
    assert refused(lab, ["status", job], ["log", job], ["delete", old]) == []


@known_bug("history-11", "they cannot merge the running job's lease, so nothing is certain", sometimes=True)
@in_lab(nodes=1, disk_mb=300)
def test_history_11_two_full_replicas_that_restart_still_read_and_delete(lab):
    with setting_up():
        start(lab)
        old, small = save(lab, JOB, "--", "rows", 20000, "t"), save(lab, *SHORT)
        lab.operator.wait_until_running(lab.operator.submit("--time-limit=100", *ENDLESS))
        for replica in lab.replicas[1:]:
            fill_wholly(replica)
        time.sleep(7)
        for replica in lab.replicas[1:]:
            restart(replica)
            time.sleep(2)
        time.sleep(3)
    assert refused(lab, ["result", small], ["jobs"], ["delete", old]) == []


@known_bug("store-14", "a read must first write the job to the full disk", sometimes=True)
@in_lab(nodes=1, disk_mb=200)
def test_store_14_a_job_is_read_with_one_disk_full_and_another_replica_down(lab):
    with setting_up():
        start(lab)
        fill_wholly(lab.replicas[2], megabytes=2)
        job = save(lab, *SHORT)
        time.sleep(3)
        lab.replicas[0].kill()
        time.sleep(1)
    assert refused(lab, ["result", job], ["status", job], ["delete", job]) == []


@known_bug("client-13", "the user is taken to be past their share", sometimes=True)
@in_lab(nodes=1, disk_mb=600)
def test_client_13_a_result_waits_for_two_disks_that_are_full_for_a_moment(lab):
    with setting_up():
        start(lab)
        user = lab.add_user("ada")
        save(lab, "--cluster", user, JOB, "--", "rows", 78000, "t")
        lab.nodes[0].drain()
        job = lab.operator.submit("--cluster", user, "--time-limit=100", JOB, "--", "rows", 100, "t")
        for replica in lab.replicas[:2]:
            leave_free(replica, megabytes=30)
        time.sleep(2)
        lab.nodes[0].start()
    comes_true(lambda: state_of(lab.operator, job) == "failed", seconds=8)
    for replica in lab.replicas[:2]:
        (replica.disk / "other").unlink()
    assert final_status(lab.operator, job)["error"] is None


def sweep(lab, count, *words):
    """Returns the seconds that it takes."""
    began = time.monotonic()
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda _: lab.operator.submit("--time-limit=100", *words), range(count)))
    wait_for(lambda: not lab.operator.ok("jobs", "--ids", "--state=queued,running"), "the sweep to end", seconds=150)
    return time.monotonic() - began


@known_bug("record-1", "it needs room to record the deletions", sometimes=True)
@in_lab(nodes=2, disk_mb=500)
def test_record_1_a_full_replica_that_missed_a_prune_serves_again(lab):
    source = lab.folder / "Padded.hs"
    source.write_text(JOB.read_text() + "-- padding\n" * 700)
    away = lab.replicas[2]
    with setting_up():
        start(lab)
        sweep(lab, 1800, source, "--", "rows", 8, "t")
        time.sleep(1.5)
        away.drain()
        leave_free(away)
        lab.operator.ok("prune", "--older-than=0")
        restart(away)
    assert comes_true(lambda: has_merged(away), seconds=20)


@known_bug("record-4", "the full replica never learns that its jobs have ended", sometimes=True)
@in_lab(nodes=2, disk_mb=300)
def test_record_4_whichever_disk_is_full_a_sweep_takes_about_as_long(lab):
    seconds = []
    with setting_up():
        start(lab)
        save(lab, *SHORT)
        for replica in lab.replicas:
            fill_wholly(replica, megabytes=2)
            seconds.append(sweep(lab, 40, JOB, "--", "rows", 1, "t"))
            (replica.disk / "other").unlink()
            time.sleep(2)
    assert max(seconds) < 4 + 3 * min(seconds), seconds
