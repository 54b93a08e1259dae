"""The systemd units and the Slurm script, as far as they can be checked without a service manager or a scheduler."""

import configparser
import os
import shlex
import shutil
import signal
import subprocess

import pytest
from harness import EXAMPLES, LAZULI, REPOSITORY, TIMEOUT_SECONDS, wait_for
from known_bugs import machine_lacks

PACKAGING = REPOSITORY / "packaging"
ROLES = ["node", "replica"]


def unit_text(role):
    return (PACKAGING / f"systemd/lazuli-{role}.service").read_text().replace("=lazuli " + role, f"={LAZULI} {role}")


def unit(role):
    parser = configparser.ConfigParser(interpolation=None)
    parser.read_string(unit_text(role))
    return parser


@pytest.mark.parametrize("role", ROLES)
def test_systemd_understands_every_line_of_a_unit(role, tmp_path):
    if not shutil.which("systemd-analyze"):
        machine_lacks("systemd")
    path = tmp_path / f"lazuli-{role}.service"
    path.write_text(unit_text(role))
    done = subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")


@pytest.mark.parametrize("role", ROLES)
def test_a_unit_never_gives_up(role):
    assert unit(role)["Unit"]["StartLimitIntervalSec"] == "0" and unit(role)["Service"]["Restart"] == "always"


def test_the_nodes_unit_leaves_any_shared_folder_writable():
    node = unit("node")
    assert node["Service"]["ProtectSystem"] == "full" and "ProtectHome" not in node["Service"]
    assert "remote-fs.target" in node["Unit"]["After"].split()


@pytest.mark.parametrize("words, variable, folder", [
    ([], "/a/cluster.toml", "/a/snapshots"),
    (["--cluster", "/b c/cluster.toml"], "", "/b c/snapshots"),
    (["--cluster=/b/cluster.toml"], "/a/cluster.toml", "/b/snapshots"),
    (["--cluster=/b/cluster.toml", "--snapshots", "/c"], "", "/c")])
def test_the_slurm_script_shares_a_folder_however_the_cluster_is_named(tmp_path, words, variable, folder):
    (srun := tmp_path / "srun").write_text('#!/bin/bash\nprintf "%s\\n" "$@"\n')
    srun.chmod(0o755)
    settings = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "LAZULI_CLUSTER": variable}
    lines = subprocess.check_output(["bash", PACKAGING / "nodes.sbatch", *words], env=settings, text=True).split("\n")
    assert [value for option, value in zip(lines, lines[1:]) if option == "--snapshots"] == [folder]


def test_the_units_commands_rejoin_a_cluster(make_cluster, tmp_path):
    cluster = make_cluster(1)
    members = cluster.members()
    cluster.kill("node0", "replica0", "replica1")
    options = {"node": "--nodes=1", "replica": f"--listen={members['replica0']['address']}"}
    (tmp_path / "lazuli").mkdir()
    shutil.copytree(members["replica0"]["data_dir"], tmp_path / "lazuli/replica")
    services = []
    try:
        for role in ROLES:
            line = unit(role)["Service"]["ExecStart"].replace(f"${role.upper()}_OPTIONS", options[role])
            line = line.replace("%d", str(cluster.folder)).replace("%S", str(tmp_path))
            services.append(subprocess.Popen(shlex.split(line)))
        wait_for(lambda: cluster.call("run", EXAMPLES / "Parallel.hs", "--", "8", "2").stdout == b"150\n", "a job")
    finally:
        for service in services:
            service.terminate()
    assert [service.wait(TIMEOUT_SECONDS) for service in services] == [0, 0]


