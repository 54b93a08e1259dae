"""Starting, stopping and mending clusters."""

import json
import os
import select
import shutil
import signal
import socket
import socketserver
import threading
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from harness import ENDLESS, EXAMPLES, LAZULI, Lazuli, children_of, is_running, metrics_at, wait_for

SEARCH = [EXAMPLES / "Parallel.hs", "--", "8", "2"]
ANSWER = "150\n"


def pids(cluster):
    return {name: member["pid"] for name, member in cluster.members().items()}


def test_up_restarts_only_the_dead_and_down_keeps_the_data(make_cluster):
    cluster = make_cluster(2)
    members = cluster.members()
    assert [member["role"] for member in members.values()] == ["replica"] * 3 + ["node"] * 2
    assert all(os.path.isdir(member["data_dir"]) for member in members.values())
    assert (cluster.folder / "cluster.toml").stat().st_mode & 0o777 == 0o600
    job = cluster.submit(*SEARCH)
    assert cluster.ok("result", "--wait", job) == ANSWER

    before = pids(cluster)
    cluster.kill("node1", "replica0")
    assert pids(cluster) == before | {"node1": None, "replica0": None}
    cluster.restart("node1")
    assert pids(cluster)["node1"] and not pids(cluster)["replica0"]
    cluster.up()
    assert {name for name, pid in pids(cluster).items() if pid != before[name]} == {"node1", "replica0"}
    cluster.fails(2, "cluster", "up", cluster.folder, "--only", "node9")

    cluster.pause("node0")
    cluster.down()
    assert set(pids(cluster).values()) == {None}
    cluster.fails(69, "result", job)
    cluster.up()
    assert cluster.ok("result", job) == ANSWER


def test_up_changes_the_number_of_nodes(make_cluster):
    cluster = make_cluster(3)
    dropped = pids(cluster)["node2"]
    cluster.up("--nodes=1")
    assert not is_running(dropped)
    cluster.up("--nodes=2")
    wait_for(lambda: cluster.node_names() == ["node0", "node1"], "the list of nodes")
    assert cluster.ok("run", *SEARCH) == ANSWER


def test_up_remembers_each_option_until_it_is_given_again(make_cluster):
    cluster = make_cluster(1, "--node-memory=1G", "--log-format=json")

    def options_after(*given):
        cluster.down()
        cluster.up(*given)
        return set(Path(f"/proc/{pids(cluster)['node0']}/cmdline").read_text().split("\0"))

    assert options_after("--log-level=warn") >= {"--node-memory=1073741824", "--log-format=json", "--log-level=warn"}
    assert options_after("--node-memory=0", "--log-format=text") >= {
        "--node-memory=0", "--log-format=text", "--log-level=warn"}


def test_a_new_key_locks_out_the_old_files_and_keeps_the_results(make_cluster, tmp_path):
    cluster = make_cluster(1)
    leaked = shutil.copy(cluster.folder / "cluster.toml", tmp_path / "leaked.toml")
    cluster.ok("user", "add", "ada", "--output", tmp_path / "old.toml")
    job = cluster.submit("--cluster", tmp_path / "old.toml", *SEARCH)
    cluster.ok("cluster", "rekey", cluster.folder)
    assert (cluster.folder / "cluster.toml").stat().st_mode & 0o777 == 0o600
    cluster.down()
    cluster.up()
    for file in (leaked, tmp_path / "old.toml"):
        assert "key was not accepted" in cluster.fails(69, "jobs", "--cluster", file)
    cluster.ok("user", "add", "ada", "--output", tmp_path / "new.toml")
    assert cluster.ok("result", "--wait", "--cluster", tmp_path / "new.toml", job) == ANSWER


def test_nodes_are_restarted_after_an_upgrade_has_replaced_the_program(make_cluster, tmp_path):
    cluster = make_cluster(1)
    installed = shutil.copy(LAZULI, tmp_path)
    with service(cluster, tmp_path / "log", "node", "--nodes=1", "--name=lab", "--data", tmp_path / "nodes",
                 executable=installed) as nodes:
        wait_for(lambda: "has joined" in (tmp_path / "log").read_text(), "the node to join")
        os.replace(shutil.copy(LAZULI, tmp_path / "newer"), installed)
        os.kill(children_of(nodes.pid)[0], signal.SIGKILL)
        wait_for(lambda: (tmp_path / "log").read_text().count("has joined") == 2, "the node to join again")


def test_submissions_are_refused_without_a_majority(make_cluster):
    cluster = make_cluster(1)
    cluster.kill("replica0")
    assert cluster.ok("run", *SEARCH) == ANSWER
    cluster.kill("replica1")
    cluster.fails(69, "submit", *SEARCH)
    cluster.up()
    assert len(json.loads(cluster.ok("jobs", "--json"))) == 1


def test_results_outlive_the_replacement_of_every_replica_in_turn(make_cluster):
    cluster = make_cluster(1)
    job = cluster.submit(*SEARCH)
    assert cluster.ok("result", "--wait", job) == ANSWER
    for name in ("replica0", "replica1", "replica2"):
        member = cluster.members()[name]
        cluster.kill(name)
        wait_for(lambda: not is_running(member["pid"]), "the replica to end")
        shutil.rmtree(member["data_dir"])
        cluster.up()
    assert cluster.ok("result", job) == ANSWER


