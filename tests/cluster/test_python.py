"""The Python client, as pip installs it."""

import array
import concurrent.futures
import importlib
import os
import queue
import re
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path
from textwrap import dedent

import pytest
from client_faults import Machine
from harness import EXAMPLES, LAZULI, REPOSITORY, children_of, wait_for
from known_bugs import known_bug
from test_store_disks import kill_and_wait
from test_sweeps import ROWS, echo


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    target = tmp_path_factory.mktemp("site")
    subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--no-index", "--target", target, REPOSITORY],
                   check=True, capture_output=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(target)
        patch.setenv("LAZULI", str(LAZULI))
        yield importlib.import_module("lazuli")


@pytest.mark.parametrize("page", ["python.md", "tutorial.md"])
def test_the_manuals_example_runs(client, cluster, page, tmp_path, monkeypatch):
    [script] = re.findall(r"^```python\n(.*?)^```", (REPOSITORY / "docs" / page).read_text(), re.S | re.M)
    shutil.copytree(EXAMPLES, "examples")
    monkeypatch.setenv("LAZULI_CLUSTER", str(cluster.folder))
    exec(script.replace('"lab"', "").partition("from matplotlib")[0], {})


def test_a_job_is_a_future(client, cluster, program):
    lab, source = client.Cluster(cluster.folder), program(ROWS)
    jobs = [lab.submit(source, ["c", word], stdin=b"\0in", time_limit=60, priority=-2, label="-a b")
            for word in ("input", "bytes", "fail", "endless")]
    done, waiting = concurrent.futures.wait(jobs[:3], timeout=60)
    assert not waiting and [job.result() for job in jobs[:2]] == [b"\0in", b"\xff\0\1"]
    assert jobs[2].exception().kind == "error" and "a bad row" in str(jobs[2].exception())
    assert not jobs[0].cancel() and not jobs[0].running()
    with pytest.raises(concurrent.futures.TimeoutError):
        jobs[3].result(timeout=0.3)
    assert (jobs[3].status()["label"], jobs[3].status()["priority"]) == ("-a b", -2)
    again = lab.job(jobs[3].id[:12])
    assert jobs[3].cancel() and jobs[3].cancelled()
    with pytest.raises(concurrent.futures.CancelledError):
        again.result(timeout=60)
    assert lab.submit(program('main = writeFile "a" "b"\n', "Writer.hs")).file("a") == b"b"


def test_bad_submissions_raise(client, cluster, program):
    lab = client.Cluster(cluster.folder)
    with pytest.raises(client.Error, match="Bad.hs:1"):
        lab.submit(program("main = 1 +\n", "Bad.hs"))
    with pytest.raises(client.Error, match="--no-such"):
        lab.submit(program(ROWS), no_such=1)
    for row in ([], ["a\nb"]):
        with pytest.raises(ValueError, match="row 2"):
            lab.map(program(ROWS), [["a"], row])
    assert lab.map(program(ROWS), []) == []


def test_rows_end_one_by_one_whatever_the_others_do(client, cluster, program):
    lab = client.Cluster(cluster.folder)
    odd = ["it's", "a b", "", "#", "$x", "-1"]
    rows = lab.map(program(ROWS), ["endless", "fail", *odd, *range(1500), "endless"], ["c"], time_limit=100)
    called = queue.Queue()
    rows[5].add_done_callback(called.put)
    assert len(list(client.as_completed(rows[1:-1], timeout=90))) == 1507
    assert called.get(timeout=5) is rows[5]
    assert [row.result().decode() for row in rows[2:-1]] == [echo(word) for word in [*odd, *range(1500)]]
    assert rows[1].exception().kind == "error" and not rows[0].done()
    assert rows[0].cancel()
    rows.cancel()
    assert not client.wait(rows, timeout=60).not_done and rows[-1].cancelled()
    again = lab.sweep(rows.id)
    assert (again[2].result(), again[2].args) == (rows[2].result(), ["it's"])
    assert lab.job(rows[3].id).result(timeout=60) == rows[3].result()
    client.wait(again)
    rows.delete()


