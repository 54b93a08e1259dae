"""The job commands' output and exit codes."""

import json
import os
import pty
import resource
import signal
import subprocess
from pathlib import Path

import pytest
from harness import ENDLESS, EXAMPLES, TIMEOUT_SECONDS, Lazuli, children_of, is_running, wait_for
from programs import LAZULI

HELLO = 'main = putStrLn "hello"\n'
ECHO = "import System.Environment\nmain = getArgs >>= print >> interact id\n"
COUNTERS = {
    "compile_seconds", "run_seconds", "cpu_seconds", "nodes_used", "sparks_created", "sparks_stolen",
    "peak_live_bytes", "fetch_round_trips", "graph_bytes_sent", "max_node_bytes_sent", "code_bytes_sent",
    "max_block_sends", "repairs", "restarts", "duplicate_evaluations"}


@pytest.mark.parametrize("words", [
    [], ["frobnicate"], ["eval"], ["eval", "missing.hs"], ["cluster"], ["status"], ["jobs"], ["jobs", "--", "x"],
    ["run", "--nodes=0", EXAMPLES / "Parallel.hs"], ["run", "--memory=lots", EXAMPLES / "Parallel.hs"],
    ["run", "--pin=Graphs", EXAMPLES / "Parallel.hs"], ["submit", EXAMPLES / "Parallel.hs"],
    ["cluster", "init", "unused", "--replicas=127.0.0.1:1"]], ids=str)
def test_wrong_usage_exits_2(lazuli, words):
    lazuli.fails(2, *words)


@pytest.mark.parametrize("command", ["eval", "run"])
def test_arguments_and_input_arrive_untouched(cluster, program, command):
    arguments = ["--help", "", "a b", "--", "[1,2]", "-n"]
    text = "naïve\r\n" * 400_000
    assert cluster.ok(command, program(ECHO), "--", *arguments, input=text.encode()) == \
        json.dumps(arguments, separators=(",", ":")) + "\n" + text


@pytest.mark.parametrize("command", ["eval", "run", "submit"])
def test_input_is_not_awaited_by_a_program_that_ignores_it(cluster, program, command):
    with cluster.start(command, program(HELLO), stdin=subprocess.PIPE) as process:
        assert process.wait(timeout=60) == 0


@pytest.mark.parametrize("command", ["eval", "run", "submit"])
def test_a_compile_error_exits_1_with_its_position(cluster, program, command):
    assert "Main.hs:2:14" in cluster.fails(1, command, program("x = 1\nmain = print y\n"))


def test_a_record_of_a_thousand_fields_is_refused_by_its_limit(lazuli, program):
    fields = ", ".join(f"f{i} :: Int" for i in range(1000))
    source = program(f"data R = R {{{fields}}} deriving (Eq, Ord, Show, Read)\nmain = print 1\n")
    assert "1000 fields, and the limit is 255" in lazuli.fails(1, "eval", source)


def test_an_endless_file_is_refused(lazuli):
    assert "at most 16 MiB" in lazuli.fails(69, "eval", "/dev/zero")
    assert "too large" in lazuli.fails(69, "jobs", "--cluster=/dev/zero")


def test_a_failed_job_prints_no_part_of_its_result(cluster, program):
    job = cluster.submit(program('main = putStrLn (replicate 3000000 \'x\') >> error "boom"\n'))
    assert "boom" in cluster.fails(1, "result", "--wait", job)
    status = cluster.status(job)
    assert status["state"] == "failed" and "boom" in status["error"]


def test_status_and_jobs_describe_a_saved_job(cluster):
    job = cluster.submit(EXAMPLES / "Parallel.hs", "--", "11", "3")
    assert cluster.ok("result", "--wait", job) == cluster.ok("result", job[:16]) == "17792\n"
    status = cluster.status(job)
    assert (status["id"], status["user"], status["state"], status["error"]) == (job, "operator", "saved", None)
    assert status["root"] in cluster.members()
    assert COUNTERS <= set(status["stats"]) and status["stats"]["sparks_created"] > 0
    assert job in [listed["id"] for listed in json.loads(cluster.ok("jobs", "--json"))]
    assert job[:16] in cluster.ok("jobs") and "saved" in cluster.ok("status", job)
    assert "restarts" in cluster.ok("status", job) and "table_" not in cluster.ok("status", job)
    assert json.loads(cluster.ok("trace", job))["traceEvents"]
    cluster.ok("delete", job)
    cluster.fails(1, "result", job)