def test_the_slurm_script_lends_a_node_and_leaves_nothing(make_cluster, tmp_path):
    script = PACKAGING / "nodes.sbatch"
    assert "\n#SBATCH --mem=0\n" in script.read_text()
    cluster = make_cluster(1)
    cluster.kill("node0")
    srun = tmp_path / "bin/srun"
    srun.parent.mkdir()
    srun.write_text(f'#!/bin/bash\nwhile [[ $1 = --* ]]; do shift; done\necho $$ > {tmp_path}/step\nexec "$@"\n')
    srun.chmod(0o755)
    batch = subprocess.Popen(["bash", script], env=os.environ | {
        "PATH": f"{srun.parent}:{os.path.dirname(LAZULI)}:{os.environ['PATH']}", "TMPDIR": str(tmp_path),
        "SLURM_JOB_ID": "7", "LAZULI_CLUSTER": str(cluster.folder)})
    try:
        assert cluster.ok("run", EXAMPLES / "Parallel.hs", "--", "8", "2") == "150\n"
        assert (tmp_path / "lazuli-7").is_dir()
    finally:
        os.kill(int((tmp_path / "step").read_text()), signal.SIGTERM)
    assert batch.wait(TIMEOUT_SECONDS) == 0 and not (tmp_path / "lazuli-7").exists()


# As under `proctrack/cgroup`: a task gets the signals that are for its step, and a cancelled job gets no new step.
SRUN = """#!/bin/bash
[[ -e $TMPDIR/cancelled ]] && exit 1
while [[ $1 = --* ]]; do shift; done
setsid "$@" &
echo $! > "$TMPDIR/task"
wait $!
echo $? > "$TMPDIR/status"
"""


@pytest.mark.parametrize("signal_step", [os.kill, os.killpg], ids=["the task alone", "its children too"])
@pytest.mark.parametrize("shares_tmpdir", [False, True])
def test_scancel_drains_a_node_and_leaves_only_the_shared_snapshots(
        make_cluster, tmp_path, signal_step, shares_tmpdir):
    cluster = make_cluster(1)
    cluster.kill("node0")
    (srun := tmp_path / "bin/srun").parent.mkdir()
    srun.write_text(SRUN)
    srun.chmod(0o755)
    (kept := cluster.folder / "snapshots/kept").parent.mkdir(exist_ok=True)
    kept.touch()
    words = ["bash", PACKAGING / "nodes.sbatch", "--nodes=1", "--threads=1", "--node-memory=256M"]
    with (tmp_path / "log").open("w") as log:
        batch = subprocess.Popen(words, stderr=log, env=os.environ | {
            "PATH": f"{srun.parent}:{os.path.dirname(LAZULI)}:{os.environ['PATH']}", "TMPDIR": str(tmp_path),
            "SLURM_JOB_ID": "7", "LAZULI_CLUSTER": str(cluster.folder)})
    try:
        assert cluster.ok("run", EXAMPLES / "Parallel.hs", "--", "8", "2") == "150\n"
        assert (tmp_path / "lazuli-7").is_dir()
        if shares_tmpdir:
            (tmp_path / "lazuli-7/1").mkdir()
    finally:
        (tmp_path / "cancelled").touch()
        batch.terminate()
        signal_step(int((tmp_path / "task").read_text()), signal.SIGTERM)
    batch.wait(TIMEOUT_SECONDS)
    assert [path.name for path in tmp_path.glob("lazuli-7/**")] == ["lazuli-7", "1"] * shares_tmpdir
    assert kept.exists()
    assert (tmp_path / "status").read_text() == "0\n" and "draining" in (tmp_path / "log").read_text()


@pytest.mark.parametrize("layout", ["--nodes=1", "--single"])
def test_a_temporary_node_removes_only_the_folder_that_it_made(make_cluster, tmp_path, layout):
    cluster = make_cluster(1)
    (tmp_path / "scratch/machine-spot").mkdir(parents=True)
    (link := tmp_path / "link").symlink_to("scratch")
    node = subprocess.Popen([LAZULI, "node", "--cluster", cluster.folder, "--temporary", "--data", link, "--name=spot",
                             "--threads=1", "--node-memory=256M", layout])
    try:
        wait_for(lambda: "spot" in cluster.ok("cluster", "nodes"), "the node")
    finally:
        node.terminate()
    assert node.wait(TIMEOUT_SECONDS) == 0
    assert os.listdir(link) == ["machine-spot"]
