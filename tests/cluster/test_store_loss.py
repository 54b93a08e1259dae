"""When two replicas lose their data at once, the cluster says so until the operator has accepted the loss."""

import json
import shutil
import signal

import pytest
from harness import Lazuli, metrics_at, wait_for
from replica_set import replica_set

ALL = (0, 1, 2)
WARNING = "results may be lost"


@pytest.fixture
def replicas(tmp_path):
    with replica_set(tmp_path) as made:
        yield made


def start_all(replicas):
    """Replica 2 serves its metrics at the spare address."""
    replicas.replica(0)
    replicas.replica(1)
    replicas.replica(2, "--metrics", replicas.addresses[3])
    replicas.wait_for_merge(*ALL)


def expect_warning(replicas, is_given):
    line = f"lazuli_replica_results_may_be_lost {int(is_given)}"
    wait_for(lambda: line in metrics_at(replicas.addresses[3]), line)
    assert (WARNING in replicas.call("cluster", "nodes").stderr.decode()) == is_given
    nodes = wait_for(lambda: json.loads(replicas.ok("cluster", "nodes", "--json")), "the node to join")
    assert [node["results_may_be_lost"] for node in nodes] == [is_given]


def destroy_both_copies(replicas, destroy=shutil.rmtree):
    replicas.stop(2)
    job = replicas.save("precious")
    replicas.stop(0, 1, "node")
    shutil.rmtree(replicas.folder / "node")
    replicas.node()
    for number in (0, 1):
        destroy(replicas.data(number))
    return job


def ruin(folder):
    for file in folder.glob("store.db*"):
        file.write_bytes(b"?" * file.stat().st_size)


@pytest.mark.parametrize("destroy", [shutil.rmtree, ruin], ids=["emptied", "ruined"])
def test_the_loss_of_both_copies_of_a_result_is_told_in_every_log_a_metric_and_the_list_of_nodes(replicas, destroy):
    job = destroy_both_copies(replicas, destroy)
    start_all(replicas)
    assert "there is no job" in replicas.fails(1, "result", job)
    wait_for(lambda: all(WARNING in replicas.log(number) for number in ALL), "every log to say so")
    expect_warning(replicas, True)


def test_it_is_told_though_the_two_took_jobs_and_started_again_before_the_third_returned(replicas):
    destroy_both_copies(replicas)
    for number in (0, 1):
        replicas.replica(number)
    wait_for(lambda: all("serving" in replicas.log(number) for number in (0, 1)), "the two to serve")
    replicas.save("meanwhile")
    replicas.stop(0, 1, how=signal.SIGKILL)
    start_all(replicas)
    expect_warning(replicas, True)


def test_the_warning_outlasts_restarts_and_new_disks_until_the_operator_accepts_the_loss(replicas, tmp_path):
    for _ in range(2):
        destroy_both_copies(replicas)
        start_all(replicas)
        for number in ALL:
            replicas.replace(number)
        replicas.ok("user", "add", "ada", "--output", tmp_path / "ada.toml")
        assert "cluster key" in Lazuli(LAZULI_CLUSTER=tmp_path / "ada.toml").fails(69, "cluster", "accept-loss")
        (tmp_path / "ada.toml").unlink()
        replicas.stop(*ALL, how=signal.SIGKILL)
        start_all(replicas)
        assert all(WARNING in replicas.log(number) for number in ALL)
        expect_warning(replicas, True)

        replicas.stop(2)
        replicas.ok("cluster", "accept-loss")
        assert WARNING not in replicas.call("cluster", "nodes").stderr.decode()
        replicas.stop(0, 1, how=signal.SIGKILL)
        start_all(replicas)
        expect_warning(replicas, False)


def test_a_new_cluster_restarts_and_one_new_disk_at_a_time_give_no_warning(replicas):
    replicas.stop(0, 1)
    replicas.up(0, 1)
    replicas.save("precious")
    for number in ALL:
        replicas.replace(number)
    replicas.stop(*ALL)
    start_all(replicas)
    expect_warning(replicas, False)
