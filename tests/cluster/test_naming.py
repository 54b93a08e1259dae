"""A command acts on just what was named, or on nothing."""

import json
import os
import re
import shutil
import subprocess

import pytest
from harness import TIMEOUT_SECONDS, Cluster
from programs import LAZULI

ECHO = "import System.Environment\nmain = getArgs >>= putStr . unwords\n"
CAT = "import Data.List\nimport System.Environment\nmain = getArgs >>= mapM readFile >>= putStr . intercalate \"|\"\n"


@pytest.fixture
def small_cluster(make_cluster):
    return make_cluster(1, "--node-memory=512M")


def keys_of(cluster):
    return {job["key"] for job in json.loads(cluster.ok("jobs", "--json"))}


def test_a_key_in_brackets_names_one_job(small_cluster, program):
    keys = {"1", "2", "[1,2]", "7", "[7]", "{}", "[]", "-5"}
    for key in keys:
        assert small_cluster.ok("run", "--time-limit=60", f"--id={key}", program(ECHO), "--", key) == key
    for key in keys:
        assert small_cluster.ok("result", key) == key
    small_cluster.ok("delete", "[1,2]")
    assert keys_of(small_cluster) == keys - {"[1,2]"}
    assert "--all" in small_cluster.fails(2, "delete", "1", "--all")
    small_cluster.ok("delete", "{}", "[7]", "--cluster", small_cluster.folder, "[]", "-5")
    assert keys_of(small_cluster) == {"1", "2", "7"}


def test_a_copy_of_a_running_cluster_is_not_that_cluster(small_cluster, program, tmp_path):
    small_cluster.ok("run", "--time-limit=60", "--id=precious", program(ECHO), "--", "precious")
    copy = Cluster(tmp_path / "copy")
    shutil.copytree(small_cluster.folder, copy.folder, ignore=shutil.ignore_patterns("data"))
    assert "is a copy of" in copy.fails(1, "cluster", "up", copy.folder)
    assert "is a copy of" in copy.fails(1, "cluster", "up", copy.folder, "--only=node0")
    assert [member["pid"] for member in copy.members().values()] == [None] * 4
    assert "is a copy of" in copy.fails(69, "prune", "--older-than=0")
    copy.down()
    assert small_cluster.ok("result", "precious") == "precious"


def test_nor_is_a_copy_that_was_made_while_it_was_down(small_cluster, program, tmp_path):
    small_cluster.ok("run", "--time-limit=60", "--id=precious", program(ECHO), "--", "precious")
    small_cluster.down()
    copy = Cluster(tmp_path / "copy")
    shutil.copytree(small_cluster.folder, copy.folder, ignore=shutil.ignore_patterns("data"))
    small_cluster.up()
    assert "is a copy of" in copy.fails(69, "prune", "--older-than=0")
    assert small_cluster.ok("result", "precious") == "precious"


def test_the_longer_key_of_a_sweep_names_it(small_cluster, program):
    small_cluster.ok("put", "d", program("data", "d"))
    words = ["submit", "--time-limit=60", "--id=k", "--data=d", "--each", program("a\nb\n", "rows"), program(ECHO)]
    small_cluster.ok(*words)
    [key] = re.findall(r"--id (k@\w+)", small_cluster.call(*words).stderr.decode())
    assert small_cluster.ok("result", "--wait", f"{key}:2") == "b"


def test_a_stage_is_repeated_after_the_sweep_of_its_row_is_deleted(small_cluster, program):
    sweep = small_cluster.submit("--time-limit=60", "--id=rows", "--each", program("a\nb\n", "rows"), program(ECHO))
    small_cluster.ok("result", "--wait", sweep)

    def stage(source):
        return small_cluster.submit("--time-limit=60", "--id=next", f"--data=d=job:{source}:2", program(CAT), "--", "d")
    job = stage(sweep)
    assert small_cluster.ok("result", "--wait", job) == "b"
    small_cluster.ok("delete", sweep)
    assert [stage(sweep), stage("rows")] == [job, job]