def test_the_wrong_key_gets_nothing(make_cluster, lazuli, tmp_path):
    cluster = make_cluster(1)
    replicas = [member["address"] for member in cluster.members().values() if member["role"] == "replica"]
    lazuli.ok("cluster", "init", tmp_path / "other", "--replicas", ",".join(replicas))
    assert "key" in lazuli.fails(69, "jobs", "--cluster", tmp_path / "other")


def test_a_member_that_cannot_start_is_named(make_cluster):
    cluster = make_cluster(1)
    host, port = cluster.members()["node0"]["address"].split(":")
    cluster.down()
    with socket.create_server((host, int(port))):
        message = cluster.fails(69, "cluster", "up", cluster.folder)
    assert "node0" in message and "in use" in message


@contextmanager
def service(lazuli, log, *words, **options):
    with log.open("w") as stream, lazuli.start(*words, stdout=stream, stderr=stream, **options) as process:
        try:
            yield process
        finally:
            process.terminate()
            assert process.wait(timeout=60) == 0, log.read_text()


def free_addresses(count):
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.2", 0))) for _ in range(count)]
        return ["%s:%d" % bound.getsockname() for bound in sockets]


def test_a_cluster_started_piece_by_piece(tmp_path):
    *replicas, metrics, node_metrics = free_addresses(5)
    operator = Lazuli(LAZULI_CLUSTER=tmp_path)
    operator.ok("cluster", "init", tmp_path, "--replicas", ",".join(replicas))
    operator.fails(1, "cluster", "init", tmp_path, "--replicas", ",".join(replicas))
    with ExitStack() as stack:
        for index, address in enumerate(replicas):
            stack.enter_context(service(
                operator, tmp_path / f"{index}.log", "replica", "--listen", address, "--data", tmp_path / str(index),
                *(["--metrics", metrics] if index == 0 else [])))
        nodes = stack.enter_context(service(operator, tmp_path / "nodes.log", "node", "--nodes=2", "--name=lab",
                                            "--log-format=json", "--metrics", node_metrics,
                                            "--data", tmp_path / "nodes"))

        def joined():
            return operator.node_names() == ["lab-0", "lab-1"]

        wait_for(joined, "the nodes to join")
        first = children_of(nodes.pid)
        for pid in first:
            os.kill(pid, signal.SIGKILL)
        assert operator.ok("run", *SEARCH) == ANSWER
        second = wait_for(lambda: len(found := set(children_of(nodes.pid)) - set(first)) == 2 and found, "restarts")
        assert "lazuli_replica_serving 1" in metrics_at(metrics)
        operator.submit(*ENDLESS)
        wanted = {f'lazuli_node_{name}{{node="lab-{index}"}} 1' for name in ("up", "jobs") for index in (0, 1)}
        wait_for(lambda: wanted <= metrics_at(node_metrics), "the nodes' metrics")
    assert not any(map(is_running, second))
    entries = [json.loads(line) for line in (tmp_path / "nodes.log").read_text().splitlines()]
    assert any(entry["level"] == "warning" and "started again" in entry["message"] for entry in entries)


class Forwarder(socketserver.BaseRequestHandler):
    """As a container's published port."""

    def handle(self):
        with socket.create_connection(self.server.target) as inner, suppress(OSError):
            other = {inner: self.request, self.request: inner}
            self.server.has_forwarded = True
            while data := (ready := select.select(other, [], [])[0][0]).recv(1 << 16):
                other[ready].sendall(data)


def test_a_node_is_shown_as_unreachable_until_its_port_is_forwarded(make_cluster, tmp_path):
    cluster = make_cluster(1)
    inside, advertised = free_addresses(2)
    host, port = advertised.split(":")

    def reachable():
        return sorted(node["reachable"] for node in json.loads(cluster.ok("cluster", "nodes", "--json")))

    with service(cluster, tmp_path / "log", "node", "--nodes=1", "--data", tmp_path / "nodes", "--listen", inside,
                 "--advertise", advertised):
        wait_for(lambda: reachable() == [False, True], "the node to be shown as unreachable")
        with socketserver.ThreadingTCPServer((host, int(port)), Forwarder) as outside:
            outside.daemon_threads, outside.target = True, tuple(inside.split(":"))
            threading.Thread(target=outside.serve_forever, daemon=True).start()
            wait_for(lambda: reachable() == [True, True], "the node to be reached")
            outside.shutdown()


def test_a_node_is_reached_where_it_is_advertised(make_cluster, tmp_path):
    cluster = make_cluster(1)
    job = cluster.submit("--time-limit=100", *ENDLESS)
    cluster.wait_until_running(job)
    inside, = free_addresses(1)
    with socketserver.ThreadingTCPServer(("127.0.0.3", 0), Forwarder) as outside:
        outside.daemon_threads, outside.has_forwarded, outside.target = True, False, tuple(inside.split(":"))
        threading.Thread(target=outside.serve_forever, daemon=True).start()
        with service(cluster, tmp_path / "log", "node", "--nodes=1", "--data", tmp_path / "nodes", "--listen", inside,
                     "--advertise", "%s:%d" % outside.server_address):
            wait_for(lambda: cluster.status(job)["stats"]["nodes_used"] == 2, "the job to reach the new node")
            assert outside.has_forwarded
        outside.shutdown()