def test_a_job_is_data_for_another(client, cluster, program):
    lab = client.Cluster(cluster.folder)
    first = lab.submit(program('main = putStr "one" >> writeFile "d/f" "two"\n', "First.hs"))
    reader = program('main = mapM readFile ["a", "b"] >>= print\n')
    assert lab.submit(reader, data={"a": first, "b": first / "d/f"}).result(timeout=90) == b'["one","two"]\n'
    assert lab.submit(reader, data={"a": first, "b": first / "none"}).exception(timeout=90).kind == "dependency"


def test_futures_outlast_an_outage(client, make_cluster, program):
    cluster = make_cluster(1)
    lab, source = client.Cluster(cluster.folder), program(ROWS)
    cluster.pause("node0")
    futures = [lab.submit(source, ["c", 0]), *lab.map(source, [1, 2], ["c"])]
    cluster.signal(signal.SIGKILL, "replica0", "replica1", "replica2")
    with pytest.raises(client.Unavailable):
        lab.submit(source, ["c", 3])
    cluster.resume("node0")
    cluster.up()
    assert [future.result(timeout=90).decode() for future in futures] == [echo(row) for row in range(3)]


def in_python(client, cluster, script, *words, **options):
    """Runs a script that has `lab`, in a Python of its own."""
    environment = cluster.environment | {"LAZULI": str(LAZULI), "PYTHONPATH": str(Path(client.__file__).parents[1])}
    done = subprocess.run([sys.executable, "-c", f"import lazuli, os, sys\nlab = lazuli.Cluster()\n{dedent(script)}",
                           *map(str, words)], env=environment, capture_output=True, timeout=120, **options)
    assert done.returncode == 0, done.stderr.decode()
    return done.stdout.decode()


def followers():
    return [child for child in children_of(os.getpid()) if b"\0follow\0" in Path(f"/proc/{child}/cmdline").read_bytes()]


def test_a_sweep_that_is_submitted_as_one_job_is_whole_or_fails(client, cluster, program):
    lab = client.Cluster(cluster.folder)
    good, bad = (lab.submit(program(ROWS), ["c"], each=program(text, "rows"), time_limit=60)
                 for text in ("1\n2\n", "1\nfail\n"))
    assert good.result(timeout=90).decode() == echo(1) + echo(2)
    assert isinstance(bad.exception(timeout=90), client.JobFailed)


def test_failures_are_seen_though_exit_codes_are_lost(client, cluster, program):
    script = """
        print(lab.submit(sys.argv[1], ["c", "fail"], time_limit=60).exception(90).kind)
        try:
            lab.submit(sys.argv[2])
        except lazuli.Error as error:
            print("Bad.hs:1" in str(error))"""
    assert in_python(client, cluster, script, program(ROWS), program("main = 1 +\n", "Bad.hs"),
                     preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN)) == "error\nTrue\n"


def test_futures_end_in_a_forked_process_and_in_its_parent(client, cluster, program):
    script = """
        inherited = lab.submit(sys.argv[1], ["c", "endless"], time_limit=100)
        inherited.hold()
        if (child := os.fork()) == 0:
            print(lab.submit(sys.argv[1], ["c", 1], time_limit=60).result(60).decode(), end="")
            lab.job(inherited.id).cancel()
            print(len(lazuli.wait([inherited], 60).done))
            sys.exit()
        assert os.waitpid(child, 0)[1] == 0
        print(len(lazuli.wait([inherited], 60).done), inherited.cancelled())"""
    assert in_python(client, cluster, script, program(ROWS)) == echo(1) + "1\n1 True\n"


def test_futures_of_every_kind_share_one_process_and_outlast_a_want_of_descriptors(client, cluster, program):
    script = """
        import glob, resource, signal, threading, time
        first = lab.submit(sys.argv[1], ["c", "endless"], time_limit=100)
        first.hold()
        sweeps = [lab.map(sys.argv[1], range(5), ["c"], data={"x": first}, time_limit=60) for _ in range(3)]
        futures = [first, *sum(sweeps, []), *(lazuli.Cluster().job(row.id) for row in sweeps[0])]
        [follower] = [pid for file in glob.glob("/proc/self/task/*/children") for pid in open(file).read().split()]
        print(threading.active_count())
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        os.kill(int(follower), signal.SIGKILL)
        try:
            first.status()
        except lazuli.Error as error:
            print("open files" in str(error))
        print(len(lazuli.wait(futures, 3).done))
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        first.cancel()
        print({future.exception(60).kind for future in futures[1:]})"""
    assert in_python(client, cluster, script, program(ROWS)) == "2\nTrue\n0\n{'dependency'}\n"


