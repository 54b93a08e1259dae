"""A job should keep its progress while its machines are drained, restarted or cut off."""

import shutil
import signal
import time

from fleet import NEVER, OFTEN, on_fleets, repeat
from harness import signal_workers, wait_for
from known_bugs import known_bug
from stage import PROGRAMS, comes_true, final_status, in_lab, setting_up, start, state_of

NOISE_MIB = 8
# The noise then takes over a minute to leave its machine.
SLOW_LINK = ["--link-rate=0.1", "--drain-seconds=600"]


def hold_noise(cluster, sparks=0, seconds=600):
    job = cluster.submit(f"--time-limit={seconds}", PROGRAMS / "Noise.hs", "--", NOISE_MIB, sparks)
    wait_for(lambda: cluster.ok("log", job).count("holding") > sparks, "the noise")
    return job


def await_two_more_snapshots(cluster, job):
    """Both that are kept were then cut after this call."""
    def count():
        return cluster.status(job)["stats"].get("snapshots", 0)
    before = count()
    wait_for(lambda: count() > before + 3, "snapshots")


def assert_goes_on(fleet, job, *machines):
    with setting_up():
        wait_for(lambda: fleet.count(job, "restarts") or any(
            "the snapshot has been loaded" in fleet.log_of(machine) for machine in machines), "a new run", seconds=150)
        if restarts := fleet.count(job, "restarts"):
            wait_for(lambda: "on the disk of no node" in fleet.ok("log", job), "a snapshot to be passed over", 20)
    assert restarts == 0


@known_bug("a machine that gets its notice while it writes its part hands over none of the job's files")
@on_fleets(**NEVER)
def test_a_job_outlives_two_notices_a_moment_apart(fleet):
    """A pause of its worker stands for a large part, which the second machine is still writing."""
    with setting_up():
        fleet.join(1, 3)  # Of four machines, these two keep each other's copies.
        job = hold_noise(fleet, sparks=1)
        root = fleet.root_of(job)
        other = 4 - root
        fleet.join(2, 4)
        assert signal_workers(fleet.process(other).pid, signal.SIGSTOP)
        fleet.give_notice(root)
        wait_for(lambda: fleet.snapshot_files(root) & fleet.snapshot_files(other), "a copy", seconds=20)
        time.sleep(0.3)  # For the answer that the copy is safe.
        fleet.give_notice(other)
        signal_workers(fleet.process(other).pid, signal.SIGCONT)
        fleet.await_end(1, 3)
    assert_goes_on(fleet, job, 2, 4)


@known_bug("a draining machine counts its own disk as one of a snapshot's copies")
@on_fleets(**NEVER)
def test_a_snapshot_has_two_copies_after_its_root_has_drained(fleet):
    with setting_up():
        fleet.join(1, 2, 3)
        job = hold_noise(fleet)
        root = fleet.root_of(job)
        fleet.give_notice(root)
        fleet.await_end(root)
        keepers = [machine for machine in {1, 2, 3} - {root} if fleet.snapshot_files(machine)]
        assert keepers and "snapshot has been committed" in fleet.log_of(root)
    assert len(keepers) == 2


@known_bug("nobody asks a draining machine for its files, and the job soon gives up on them")
@on_fleets(**OFTEN)
def test_a_job_waits_for_a_snapshot_that_is_being_handed_over(fleet):
    with setting_up():
        fleet.join(1, options=SLOW_LINK)
        job = hold_noise(fleet)
        await_two_more_snapshots(fleet, job)
        fleet.ok("hold", job)
        wait_for(lambda: state_of(fleet, job) == "held", "the job to be held")
        fleet.join(2)
        fleet.give_notice(1)
        wait_for(lambda: fleet.node_names() == ["m2"], "the node to leave the list")
        fleet.ok("release", job)
    assert_goes_on(fleet, job, 2)


@known_bug("a job waits for the machines that have its snapshot for only a quarter of its age")
@on_fleets(**OFTEN)
def test_a_job_outlives_a_restart_of_all_machines_though_one_is_early(fleet):
    with setting_up():
        fleet.join(1, 2, 3)
        job = hold_noise(fleet)
        await_two_more_snapshots(fleet, job)
        fleet.kill(1, 2, 3)
        late = [machine for machine in (1, 2, 3) if fleet.snapshot_files(machine)]
        assert len(late) == 2
        wait_for(lambda: not fleet.node_names(), "the nodes to leave the list")
        fleet.join(6 - sum(late))
        comes_true(lambda: fleet.count(job, "restarts"), seconds=45)
        fleet.join(*late)
    assert_goes_on(fleet, job, 1, 2, 3)


