"""An operator may stop a replica as soon as it has logged its merge."""

import signal

from harness import wait_for
from replica_set import MERGED, ReplicaSet, sql
from stage import Faults, comes_true


def test_a_new_replica_logs_its_merge_only_once_its_disk_knows_of_it(tmp_path):
    replicas, faults = ReplicaSet(tmp_path), Faults(tmp_path)
    usual = replicas.environment
    try:
        replicas.environment = usual | faults.environment
        replicas.replica(2)
        replicas.environment = usual
        wait_for(lambda: "listens at" in replicas.log(2) and sql(replicas.file(2), "SELECT id FROM note"), "its note")
        with faults.having("stall"):
            replicas.up(0, 1)
            assert not comes_true(lambda: MERGED in replicas.log(2), seconds=1)
        replicas.wait_for_merge(2)
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)
