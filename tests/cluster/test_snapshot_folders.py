"""Where the files of snapshots lie as the nodes' options change, and that they go with their jobs."""

from contextlib import contextmanager

import pytest
from harness import wait_for
from test_snapshots import HOLDING, await_note, await_snapshot, files


@pytest.fixture
def replicas(make_cluster):
    """A cluster with no node. Every part goes to a file."""
    cluster = make_cluster(1, "--node-memory=256M", LAZULI_SMALL_PART_BYTES=1)
    cluster.kill("node0")
    return cluster


@contextmanager
def machine(cluster, data, *options):
    process = cluster.start("node", "--listen=127.0.0.1:0", "--threads=1", "--node-memory=256M", "--data", data,
                            *options, stdout=None, stderr=None)
    try:
        yield
    finally:
        process.terminate()
        process.wait()


def start_job(cluster, program):
    job = cluster.submit("--time-limit=150", program(HOLDING), "--", 2, 1)
    await_snapshot(cluster, job, 1 << 20, count=2)
    return job


def check_that_it_goes_on(cluster, job):
    stats = wait_for(lambda: (now := cluster.status(job)["stats"])["later_runs"] and now.get("snapshots") and now,
                     "a later run")
    assert stats["restarts"] == 0


def check_that_files_go_with(cluster, job, folder):
    assert any(job in path.parts for path in files(folder))
    cluster.ok("delete", job)
    wait_for(lambda: not any(folder.glob(f"snapshots/*/{job}")), "the files to go")
    assert not any(job in path.parts for path in files(folder))


@pytest.mark.parametrize("change", ["--name=other", "--snapshots=shared", "--node-disk=0"])
def test_a_job_outlives_a_restart_with_fewer_nodes_and_other_options(replicas, program, tmp_path, change):
    with machine(replicas, tmp_path / "data", "--nodes=2"):
        job = start_job(replicas, program)
    with machine(replicas, tmp_path / "data", "--nodes=1", change):
        check_that_it_goes_on(replicas, job)


def test_a_nodes_own_folder_is_still_swept_once_it_has_a_shared_one(replicas, program, tmp_path):
    with machine(replicas, tmp_path / "data", "--nodes=2"):
        job = start_job(replicas, program)
        replicas.ok("cancel", job)
    with machine(replicas, tmp_path / "data", "--nodes=1", "--snapshots=shared"):
        check_that_files_go_with(replicas, job, tmp_path / "data")


def test_the_files_of_a_replaced_key_go_with_their_job(make_cluster, program):
    cluster = make_cluster(1, "--threads=1", "--node-memory=256M")
    job = start_job(cluster, program)
    cluster.ok("cancel", job)
    cluster.down()
    cluster.ok("cluster", "rekey", cluster.folder)
    cluster.up()
    assert any(cluster.folder.glob(f"snapshots/*/{job}/*"))
    cluster.ok("delete", job)
    wait_for(lambda: not any(cluster.folder.glob(f"snapshots/*/{job}")), "the files to go")


def test_a_shared_folder_that_cannot_be_written_leaves_the_nodes_own_disk(replicas, program, tmp_path):
    (tmp_path / "file").touch()
    options = ["--nodes=1", "--snapshots", tmp_path / "file/shared"]
    with machine(replicas, tmp_path / "data", *options):
        job = start_job(replicas, program)
        await_note(replicas, job, f"the --snapshots folder cannot be used: {options[-1]}: Not a directory")
    with machine(replicas, tmp_path / "data", *options):
        check_that_it_goes_on(replicas, job)
