"""Links between members should cost nothing while they are not needed, and should not outlive their nodes."""

import json
import subprocess
import time

from fleet import NEVER, on_fleets, repeat
from harness import wait_for
from lab import PORT, system
from stage import ENDLESS, JOB, PROGRAMS, comes_true, in_lab, setting_up, start

CLOSED = f"tcp dport {PORT} reject with tcp reset"


def cut_power(lab):
    """Nobody hears the nodes' connections close. They can start again at the same addresses."""
    time.sleep(2)  # A connection that is in use would be found dead.
    for node in lab.nodes:
        system("ip", "link", "delete", node.name)
        node.kill()
        node.holder.kill()
        node.holder.wait()
    wait_for(lambda: not lab.operator.node_names(), "the nodes to leave the list")
    for node in lab.nodes:
        node.holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        node.enter = lab.entrances[node.host] = ["nsenter", f"--net=/proc/{node.holder.pid}/ns/net"]
        node.plug_in()
    for enter in lab.entrances.values():
        system(*enter, "ip", "neighbour", "flush", "all")


def join(lab, *homes):
    """Starts what is not running. Each node joins the replica of that number."""
    for node, home in zip(lab.nodes, homes):
        lab.cut([node.host], [replica.host for replica in lab.replicas if replica is not lab.replicas[home]], CLOSED)
    start(lab)
    lab.mend_links()


def start_afresh(lab, *homes):
    for member in lab.members:
        member.kill()
    lab.mend_links()
    join(lab, *homes)


@in_lab(nodes=3)
def test_a_node_gets_rows_after_a_loss_of_power(lab):
    """Whichever replica starts the sweep, two of the nodes have not dialled it since."""
    (lab.folder / "rows").write_text("".join(f"{row}\n" for row in range(6)))

    def every_node_gets_a_row(seconds):
        sweep = lab.operator.submit("--time-limit=600", "--each", lab.folder / "rows", JOB, "--", "spin", 10**9)

        def busy_nodes():
            return sum(f"starting job {sweep[:32]}" in node.log() for node in lab.nodes)
        wait_for(busy_nodes, "a row to start")
        has_spread = comes_true(lambda: busy_nodes() == len(lab.nodes), seconds)
        lab.operator.ok("cancel", sweep)
        return has_spread

    def attempt():
        with setting_up():
            start_afresh(lab, 0, 1, 2)
            assert every_node_gets_a_row(seconds=30)
            cut_power(lab)
            join(lab, 0, 1, 2)
            has_spread = every_node_gets_a_row(seconds=8)
        assert has_spread

    repeat(attempt)


@in_lab(nodes=1)
def test_a_node_that_has_called_every_replica_is_listed_as_reachable_once_its_port_is_open(lab):
    """A root reports to every replica, so the one that probes it then has no other reason to dial."""
    node, = lab.nodes
    replicas = [replica.host for replica in lab.replicas]

    def is_reachable():
        return [listed["reachable"] for listed in json.loads(lab.operator.ok("cluster", "nodes", "--json"))] == [True]

    def callers_of(host):
        lines = subprocess.check_output([*lab.entrances[host], "ss", "-Htn", f"sport = :{PORT}"], text=True)
        return {line.split()[-1].rpartition(":")[0] for line in lines.splitlines()}

    with setting_up():
        lab.cut(replicas, [node.host], CLOSED)
        start(lab)
        wait_for(lambda: not is_reachable(), "the node to be listed as unreachable")
        lab.operator.wait_until_running(lab.operator.submit("--time-limit=600", *ENDLESS))
        wait_for(lambda: all(node.host in callers_of(host) for host in replicas), "the node to call every replica")
        assert not is_reachable()
        lab.mend_links()
    assert comes_true(is_reachable, seconds=20)


@on_fleets(**NEVER, LAZULI_SWITCHES="-race")
def test_few_pairs_of_nodes_talk_once_a_table_is_finished(fleet):
    machines = range(1, 13)

    def talking_pairs():
        before = fleet.bytes_sent()
        time.sleep(3)
        return len({frozenset(pair) for pair in fleet.bytes_sent() - before})

    with setting_up():
        fleet.join(*machines)
        job = fleet.submit("--time-limit=600", PROGRAMS / "QuietAfterTable.hs", "--", 21)
        wait_for(lambda: "searched" in fleet.ok("log", job), "the search to end", seconds=120)
    assert comes_true(lambda: talking_pairs() < 3 * len(machines), seconds=8), talking_pairs()


@on_fleets(**NEVER, LAZULI_SWITCHES="-race,-retreat,-prices,+shares")
def test_a_node_that_joins_during_a_job_causes_no_repair(fleet):
    """The invitation comes through one of the root's children, whose links are the slower."""
    with setting_up():
        fleet.join(1)
        job = fleet.submit("--time-limit=600", PROGRAMS / "Rounds.hs")
        fleet.wait_until_running(job)
        fleet.join(*range(2, 8), options=["--link-round-trip=200"])
        wait_for(lambda: fleet.count(job, "nodes_used") == 7, "the job to spread")
        for machine in range(8, 17):
            fleet.join(machine)
            if comes_true(lambda: fleet.count(job, "repairs"), seconds=1):
                break
        stats = fleet.status(job)["stats"]
        assert not any(stats.get(counter) for counter in ("peers_lost", "loans_taken_back", "later_runs"))
    assert stats["repairs"] == 0