def test_a_callback_may_wait_for_another_job_or_exit(client, cluster, program):
    lab, called = client.Cluster(cluster.folder), queue.Queue()
    first, second = (lab.submit(program(ROWS), ["c", "endless"], time_limit=100) for _ in range(2))
    first.add_done_callback(lambda _: (called.put("began"), client.wait([second], 60), called.put(second.done())))
    second.add_done_callback(lambda _: sys.exit())
    second.add_done_callback(called.put)
    cluster.ok("cancel", first.id)
    assert called.get(timeout=60) == "began"
    cluster.ok("cancel", second.id)
    assert [called.get(timeout=90) for _ in range(2)] == [True, second]


def test_every_option_key_and_word_can_be_passed(client, cluster, program):
    lab = client.Cluster(cluster.folder)
    source = program('import System.Environment\nmain = readFile "-n" >>= putStr >> getArgs >>= print . map length\n')
    job = lab.submit(source, ["x" * 200000, ""], key="-k", file_as={"-n": program("text", "file")}, time_limit=60)
    assert lab.job("-k").result(timeout=90) == job.result(timeout=90) == b"text[200000,0]\n"
    with pytest.raises(client.Error, match="zero byte"):
        lab.submit(source, ["\0"])
    empty = lab.map(source, [])
    empty.cancel()
    empty.delete()


def test_waiting_outlasts_a_name_server_and_a_restore_but_not_a_revocation(client, make_cluster, program, tmp_path,
                                                                           monkeypatch):
    cluster, file = make_cluster(1), tmp_path / "ada.toml"
    cluster.ok("user", "add", "ada", "--output", file)
    file.write_text(file.read_text().replace("'127.", "'at.127."))
    machine = Machine(tmp_path / "machine", file)
    for name, value in machine.variables.items():
        monkeypatch.setenv(name, value)
    lab, source = client.Cluster(file), program(ROWS)
    cluster.pause("node0")
    futures = [lab.submit(source, ["c", 0]), *lab.map(source, [1, 2], ["c"])]
    endless = lab.submit(source, ["c", "endless"])
    for each in (*futures, endless):
        each.hold()
    cluster.resume("node0")
    with machine.fault("no-names") as reached:
        for follower in followers():
            os.kill(follower, signal.SIGKILL)
        reached(3 * 4)
        waiting = machine.start("result", "--wait", futures[0].id)
        assert b"Waiting: " in waiting.stderr.readline()
    cluster.ok("backup", tmp_path / "backup")
    cluster.down()
    for replica in range(3):
        cluster.ok("restore", tmp_path / "backup", "--data", cluster.folder / f"data/replica{replica}")
    cluster.up()
    assert "accept-loss" in machine.fails(69, "jobs")
    assert not client.wait(futures, timeout=2).done
    cluster.ok("cluster", "accept-loss")
    cluster.ok("release", *(future.id for future in futures))
    assert [future.result(timeout=90).decode() for future in futures] == [echo(row) for row in range(3)]
    assert waiting.communicate(timeout=90)[0].decode() == echo(0)
    cluster.ok("user", "revoke", "ada")
    assert not client.wait([endless], timeout=90).not_done
    assert endless.cancelled() or type(endless.exception()) is client.Error


def test_an_input_is_whole_though_python_dies_or_its_items_are_wide(client, cluster, program, tmp_path):
    source = program("import qualified Data.ByteString as B\nmain = B.getContents >>= print . B.length\n")
    wrapper = program(f'#!/bin/sh\nkill -KILL $PPID\nexec {LAZULI} "$@" > {tmp_path}/job 2>&1\n', "wrapper")
    wrapper.chmod(0o700)
    with pytest.raises(AssertionError):
        in_python(client, cluster, "lazuli.Cluster(None, sys.argv[1]).submit(sys.argv[2], stdin=bytes(800000))",
                  wrapper, source)
    job = wait_for(lambda: (tmp_path / "job").exists() and (tmp_path / "job").read_text().split(), "the job")[0]
    lab = client.Cluster(cluster.folder)
    assert lab.job(job).result(timeout=90) == b"800000\n"
    assert lab.submit(source, stdin=array.array("d", range(100000))).result(timeout=90) == b"800000\n"