@on_fleets(**NEVER)
def test_a_job_passes_its_time_limit_only_for_a_snapshot_that_it_then_has(fleet):
    with setting_up():
        fleet.join(1, 2, options=SLOW_LINK)
        job = hold_noise(fleet, seconds=6)
        assert final_status(fleet, job)["failure_kind"] == "time"
        has_waited = "a cut begins" in fleet.log_of(1) + fleet.log_of(2)
        resumed = fleet.call("resume", "--time-limit=1", job)
        assert resumed.returncode == 0 or b"no snapshot" in resumed.stderr
    assert resumed.returncode == 0 or not has_waited


@known_bug("a root forgets all but the last of its unanswered commits, and deletes their files")
@in_lab(nodes=2)
def test_a_root_that_is_cut_off_deletes_no_file_of_its_successors_snapshots(lab):
    operator = lab.operator
    operator.environment |= OFTEN

    def attempt():
        with setting_up():
            lab.mend_links()
            start(lab)
            job = operator.submit("--time-limit=600", PROGRAMS / "Accrue.hs")
        try:
            cut_off_root(job)
        finally:
            for node in lab.nodes:
                node.kill()
            operator.call("cancel", job)

    def cut_off_root(job):
        with setting_up():
            await_two_more_snapshots(operator, job)
            root = wait_for(lambda: operator.status(job)["root"], "a root")
            old, new = sorted(lab.nodes, key=lambda node: node.name != root)
            lab.cut([member.host for member in lab.members], [old.host])
            wait_for(lambda: (status := operator.status(job))["root"] == new.name
                     and status["stats"]["later_runs"] and status["stats"].get("snapshots", 0) > 1, "a successor")
            assert operator.status(job)["stats"]["restarts"] == 0
            operator.ok("hold", job)
            wait_for(lambda: state_of(operator, job) == "held", "the job to be held")
            kept = set(lab.snapshot_files())
            comes_true(lambda: kept - set(lab.snapshot_files()), seconds=30)
            old.kill()
            operator.ok("release", job)
            status = wait_for(lambda: (now := operator.status(job))["stats"]["later_runs"] > 1
                              and now["stats"].get("snapshots") and now, "a third run")
        assert status["stats"]["restarts"] == 0, operator.ok("log", job)

    repeat(attempt)


@known_bug("a job waits for at least two minutes for files that no backup holds")
@on_fleets(**OFTEN)
def test_a_job_soon_begins_again_after_a_restore_with_a_new_snapshots_folder(fleet):
    shared, backup = fleet.folder / "shared", fleet.folder / "backup.db"
    with setting_up():
        fleet.join(1, options=["--snapshots", shared])
        job = hold_noise(fleet)
        await_two_more_snapshots(fleet, job)
        fleet.ok("backup", backup)
        fleet.kill(1)
        fleet.stop(0, 1, 2)
        shutil.rmtree(shared)
        for replica in range(3):
            shutil.rmtree(fleet.data(replica))
            fleet.ok("restore", backup, "--data", fleet.data(replica))
        fleet.up(0, 1, 2)
        fleet.ok("cluster", "accept-loss")
        fleet.join(2, options=["--snapshots", shared])

        def has_begun():
            return any(shared.glob("*/*/*"))
        wait_for(lambda: has_begun() or "waits to go back" in "".join(fleet.status(job)["notes"]), "a new run")
    assert comes_true(has_begun, seconds=15)


@known_bug("both the lease and the snapshot hold the earlier log")
@on_fleets(**OFTEN)
def test_going_back_to_a_snapshot_does_not_repeat_the_log(fleet):
    with setting_up():
        fleet.join(1)
        job = hold_noise(fleet)
        await_two_more_snapshots(fleet, job)
        fleet.ok("hold", job)
        wait_for(lambda: state_of(fleet, job) == "held", "the job to be held")
        fleet.ok("release", job)
        wait_for(lambda: fleet.count(job, "later_runs"), "a later run")
        await_two_more_snapshots(fleet, job)
        assert fleet.count(job, "restarts") == 0
        log = fleet.ok("log", job)
    assert log.count("holding") == 1
