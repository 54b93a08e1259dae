"""No job or command waits for ever."""

import fcntl
import json
import os
import random
import shutil
import signal
import string
import subprocess
import time
from contextlib import contextmanager

import pytest
from harness import wait_for
from replica_set import replica_set
from stage import (ENDLESS, JOB, PROGRAMS, SHORT, Faults, comes_true, has_ended, in_lab, separate, setting_up, start,
                   state_of)


@pytest.fixture
def replicas(tmp_path):
    """With no node."""
    with replica_set(tmp_path / "replicas") as made:
        made.stop("node")
        yield made


def start_machine(replicas, number, memory, *options):
    """A node with an address of its own."""
    host = replicas.addresses[0].rpartition(".")[0]
    replicas.launch(f"m{number}", "node", "--single", "--threads=1", f"--node-memory={memory}", f"--name=m{number}",
                    f"--listen={host}.{number + 1}:9000", "--data", replicas.folder / f"m{number}", *options)


@contextmanager
def machines(replicas, count, memory, *options):
    with setting_up():
        for number in range(count):
            start_machine(replicas, number, memory, *options)
        wait_for(lambda: len(replicas.node_names()) == count, "the nodes to join")
    yield
    replicas.stop(*[name for name in replicas.processes if str(name).startswith("m")], how=signal.SIGKILL)


def with_much_code(folder, name):
    text = "".join(random.Random(1).choices(string.ascii_letters, k=2_000_000))
    (folder / "Padding.hs").write_text(f'module Padding where\ntext :: String\ntext = "{text}"\n')
    return shutil.copy(PROGRAMS / f"{name}.hs", folder)


def assert_is_saved(replicas, job):
    assert comes_true(lambda: has_ended(replicas, job), seconds=300), replicas.status(job)["notes"]
    assert state_of(replicas, job) == "saved"


def test_a_job_of_66_nodes_ends_though_some_get_its_code_slowly(replicas, tmp_path):
    source = with_much_code(tmp_path, "LateConstant")
    with machines(replicas, 66, "300M"), setting_up():
        replicas.ok("run", "--time-limit=60", source, "--", 1)
    for number in range(0, 66, 3):
        shutil.rmtree(replicas.folder / f"m{number}")
    with machines(replicas, 66, "300M", "--link-rate=0.25"):
        assert_is_saved(replicas, replicas.submit("--time-limit=400", source, "--", 150))


def test_a_full_node_finds_room_though_new_nodes_get_the_code_slowly(replicas, tmp_path):
    source = with_much_code(tmp_path, "FillsLate")
    with machines(replicas, 3, "32M"), setting_up():
        replicas.ok("run", "--time-limit=60", source, "--", 200, 10)
    with machines(replicas, 3, "32M", "--link-rate=0.25"):
        job = replicas.submit("--time-limit=400", source, "--", 1200, 1_200_000)
        for number in range(3, 8):
            start_machine(replicas, number, "32M", "--link-rate=0.25")
        assert_is_saved(replicas, job)


def test_a_job_ends_though_a_nodes_log_is_not_read(replicas, tmp_path):
    out, into = os.pipe()
    fcntl.fcntl(into, fcntl.F_SETPIPE_SZ, 4096)
    replicas.processes["piped"] = replicas.start("node", "--single", "--threads=1", "--node-memory=200M",
                                                 "--data", tmp_path / "piped", stderr=into)
    with open(out, "rb", buffering=0) as log, open(into, "wb", buffering=0) as filler:
        while b"has joined" not in log.read(4096):
            continue
        filler.write(bytes(4096))
        with setting_up():
            job = replicas.submit("--time-limit=60", *SHORT)
            wait_for(lambda: state_of(replicas, job) != "queued", "the job to start")
        assert comes_true(lambda: state_of(replicas, job) == "saved", seconds=60)