def test_no_future_fails_because_python_exits(client, cluster, program):
    script = """
        import atexit, time
        [row] = rows = lab.map(sys.argv[1], ["endless"], ["c"], time_limit=100)
        rows.hold()
        atexit.register(lambda: (lazuli.command.end_commands(), time.sleep(2), print(row.done()), rows.cancel()))"""
    assert in_python(client, cluster, script, program(ROWS)) == "False\n"


def test_rows_and_words_arrive_though_standard_input_and_output_are_closed(client, cluster, program):
    source = program("import System.Environment\nmain = getArgs >>= print . map length >> getContents >>= putStr\n")
    script = """
        os.close(0)
        rows = lab.map(sys.argv[1], ["a", "bb"], stdin=b"xxxxx\\nxxxxxx\\n", time_limit=60)
        assert [row.result(60) for row in rows] == [b"[1]\\nxxxxx\\nxxxxxx\\n", b"[2]\\nxxxxx\\nxxxxxx\\n"]
        os.close(1)
        assert lab.submit(sys.argv[1], ["x" * 50000], stdin=b"in", time_limit=60).result(60) == b"[50000]\\nin" """
    in_python(client, cluster, script, source)


@pytest.mark.parametrize("kind", [
    "sweep", pytest.param("job", marks=known_bug("a single job's future waits for the third replica"))])
def test_futures_end_while_one_replica_is_away_and_another_has_restarted(client, make_cluster, program, kind):
    cluster = make_cluster(1)
    lab, source = client.Cluster(cluster.folder), program(ROWS)
    kill_and_wait(cluster, "replica2")
    cluster.pause("node0")
    futures = lab.map(source, [1, 2], ["c"]) if kind == "sweep" else [lab.submit(source, ["c", 1])]
    kill_and_wait(cluster, "replica0")
    cluster.restart("replica0")
    cluster.resume("node0")
    assert not client.wait(futures, 90 if kind == "sweep" else 8).not_done
    assert futures[0].result().decode() == echo(1)


def test_a_forked_process_adopts_a_future_without_its_callbacks_or_a_second_lock(client, cluster, program):
    script = """
        import threading
        job = lab.submit(sys.argv[1], ["c", "endless"], time_limit=100)
        job.hold()
        job.add_done_callback(lambda _: print("parent's", flush=True))
        if (child := os.fork()) == 0:
            class Checked(threading.Condition):
                def __enter__(self):
                    assert self is not vars(job)["_own_condition"] or not lazuli.watcher.current().lock._is_owned()
                    return super().__enter__()
            threading.Condition = Checked
            job.add_done_callback(lambda _: print("child's", flush=True))
            assert job.cancel()
            sys.exit()
        assert os.waitpid(child, 0)[1] == 0
        called = threading.Event()
        job.add_done_callback(lambda _: called.set())
        assert called.wait(60)"""
    assert sorted(in_python(client, cluster, script, program(ROWS)).split()) == ["child's", "parent's"]


def test_cancel_returns_once_futures_have_ended_and_a_jobs_callbacks_have_run(client, cluster, program):
    lab, threads = client.Cluster(cluster.folder), []
    job = lab.submit(program(ROWS), ["c", "endless"], time_limit=100)
    job.add_done_callback(lambda _: threads.append(threading.current_thread()))
    assert job.cancel() and threads == [threading.current_thread()]
    rows = lab.map(program(ROWS), ["endless"] * 2, ["c"], time_limit=100)
    rows.cancel()
    assert all(row.cancelled() for row in rows)
    rows.delete()


def test_a_callback_that_blocks_does_not_stop_those_of_another_sweep(client, cluster, program):
    lab, began, freed = client.Cluster(cluster.folder), threading.Event(), threading.Event()
    first, second = (lab.map(program(ROWS), ["endless"], ["c"], time_limit=100) for _ in range(2))
    first[0].add_done_callback(lambda _: (began.set(), freed.wait(90)))
    second[0].add_done_callback(lambda _: freed.set())
    first.cancel()
    assert began.wait(60)
    second.cancel()
    assert freed.wait(60)
