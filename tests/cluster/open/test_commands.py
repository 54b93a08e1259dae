"""Commands and the operator's tools do as the manual says, also when the system refuses something."""

import json
import os
import resource
import signal
import subprocess
import time

import pytest
from harness import TIMEOUT_SECONDS, metrics_at, wait_for
from lab import system
from programs import LAZULI
from replica_set import replica_set
from stage import ENDLESS, JOB, PROGRAMS, SHORT, Faults, comes_true, in_lab, setting_up, start


@pytest.fixture
def replicas(tmp_path):
    with replica_set(tmp_path / "replicas") as made:
        yield made


def test_ctrl_c_during_the_commit_leaves_no_job_running(make_cluster, tmp_path):
    faults = Faults(tmp_path)
    with setting_up():
        cluster = make_cluster(1, "--node-memory=256M", **faults.environment)
        cluster.ok("run", "--time-limit=60", *SHORT)
    with faults.having("stall"):
        client = cluster.start("run", "--time-limit=100", *ENDLESS)
        time.sleep(1)
        client.send_signal(signal.SIGINT)
        time.sleep(0.5)
    client.communicate(timeout=TIMEOUT_SECONDS)
    time.sleep(3)
    assert cluster.ok("jobs", "--ids", "--state=queued,running") == ""


@pytest.mark.parametrize("trouble", ["full standard error", "vast unread input"])
def test_run_gives_what_eval_does(lazuli, program, tmp_path, trouble):
    source = program('import Debug.Trace\nmain = trace "a note" (putStr "done")\n')
    with (tmp_path / "input").open("wb") as sparse:
        sparse.truncate(5 << 30 if "vast" in trouble else 0)
    for words in (["eval"], ["run", "--nodes=1", "--node-memory=256M", "--time-limit=60"]):
        with open(tmp_path / "input") as given, open("/dev/full" if "full" in trouble else os.devnull, "w") as log:
            done = subprocess.run([LAZULI, *words, "--file", source, source], stdin=given, stdout=subprocess.PIPE,
                                  stderr=log, env=lazuli.environment, timeout=TIMEOUT_SECONDS)
        assert (words[0], done.returncode, done.stdout) == (words[0], 0, b"done")


def test_a_deleted_jobs_snapshots_are_deleted(make_cluster):
    def files():
        return [path for path in cluster.folder.glob("snapshots/**/*") if path.is_file()]
    with setting_up():
        cluster = make_cluster(2, "--threads=1", "--node-memory=1G", LAZULI_SMALL_PART_BYTES=1)
        job = cluster.submit("--time-limit=100", PROGRAMS / "EndlessSparks.hs", "--", 10**8)
        wait_for(files, "a snapshot")
        cluster.ok("cancel", job)
        cluster.ok("delete", job)
    assert comes_true(lambda: not files(), seconds=15)


def test_the_metrics_count_every_input(replicas):
    metrics = replicas.addresses[3]
    replicas.stop(0)
    replicas.replica(0, "--metrics", metrics)
    replicas.wait_for_merge(0)

    def stored(user):
        return sum(float(line.split()[-1]) for line in metrics_at(metrics)
                   if line.startswith("lazuli_stored_bytes") and f'"{user}"' in line)

    for user, options in (("operator", []), ("ada", ["--user=ada"])):
        replicas.ok("run", "--time-limit=60", *options, JOB, "--", "count", 0, "t",
                    input=os.urandom(2 << 20).hex().encode())
        wait_for(lambda: stored(user) > 4 << 20, "the input to be counted")
    assert stored("operator") < 5 << 20


def test_a_replicas_last_line_is_json_too(replicas, tmp_path):
    done = replicas.call("replica", "--log-format=json", "--listen", replicas.addresses[0],
                         "--data", tmp_path / "other")
    last = done.stderr.decode().splitlines()[-1]
    assert last.startswith("{") and "in use" in str(json.loads(last))


def test_cluster_up_waits_for_nodes_to_join_restarted_replicas(make_cluster):
    with setting_up():
        cluster = make_cluster(2, "--node-memory=256M")
        cluster.kill("replica0", "replica1", "replica2")
        time.sleep(2)
        cluster.up()
    assert cluster.node_names() == ["node0", "node1"]


@in_lab(nodes=1)
def test_a_slow_link_carries_each_byte_of_an_input_once(lab):
    """Eight chunks need 67 s at this rate, which is more than a request's minute."""
    start(lab)
    system(*"tc qdisc add dev switch root tbf rate 1mbit burst 16kb latency 100ms".split())
    size_bytes = 8 << 20
    lab.operator.submit("--time-limit=60", JOB, "--", "count", 0, "t", input=os.urandom(size_bytes // 2).hex().encode())
    shown = subprocess.run(["tc", "-s", "-j", "qdisc", "show", "dev", "switch"], capture_output=True, check=True)
    assert json.loads(shown.stdout)[0]["bytes"] < 1.15 * size_bytes


def test_more_files_are_attached_than_the_soft_limit_on_descriptors(lazuli, program, tmp_path):
    files = [program(str(number), f"{number}.txt") for number in range(100)]
    source = program(f'main = readFile "{files[-1]}" >>= putStr\n')
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    client = lazuli.start("eval", "--memory=100M", *[f"--file={file}" for file in files], source,
                          preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, hard)))
    assert client.communicate(timeout=TIMEOUT_SECONDS) == (b"99", b"")


def test_an_empty_value_does_not_take_the_next_word(lazuli, program):
    assert lazuli.ok("run", "--nodes=1", "--node-memory=256M", "--time-limit=60", "--label=",
                     program('main = putStr "done"\n')) == "done"


@pytest.mark.parametrize("words", [["prune", "--older-than=nan"], ["prune", "--older-than="],
                                   ["submit", "--time-limit=-NaN", JOB]])
def test_what_is_no_number_is_wrong_usage(lazuli, words):
    assert words[1].partition("=")[0] in lazuli.fails(2, *words, "--cluster=none")