def test_a_node_whose_loop_is_stuck_is_taken_for_paused(replicas, tmp_path):
    faults = Faults(tmp_path)
    healthy, replicas.environment = replicas.environment, replicas.environment | faults.environment
    start_machine(replicas, 0, "200M")
    replicas.environment = healthy
    wait_for(lambda: replicas.node_names() == ["m0"], "the node to join")
    with faults.having("freeze"):
        job = replicas.submit("--time-limit=60", *SHORT)
        wait_for(lambda: replicas.node_names() == [], "the stuck node to be dropped")
        start_machine(replicas, 1, "200M")
        wait_for(lambda: state_of(replicas, job) == "saved", "the job to move")
    wait_for(lambda: replicas.node_names() == ["m0", "m1"], "the node to come back")


@in_lab(nodes=3)
def test_a_job_gets_its_nodes_back_after_an_outage(lab):
    def busy_nodes():
        return sum(node["load"] > 0.05 for node in json.loads(lab.operator.ok("cluster", "nodes", "--json")))
    with setting_up():
        start(lab)
        lab.operator.submit("--time-limit=400", JOB, "--", "par", 10**5, "t")
        wait_for(lambda: busy_nodes() == 3, "the job to spread")
        separate(lab, lab.members, lab.members)
        time.sleep(13)
        lab.mend_links()
        wait_for(lab.is_whole, "the nodes to come back")
    time.sleep(8)
    assert comes_true(lambda: busy_nodes() == 3, seconds=60)


def test_submissions_go_round_a_replica_whose_disk_is_stalled(replicas, program, tmp_path):
    faults = Faults(tmp_path)
    with setting_up():
        replicas.stop(0)
        healthy, replicas.environment = replicas.environment, replicas.environment | faults.environment
        replicas.up(0)
        replicas.environment = healthy
        replicas.ok("push", program("module Helper where\nanswer :: Int\nanswer = 42\n", "pushed/Helper.hs"))
    sources = [program("import Helper\nmain = print answer\n", f"Use{number}.hs") for number in range(12)]
    with faults.having("stall"):
        replicas.processes["first"] = replicas.start("submit", "--time-limit=60", *SHORT)
        time.sleep(2)
        clients = {source: replicas.start("submit", "--time-limit=60", source) for source in sources}
        replicas.processes |= clients
        comes_true(lambda: all(client.poll() is not None for client in clients.values()), seconds=90)
        assert {client.poll() for client in clients.values()} == {0}


def test_two_replicas_serve_though_ntp_corrects_a_clock(tmp_path):
    faults = Faults(tmp_path)
    with replica_set(tmp_path / "replicas") as replicas:
        replicas.stop(0)
        healthy, replicas.environment = replicas.environment, replicas.environment | faults.environment
        replicas.up(0)
        replicas.environment = healthy
        job = replicas.save("before")
        replicas.stop(2)
        with faults.having("slewed"):
            time.sleep(2)
            assert replicas.ok("result", job) == "before\n"
            replicas.save("after")
            assert "snapshot" not in replicas.log(0) + replicas.log(1)


@in_lab(nodes=2)
def test_jobs_start_though_a_replica_is_cut_from_its_peers(lab):
    with setting_up():
        for member in (lab.replicas[0], *lab.nodes):
            member.start()
        time.sleep(1.5)
        start(lab)
        user = lab.add_user("ada")
        separate(lab, lab.replicas[:1], lab.replicas[1:])
        time.sleep(6)
        job = lab.operator.submit("--cluster", user, "--time-limit=60", *SHORT)
    assert comes_true(lambda: state_of(lab.operator, job) == "saved", seconds=60)


def test_a_waiting_client_whose_key_is_refused_says_so(make_cluster, tmp_path):
    with setting_up():
        cluster = make_cluster(1, "--node-memory=256M")
        cluster.ok("user", "add", "ada", "--output", tmp_path / "ada.toml")
    client = cluster.start("run", "--cluster", tmp_path / "ada.toml", "--time-limit=100", *ENDLESS,
                           stdout=subprocess.DEVNULL)
    try:
        with setting_up():
            wait_for(lambda: cluster.ok("jobs", "--ids", "--state=running"), "the job to run")
            time.sleep(0.5)
            cluster.ok("cluster", "rekey", cluster.folder)
            cluster.down()
            cluster.up()
        assert comes_true(lambda: client.poll() is not None, seconds=60)
        assert client.returncode == 75
        assert b"the key was not accepted" in client.stderr.read()
    finally:
        client.kill()
        client.wait()
