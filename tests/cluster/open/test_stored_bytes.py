"""What need not be kept or sent should not be."""

import random
from collections import Counter

from fleet import OFTEN, on_fleets
from harness import wait_for
from known_bugs import known_bug
from stage import PROGRAMS, final_status, setting_up

FILE_BYTES = 8 << 20


@known_bug("a result keeps the pieces of every version of a file")
@on_fleets()
def test_a_result_keeps_only_the_last_version_of_a_file(fleet):
    def stored_bytes():
        return max(sum(len(value) for *_, value in wait_for(lambda: fleet.records(replica), "the records"))
                   for replica in range(3))

    with setting_up():
        fleet.join(1)
        job = fleet.submit("--time-limit=120", PROGRAMS / "Rewrite.hs", "--", 20)
        assert final_status(fleet, job)["state"] == "saved"
        assert len(fleet.call("result", job, "--file", "latest").stdout) == 1_000_000
        kept = stored_bytes()
    assert kept < 10_000_000


def read_stored_file(fleet, sparks):
    (fleet.folder / "big").write_bytes(random.Random(1).randbytes(FILE_BYTES))
    fleet.ok("put", "big", fleet.folder / "big")
    job = fleet.submit("--time-limit=600", "--data=big", PROGRAMS / "ReadStored.hs", "--", sparks)
    wait_for(lambda: fleet.ok("log", job).count("read ") > sparks, "the file to be read")
    return job


@on_fleets(**OFTEN)
def test_a_snapshot_does_not_hold_a_stored_file(fleet):
    with setting_up():
        fleet.join(1)
        job = read_stored_file(fleet, sparks=0)
        before = fleet.count(job, "snapshots")
        wait_for(lambda: fleet.count(job, "snapshots") > before + 2, "snapshots")
        written = fleet.count(job, "snapshot_bytes")
    assert written < FILE_BYTES / 2


@on_fleets(LAZULI_SNAPSHOT_MILLISECONDS="3600000", LAZULI_SWITCHES="-race,-retreat")
def test_no_node_sends_a_stored_file_to_each_of_its_children(fleet):
    with setting_up():
        fleet.join(*range(1, 8))
        read_stored_file(fleet, sparks=6)
        sent = Counter()
        for (sender, _), count in fleet.bytes_sent().items():
            sent[sender] += count
    assert max(sent.values()) < 3 * FILE_BYTES