def test_the_same_key_program_and_input_name_the_same_job(cluster, program):
    echo = program(ECHO)
    first = cluster.submit("--id=k", echo, input=b"a")
    assert cluster.submit("--id=k", echo, input=b"a") == first
    others = [cluster.submit("--id=k", echo, input=b"b"), cluster.submit("--id=l", echo, input=b"a"),
              cluster.submit(echo, input=b"a"), cluster.submit(echo, input=b"a")]
    assert len({first, *others}) == 5


def test_a_job_is_evaluated_even_if_an_equal_one_ran_before(cluster, program):
    source = program("""
        import Control.Parallel
        import Debug.Trace
        main = let slow = trace "evaluated" (length (show (3 ^ 3000000))) in slow `par` print slow
        """)
    for _ in range(2):
        job = cluster.submit("--time-limit=100", source)
        assert cluster.ok("result", "--wait", job) == "1431364\n"
        assert "evaluated" in cluster.ok("log", job)


@pytest.mark.parametrize("command", ["result", "status", "cancel", "trace"])
@pytest.mark.parametrize("job", ["0" * 64, "00000000000", "nonsense"])
def test_an_unknown_job_exits_1(cluster, command, job):
    assert "there is no job" in cluster.fails(1, command, job)


def test_cancel_stops_an_unfinished_job(cluster):
    job = cluster.submit(*ENDLESS)
    try:
        cluster.wait_until_running(job)
        cluster.fails(1, "result", job)
    finally:
        cluster.ok("cancel", job)
    assert "cancelled" in cluster.fails(1, "result", "--wait", job)


def test_a_job_past_its_limits_fails_alone(cluster, program):
    assert "time" in cluster.fails(1, "run", "--time-limit=0.3", *ENDLESS)
    leak = program("main = let xs = [1 ..] :: [Integer] in print (length xs, sum xs)\n", "Leak.hs")
    assert "memory" in cluster.fails(1, "run", "--memory=64M", leak)
    assert cluster.ok("run", program(HELLO)) == "hello\n"


def test_imports_come_from_beside_the_file_and_then_from_pushed_modules(cluster, program):
    def answer(value, path):
        return program(f"module Deep.Thought where\nanswer = {value} :: Int\n", path)

    main = program("import Deep.Thought\nmain = print answer\n")
    assert "Deep.Thought" in cluster.fails(1, "run", main)
    assert cluster.ok("push", answer(1, "elsewhere/A.hs")) == "Deep.Thought=1\n"
    assert cluster.ok("push", answer(2, "elsewhere/A.hs")) == "Deep.Thought=2\n"
    cluster.fails(1, "push", answer("True", "elsewhere/A.hs"))
    assert [found["version"] for found in json.loads(cluster.ok("modules", "Deep.Thought", "--json"))] == [1, 2]
    for command in ("run", "eval"):
        assert cluster.ok(command, main) == "2\n"
        assert cluster.ok(command, "--pin", "Deep.Thought=1", main) == "1\n"
    answer(3, "Deep/Thought.hs")
    assert cluster.ok("run", main) == "3\n"


def test_users_are_kept_apart_and_can_be_revoked(cluster, program, tmp_path):
    def enrol(name):
        file = tmp_path / f"{name}.toml"
        cluster.ok("user", "add", name, "--output", file)
        assert file.stat().st_mode & 0o777 == 0o600
        return Lazuli(LAZULI_CLUSTER=file)

    ada, bob = enrol("ada"), enrol("bob")
    job = ada.submit(program(HELLO))
    assert ada.ok("result", "--wait", job) == "hello\n" and ada.status(job)["user"] == "ada"
    for command in ("result", "status", "cancel", "delete"):
        bob.fails(1, command, job)
    assert json.loads(bob.ok("jobs", "--json")) == []
    bob.fails(69, "user", "add", "eve", "--output", tmp_path / "eve.toml")
    bob.fails(69, "node", "--data", tmp_path / "data")
    cluster.ok("user", "revoke", "ada")
    ada.fails(69, "result", job)


