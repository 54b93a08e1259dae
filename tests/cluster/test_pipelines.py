"""Jobs that read other jobs' results, and each user's own names for data."""

import json
import signal
import subprocess
from pathlib import Path

import pytest
from harness import ENDLESS
from programs import LAZULI
from replica_set import replica_set
from test_store_data import DIGEST, MIB, digest, listed, noise, stored_mib, user

# Copies its input to two files in turns, so that they share pages, and then prints it.
SPLITTER = """import qualified Data.ByteString as B
import System.IO
main = do
  bytes <- B.getContents
  [a, b] <- mapM (`openFile` WriteMode) ["d/a", "b"]
  sequence_ [B.hPut a piece >> B.hPut b (B.take 1 piece) | at <- [0, 1000 .. B.length bytes],
             let piece = B.take 1000 (B.drop at bytes)]
  writeFile "empty" ""
  B.putStr bytes
"""


@pytest.fixture
def replicas(tmp_path):
    with replica_set(tmp_path) as made:
        yield made


@pytest.fixture
def reading(program):
    main = program(DIGEST)
    return lambda *names: [*(f"--data={name}" for name in names), main, "--", *(name.split("=")[0] for name in names)]


def test_a_pipeline_runs_with_no_client_and_keeps_what_it_has_read(replicas, reading, program):
    table = noise(MIB + 9) + bytes(2 * MIB)
    names = ["out=job:maker", "a=job:maker/d/./a", "b=job:maker/b", "none=job:maker/empty"]
    right = digest(table, table, table[::1000], b"")
    replicas.stop("node")
    maker = replicas.submit("--time-limit=60", "--id=maker", program(SPLITTER, "Split.hs"), input=table)
    job = replicas.submit("--time-limit=60", "--id=reader", *reading(*names))
    last = replicas.submit("--time-limit=60", *reading(f"in=job:{job[:8]}"))
    status = replicas.status(job)
    assert (status["state"], status["progress"]["awaited_job"]) == ("queued", maker)
    assert status["data_from_jobs"]["a"] == {"job": maker, "path": "d/a"}
    assert f"until it has the result of job {maker[:16]}" in replicas.ok("status", job)
    replicas.ok("get", job, "early")
    assert f"job:{maker}/d/a" in Path("early/run.sh").read_text()

    replicas.stop(0, 1, 2, how=signal.SIGKILL)
    replicas.up(0, 1, 2)
    replicas.node()
    assert replicas.ok("eval", *reading(*names)) == right
    replicas.ok("delete", "maker")
    assert replicas.ok("result", "--wait", last) == digest(right.encode())
    assert replicas.submit("--id=reader", *reading(*names)) == job
    assert "has been deleted" in replicas.fails(1, "submit", *reading(*names))

    replicas.ok("get", job, "again")
    replicas.ok("prune", "--older-than", 0)
    assert stored_mib(replicas) == 0
    environment = replicas.environment | {"PATH": f"{Path(LAZULI).parent}:/usr/bin:/bin"}
    assert subprocess.check_output(["again/run.sh"], env=environment, text=True, timeout=120) == right


def test_a_job_fails_if_its_source_has_not_what_it_needs(replicas, reading, program):
    replicas.submit("--id=bad", program('main = putStr "some" >> error "no good"\n', "Bad.hs"))
    replicas.ok("cancel", replicas.submit("--id=stopped", "--time-limit=60", *ENDLESS))
    for source, cause in (("bad", "no good"), ("stopped", "cancelled"), (replicas.save("x") + "/y", 'no file "y"')):
        job = replicas.submit(*reading(f"t=job:{source}"))
        assert cause in replicas.fails(1, "result", "--wait", job)
        assert replicas.status(job)["failure_kind"] == "dependency"
        assert cause in replicas.fails(1, "eval", *reading(f"t=job:{source}"))
    assert "there is no job" in replicas.fails(1, "submit", *reading("t=job:nothing"))
    assert "there is no job" in user(replicas, "ada").fails(1, "submit", *reading(f"t=job:{job}"))
    for names in (["t=job:"], ["t=job:/a"], ["t=job:bad/"], ["t=job:bad", "t=1"], ["t=user:"], ["t=user:ada/x"]):
        replicas.fails(2, "submit", *reading(*names))


def test_a_sweep_reads_a_job_and_a_job_reads_a_row(replicas, reading, program):
    Path("rows").write_text("t\nt t\n")
    sweep = replicas.submit("--each=rows", f"--data=t=job:{replicas.save('x')}", program(DIGEST))
    assert replicas.ok("run", "--time-limit=60", *reading(f"r=job:{sweep}:2")) == digest(digest(b"x\n").encode() * 2)
    assert "SWEEP:N" in replicas.fails(1, "submit", *reading(f"r=job:{sweep}"))


def test_each_user_has_their_own_names_for_private_data(replicas, reading):
    ada, bob, eve = (user(replicas, name) for name in ("ada", "bob", "eve"))
    assert ada.ok("put", "t", "-", input=b"ada's") == bob.ok("put", "t", "-", input=b"bob's") == "t=1\n"
    assert (ada.ok("run", *reading("t")), bob.ok("run", *reading("t"))) == (digest(b"ada's"), digest(b"bob's"))
    for name in ("t", "t=1", "t=user:ada"):
        assert "there is no data" in eve.fails(1, "submit", *reading(name))

    assert ada.ok("put", "--shared", "t", "-", input=b"ours") == "t=2\n"
    assert "belongs to ada" in bob.fails(1, "put", "--shared", "t", "-")
    for command in ("submit", "eval"):
        assert "t=user:ada" in bob.fails(1, command, *reading("t"))
    for name, right in (("t=1", b"bob's"), ("t=2", b"ours"), ("t=user:bob", b"bob's"), ("t=user:ada/2", b"ours")):
        assert bob.ok("run", *reading(name)) == digest(right)
    assert ada.ok("run", *reading("t")) == eve.ok("run", *reading("t")) == digest(b"ours")
    assert [each["owner"] for each in json.loads(replicas.ok("data", "--json", "t"))] == ["ada", "ada", "bob"]

    assert "--user" in replicas.fails(1, "data", "--delete", "t")
    replicas.ok("data", "--delete", "t=1", "--user=ada")
    bob.ok("data", "--delete", "t")
    assert listed(replicas) == [("t", 2)]
    assert bob.ok("run", *reading("t")) == digest(b"ours")
