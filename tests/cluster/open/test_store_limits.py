"""What the store cannot do without its operator, or against other users of its disk."""

import signal
from contextlib import ExitStack

from harness import wait_for
from known_bugs import TRIES, known_bug
from lab import system
from replica_set import MERGED, ReplicaSet, replica_set
from stage import Faults, in_lab, setting_up, start
from test_btrfs import btrfs_at, fill
from test_full_disks import leave_free, refused
from test_store_identity import load_old_store


@known_bug("nothing shows that a folder of 0.3.0 is this cluster's, if it shares no record with a peer")
def test_an_old_folder_of_this_cluster_is_taken_beside_two_new_disks_that_took_jobs(tmp_path):
    replicas = ReplicaSet(tmp_path)
    load_old_store(replicas.data(0))
    try:
        for number in (1, 2):
            replicas.replica(number)
        with setting_up():
            wait_for(lambda: all("serving" in replicas.log(number) for number in (1, 2)), "the two to serve")
            replicas.submit("--time-limit", 60, tmp_path / "Echo.hs")
            replicas.replica(0)
            wait_for(lambda: MERGED in replicas.log(0) or replicas.processes[0].poll() is not None, "the replica")
        assert MERGED in replicas.log(0)
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


@known_bug("another program can take the ballast's room before the replica does")
@in_lab(nodes=1, disk_mb=100)
def test_databases_grow_on_full_disks_beside_a_program_that_takes_all_room(lab):
    faults = Faults(lab.folder)
    lab.operator.environment |= faults.environment
    with setting_up():
        start(lab)
    with faults.having("hog"):
        for replica in lab.replicas[1:]:
            leave_free(replica)
        for number in range(200):
            assert refused(lab, ["user", "add", f"{number:u>64}", "--output", lab.folder / f"{number}.toml"]) == []


@known_bug("under a btrfs quota, a write through SQLite's mapping fails")
def test_a_replica_that_meets_a_btrfs_quota_does_not_start_afresh(tmp_path):
    with ExitStack() as stack:
        disks = [stack.enter_context(btrfs_at(tmp_path / "replicas" / f"data{number}")) for number in (0, 1)]
        for disk in disks:
            system("btrfs", "quota", "enable", disk)
            system("btrfs", "qgroup", "limit", "100M", disk)
        with setting_up():
            replicas = stack.enter_context(replica_set(tmp_path / "replicas"))
            jobs = [replicas.save(f"job {number}") for number in TRIES]
        for job in jobs:
            for disk in disks:
                fill(disk)
            replicas.call("delete", job)
            assert [replicas.log(number).count("listens at") for number in (0, 1)] == [1, 1]
