"""The Python client, as pip installs it."""

import concurrent.futures
import importlib
import queue
import re
import shutil
import signal
import subprocess
import sys

import pytest
from harness import EXAMPLES, LAZULI, REPOSITORY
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
