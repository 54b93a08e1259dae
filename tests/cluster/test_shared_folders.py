"""Exit 0 means whole files, also in a network folder that is full, or that another machine writes to."""

import pytest
from client_faults import Machine

WRITER = 'main = writeFile "numbers" (show [1 .. 1000]) >> putStr "done"\n'
NUMBERS = str(list(range(1, 1001))).replace(" ", "")


@pytest.fixture
def share(tmp_path):
    (tmp_path / "share").mkdir()
    return tmp_path / "share"


@pytest.fixture
def machine(cluster, tmp_path):
    return Machine(tmp_path / "machine", cluster.folder)


@pytest.fixture
def job(cluster, program):
    made = cluster.submit("--time-limit=60", program(WRITER))
    cluster.ok("result", "--wait", made)
    return made


def test_a_folder_that_is_found_full_at_the_close_fails_each_command(machine, job, share, program):
    (share / "numbers").write_text("earlier")
    with machine.fault("full"):
        for words in (["result", job, "--output-dir", share], ["eval", "--output-dir", share, program(WRITER)],
                      ["run", "--time-limit=60", "--output-dir", share, program(WRITER)], ["get", job, share]):
            done = machine.call(*words)
            assert (done.returncode, b"No space left" in done.stderr) == (1, True), words
            assert {path.name: path.read_text() for path in share.iterdir()} == {"numbers": "earlier"}
        with open(share / "output", "w") as output:
            command = machine.start("result", job, stdout=output)
        assert b"cannot write the output" in command.communicate()[1] and command.returncode == 1


def test_another_machine_leaves_a_download_alone(cluster, machine, job, share, tmp_path):
    other = Machine(tmp_path / "other", cluster.folder)
    with machine.fault("slow-rename") as reached, other.fault("other-machine"):
        first = machine.start("get", job, share)
        reached()
        other.ok("result", job, "--output-dir", share)
    assert first.wait(60) == 0, first.stderr.read()
    assert (share / "Main.hs").read_text() == WRITER and (share / "numbers").read_text() == NUMBERS


def test_a_backup_is_whole_though_another_machine_begins_one(make_cluster, share, tmp_path):
    cluster = make_cluster(1)
    one, other = Machine(tmp_path / "one", cluster.folder), Machine(tmp_path / "other", cluster.folder)
    with one.fault("slow-rename") as reached, other.fault("other-machine"):
        first = one.start("backup", share / "store.db")
        reached()
        assert "another backup is writing it" in cluster.fails(1, "backup", share / "store.db")
        other.ok("backup", share / "store.db")
    assert first.wait(60) == 0, first.stderr.read()
    cluster.ok("restore", share / "store.db", "--data", tmp_path / "restored")
    (share / "link").symlink_to("store.db")
    before = (share / "store.db").read_bytes()
    cluster.ok("backup", share / "link")
    assert (share / "link").is_symlink() and (share / "store.db").read_bytes() != before
    assert sorted(path.name for path in share.iterdir()) == ["link", "store.db"]


def test_what_a_killed_download_left_is_removed_by_the_next(machine, job, share):
    with machine.fault("slow-rename") as reached:
        first = machine.start("get", job, share)
        reached()
        first.kill()
        first.wait()
    assert len(list(share.glob(".lazuli-get-*"))) == 1
    machine.ok("get", job, share)
    assert sorted(path.name for path in share.iterdir()) == ["Main.hs", "input", "run.sh"]


def test_a_result_that_is_deleted_meanwhile_leaves_no_files(cluster, machine, share, program):
    noise = 'import System.Random\nmain = writeFile "a" "b" >> print (take 100000 (randoms (mkStdGen 1) :: [Int]))\n'
    job = cluster.submit("--time-limit=60", program(noise))
    cluster.ok("result", "--wait", job)
    with machine.fault("slow-draft") as reached:
        fetch = machine.start("result", job, "--output-dir", share)
        reached()
        cluster.ok("delete", job)
    assert (fetch.communicate(timeout=60)[0], fetch.returncode) == (b"", 1)
    assert list(share.iterdir()) == []


def test_a_backup_names_its_cluster_though_the_clients_file_does_not(make_cluster, tmp_path):
    cluster = make_cluster(1)
    lines = (cluster.folder / "cluster.toml").read_text().splitlines(keepends=True)
    (tmp_path / "other.toml").write_text("".join(line for line in lines if not line.startswith("id "))
                                         + f"id = '{'1' * 64}'\n")
    cluster.ok("backup", tmp_path / "store.db", "--cluster", tmp_path / "other.toml")
    cluster.ok("restore", tmp_path / "store.db", "--data", tmp_path / "restored")
