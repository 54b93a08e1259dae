"""Metrics and `cluster nodes` name the node that is in trouble."""

import json
import subprocess

from harness import LAZULI, metrics_at, wait_for
from known_bugs import machine_lacks
from test_operations import free_addresses, service

SMALL = ["--threads=1", "--node-memory=128M"]
UP = 'lazuli_node_up{node="m-0"} %d'


def test_a_node_with_a_full_disk_is_up(make_cluster, tmp_path):
    isolated = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*isolated, "true"], capture_output=True).returncode != 0:
        machine_lacks("namespaces")
    cluster = make_cluster(1, *SMALL)
    address, = free_addresses(1)
    fill = 'mount -t tmpfs -o size=64k full "$0" && fallocate -l 64k "$0/all" && exec "$@"'
    with subprocess.Popen([*isolated, "sh", "-c", fill, tmp_path, LAZULI, "node", "--name=m", "--nodes=1", *SMALL,
                           "--data", tmp_path, "--metrics", address], env=cluster.environment) as machine:
        try:
            wait_for(lambda: {UP % 1, 'lazuli_node_jobs{node="m-0"} 0'} <= metrics_at(address), "its metrics", 30)
        finally:
            machine.terminate()


def test_a_node_is_down_while_it_reaches_no_replica(make_cluster, tmp_path):
    cluster = make_cluster(1, *SMALL)
    address, = free_addresses(1)
    with service(cluster, tmp_path / "log", "node", "--name=m", "--nodes=1", *SMALL, "--data", tmp_path / "m",
                 "--metrics", address):
        wait_for(lambda: UP % 1 in metrics_at(address), "it to be up")
        cluster.down()
        wait_for(lambda: UP % 0 in metrics_at(address), "it to be down", 30)
        cluster.up()
        wait_for(lambda: UP % 1 in metrics_at(address), "it to be up again")


def test_two_nodes_that_advertise_one_address_are_both_named(make_cluster, tmp_path):
    def both_are_named():
        done = cluster.call("cluster", "nodes", "--json")
        unreachable = sorted(node["name"] for node in json.loads(done.stdout) if not node["reachable"])
        return unreachable == ["a", "b"] and done.stderr.count(f"shares the address {first}".encode()) == 2

    def node(name, address):
        return service(cluster, tmp_path / f"{name}.log", "node", "--single", "--name", name, *SMALL,
                       "--data", tmp_path / name, "--listen", address, "--advertise", first)

    cluster = make_cluster(1, *SMALL)
    first, second = free_addresses(2)
    with node("a", first), node("b", second):
        wait_for(both_are_named, "both to be named")
