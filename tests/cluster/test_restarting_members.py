"""`cluster up` on a cluster that is running."""

import json

from harness import TIMEOUT_SECONDS, wait_for


def memory_of_nodes(cluster):
    return [node["memory_bytes"] >> 20 for node in json.loads(cluster.ok("cluster", "nodes", "--json"))]


def test_a_member_that_is_restarted_alone_gets_the_options_and_they_are_remembered(make_cluster):
    cluster = make_cluster(1, "--node-memory=512M")
    cluster.kill("node0")
    assert "--only" in cluster.fails(2, "cluster", "up", cluster.folder, "--only=node0", "--threads=2")
    cluster.up("--only=node0", "--node-memory=256M")
    wait_for(lambda: memory_of_nodes(cluster) == [256], "the node to join with its new limit")
    cluster.down()
    cluster.up()
    assert memory_of_nodes(cluster) == [256]


def test_a_node_that_has_left_and_ends_while_up_waits_is_started_again(make_cluster):
    """That is what a draining node does. A pause holds it there for as long as the test needs."""
    cluster = make_cluster(2, "--node-memory=256M")
    cluster.pause("node0")
    cluster.kill("node1")
    wait_for(lambda: memory_of_nodes(cluster) == [], "the nodes to leave")
    with cluster.start("cluster", "up", cluster.folder) as up:
        wait_for(lambda: cluster.members()["node1"]["pid"], "it to pass over the first node")
        cluster.kill("node0")
        message = up.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert up.returncode == 0, message
    wait_for(lambda: cluster.node_names() == ["node0", "node1"], "both to be listed")