def test_a_cluster_that_was_moved_while_running_can_be_stopped(program, tmp_path):
    first, moved = Cluster(tmp_path / "first"), Cluster(tmp_path / "moved")
    first.up("--nodes=1", "--node-memory=512M")
    first.folder.rename(moved.folder)
    try:
        assert "was moved from" in moved.fails(1, "cluster", "up", moved.folder)
        moved.down()
        moved.up()
        assert moved.ok("run", "--time-limit=60", program(ECHO), "--", "again") == "again"
    finally:
        moved.down()


def test_get_gives_a_job_that_runs_again_with_the_same_answer(small_cluster, program, tmp_path, monkeypatch):
    names = ["../g.txt", "g.txt", "input/g.txt", "run.sh", "Data/List.hs", "./-x", str(tmp_path / "far/g.txt")]
    work = tmp_path / "work"
    for name in names:
        (work / name).parent.mkdir(parents=True, exist_ok=True)
        (work / name).write_text(f"from {name}")
    source = program(CAT, "source/Cat.hs")
    monkeypatch.chdir(work)
    answer = small_cluster.ok("run", "--id=k", "--time-limit=60", "--cpu-limit=60", "--memory=64M", "--label=first",
                              *[f"--file={name}" for name in names], source, "--", *names)
    assert answer == "|".join(f"from {name}" for name in names)
    small_cluster.ok("get", "k", "again")

    environment = small_cluster.environment | {"PATH": f"{LAZULI.parent}:{os.environ['PATH']}", "CDPATH": "."}
    done = subprocess.run(["again/run.sh", "--id=second", "--time-limit=90", "--cpu-limit=90", "--memory=128M",
                           "--label=second", "--cluster", os.path.relpath(small_cluster.folder)],
                          env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert (done.returncode, done.stdout) == (0, answer), done.stderr
    assert small_cluster.status("second")["label"] == "second"


@pytest.mark.parametrize("name", ["", "n" * 300, "d" * 300 + "/x", "d/" * 2100 + "x", "n" * 253 + ".hs"],
                         ids=["empty", "long", "long folder", "deep", "long with suffix"])
def test_get_gives_a_job_whose_attached_name_no_file_can_have(small_cluster, program, tmp_path, name):
    job = small_cluster.submit("--time-limit=60", "--file-as", name, program("attached", "a.txt"), program(CAT),
                               "--", name)
    assert small_cluster.ok("result", "--wait", job) == "attached"
    small_cluster.ok("get", job, tmp_path / "again")
    environment = small_cluster.environment | {"PATH": f"{LAZULI.parent}:{os.environ['PATH']}"}
    done = subprocess.run([tmp_path / "again/run.sh"], env=environment, capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS)
    assert (done.returncode, done.stdout) == (0, "attached"), done.stderr


def test_get_keeps_a_pushed_module_literate_whatever_the_case_of_its_suffix(small_cluster, program, tmp_path):
    small_cluster.ok("push", program("Prose.\n\n> module Shout where\n> loud = 7\n", "pushed/Shout.LHS"))
    small_cluster.ok("get", "Shout", tmp_path / "again")
    main = program("import Shout\nmain = print loud\n", "again/Main.hs")
    assert small_cluster.ok("eval", main) == "7\n"
    assert (tmp_path / "again/Shout.lhs").exists()


def test_get_finds_a_module_whose_capital_is_beyond_ascii(small_cluster, program, tmp_path):
    small_cluster.ok("push", program("module Été where\nwarm = True\n", "Summer.hs"))
    small_cluster.ok("get", "Été", tmp_path / "again")
    assert "warm" in (tmp_path / "again/Été.hs").read_text()


def test_one_attached_file_never_stands_for_another(lazuli, program, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "runs/monday").mkdir(parents=True)
    (tmp_path / "latest").symlink_to("runs/monday")
    (tmp_path / "runs/params.txt").write_text("far")
    source, far = program(CAT), "latest/../params.txt"
    assert lazuli.ok("eval", "--file", far, source, "--", far) == "far"
    (tmp_path / "params.txt").write_text("near")
    for files in (["params.txt", far], [far, "params.txt"], [far]):
        assert "would know both" in lazuli.fails(2, "eval", *[f"--file={name}" for name in files], source)
    assert lazuli.ok("eval", "--file=params.txt", "--file=runs/../params.txt", "--file-as", "far", far, source,
                     "--", "params.txt", "far") == "near|far"