def test_ctrl_c_cancels_the_job(make_cluster):
    cluster = make_cluster(2)
    with cluster.start("run", *ENDLESS) as run:
        [job] = wait_for(lambda: json.loads(cluster.ok("jobs", "--json")), "the job")
        run.send_signal(signal.SIGINT)
        assert run.wait(timeout=60) == 1
    assert cluster.status(job["id"])["state"] == "cancelled"


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL], ids=lambda number: number.name)
def test_a_stopped_run_leaves_nothing_behind(lazuli, program, tmp_path, number):
    with lazuli.start("run", "--nodes=2", *ENDLESS) as run:
        wait_for(lambda: len(list(tmp_path.glob("lazuli-run-*/run/*.ready"))) == 5, "the cluster")
        members = children_of(run.pid)
        run.send_signal(number)
        assert run.wait(timeout=60) != 0 and len(members) == 5
    wait_for(lambda: not any(map(is_running, members)), "the members to end")
    if number == signal.SIGKILL:
        assert lazuli.ok("run", "--nodes=1", program(HELLO)) == "hello\n"
    assert list(tmp_path.glob("lazuli-run-*")) == []


@pytest.mark.parametrize("limit, option", [(resource.RLIMIT_AS, b"ulimit -v"), (resource.RLIMIT_DATA, b"ulimit -d")])
def test_a_limit_on_address_space_is_refused_at_once(lazuli, program, limit, option):
    with lazuli.start("run", "--nodes=1", program(HELLO),
                      preexec_fn=lambda: resource.setrlimit(limit, (64 << 30, 64 << 30))) as run:
        _, message = run.communicate(timeout=TIMEOUT_SECONDS)
    assert run.returncode == 69 and option in message


def test_a_pin_that_names_no_import_is_refused(cluster, program):
    assert "Misspelt is pinned" in cluster.fails(1, "run", "--pin=Misspelt=1", program(HELLO))


def test_a_compiler_whose_parent_died_before_it_started_does_nothing(program, tmp_path):
    gate, cache = tmp_path / "gate", tmp_path / "cache"
    real = Path(LAZULI).with_name("lazuli-compile")
    late = program(f'#!/bin/sh\nuntil [ -e {gate} ]; do sleep 0.01; done\nexec {real} "$@"\n', "late")
    late.chmod(0o755)
    with Lazuli(LAZULI_COMPILER=late).start("eval", "--cache", cache, program(HELLO)) as parent:
        [compiler] = wait_for(lambda: children_of(parent.pid), "the compiler")
        wait_for(lambda: children_of(compiler), "it to wait")
        parent.kill()
    gate.touch()
    wait_for(lambda: not is_running(compiler), "the compiler to end")
    assert not cache.exists()


def test_progress_is_shown_on_a_terminal(cluster):
    screen, terminal = pty.openpty()
    with cluster.start("run", "--time-limit=30", *ENDLESS, stderr=terminal) as run:
        os.close(terminal)
        shown = b""
        while b"at work" not in shown:
            shown += os.read(screen, 4096)
        run.send_signal(signal.SIGINT)
    os.close(screen)
    assert b"\r" in shown and b"heap" in shown


def test_the_shell_completes_commands_and_options(lazuli):
    def complete(*words):
        script = f'{lazuli.ok("completion", "bash")}\nCOMP_WORDS=(lazuli "$@") COMP_CWORD=$#\n' \
            '_lazuli\necho "${COMPREPLY[@]}"'
        return subprocess.check_output(["bash", "-c", script, "bash", *words], text=True).split()

    assert complete("sub") == ["submit"]
    assert complete("cluster", "u") == ["up"]
    assert complete("cluster", "up", "lab", "--on") == ["--only"]


@pytest.mark.parametrize("command", ["eval", "run"])
def test_streams_that_do_not_block_lose_nothing(cluster, program, command):
    text = b"0123456789" * 100_000
    (its_input, our_output), (our_input, its_output) = os.pipe(), os.pipe()
    for end in (its_input, its_output):
        os.set_blocking(end, False)
    process = cluster.start(command, program("main = interact reverse\n"), stdin=its_input, stdout=its_output)
    for end in (its_input, its_output):
        os.close(end)
    with open(our_output, "wb") as writer:
        writer.write(text)
    with open(our_input, "rb") as reader:
        assert reader.read() == text[::-1], process.stderr.read()
    assert process.wait() == 0


def test_an_input_file_over_the_limit_is_refused_unread(cluster, program, tmp_path):
    with (tmp_path / "input").open("w+b") as file:
        file.truncate((4 << 30) + 1)
        process = cluster.start("submit", program("main = interact id\n"), stdin=file)
        assert b"over the limit of 4 GiB" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
        assert (process.returncode, os.lseek(file.fileno(), 0, os.SEEK_CUR)) == (69, 0)
