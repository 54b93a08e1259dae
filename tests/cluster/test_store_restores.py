"""What the nodes give back, or make again, after replicas have lost it."""

import shutil
import signal

import pytest
from harness import wait_for
from replica_set import replica_set, sql

ALL = (0, 1, 2)
LINES = 'import System.Environment\nmain = getArgs >>= \\[n] -> mapM_ print [1 .. read n :: Int]\n'


@pytest.fixture
def replicas(tmp_path):
    with replica_set(tmp_path) as made:
        yield made


def lines(count):
    return "".join(f"{number}\n" for number in range(1, count + 1))


def test_a_result_that_the_backups_lack_a_part_of_is_made_again(replicas, program):
    job = replicas.submit("--time-limit=60", program(LINES), "--", 300_000)
    replicas.ok("result", "--wait", job)
    replicas.settle()
    replicas.stop(*ALL)
    for number in ALL:
        sql(replicas.file(number), "DELETE FROM records WHERE key = (SELECT min(key) FROM records WHERE key > x'43')")
    replicas.up(*ALL)
    assert replicas.ok("result", "--wait", job) == lines(300_000)
    assert "lost a part of its result" in replicas.ok("log", job)


def lose_chunks(replicas, condition):
    replicas.settle()
    replicas.stop(*ALL)
    for number in ALL:
        sql(replicas.file(number), f"DELETE FROM records WHERE substr(key, 1, 1) = x'43' AND {condition}")
    replicas.up(*ALL)


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_one_call_waits_for_all_rows_that_have_lost_their_results(replicas, program, options):
    counts = range(50_000, 50_005)
    rows = program("".join(f"{count}\n" for count in counts), "rows")
    sweep = replicas.submit("--time-limit=60", "--each", rows, program(LINES))
    whole = replicas.ok("result", "--wait", *options, sweep)
    lose_chunks(replicas, "length(value) > 1000")
    assert replicas.ok("result", "--wait", *options, sweep) == whole
    assert "lost a part of its result" in replicas.ok("log", f"{sweep}:5")
    assert replicas.status(sweep)["result_bytes"] == sum(len(lines(count)) for count in counts)


def test_a_repeat_mends_a_sweep_that_has_lost_its_list_of_rows(replicas, program):
    words = ["--id=lost", "--time-limit=60", "--each", program("1\n2\n3\n", "rows"), program(LINES)]
    replicas.stop("node")
    sweep = replicas.submit(*words)
    lose_chunks(replicas, "true")
    replicas.node()
    assert "3 of its 3 rows failed" in replicas.fails(1, "result", "--wait", sweep)
    assert replicas.submit(*words) == sweep
    assert replicas.ok("result", "--wait", sweep) == lines(1) + lines(2) + lines(3)


def test_results_outlive_two_disks_and_a_kill_of_their_node(replicas, program):
    replicas.save("old")
    replicas.settle()
    replicas.stop(2)
    jobs = {count: replicas.submit("--time-limit=60", program(LINES), "--", count) for count in (1, 10**5, 10**6)}
    for job in jobs.values():
        replicas.ok("result", "--wait", job)
        wait_for(lambda: list(replicas.folder.glob(f"node/witness/*/{job}")), "the third copy")
    replicas.stop(0, 1, "node", how=signal.SIGKILL)
    for number in (0, 1):
        shutil.rmtree(replicas.data(number))
    replicas.up(*ALL)
    replicas.node()
    wait_for(lambda: not list(replicas.folder.glob("node/witness/*/*")), "the node to give all back")
    for count, job in jobs.items():
        assert replicas.ok("result", "--wait", job) == lines(count)


def test_a_node_gives_nothing_to_another_cluster(replicas, tmp_path):
    replicas.stop(2)
    job = replicas.save("private")
    wait_for(lambda: list(tmp_path.glob(f"node/witness/*/{job}")), "the third copy")
    replicas.stop("node")
    shutil.copytree(tmp_path / "node/witness", tmp_path / "other/node/witness")
    with replica_set(tmp_path / "other") as other:
        own = other.save("own")
        assert other.ok("jobs", "--ids").split() == [own]


def test_a_backup_of_an_abandoned_history_is_set_aside(replicas, tmp_path):
    def back_up(name):
        replicas.settle()
        sql(replicas.file(0), "VACUUM INTO ?", str(tmp_path / name))

    def restore(name, *numbers):
        replicas.stop(*numbers)
        for number in numbers:
            shutil.rmtree(replicas.data(number))
            replicas.data(number).mkdir()
            shutil.copy(tmp_path / name, replicas.file(number))
        replicas.up(*numbers)

    def save():
        job = replicas.submit("--time-limit=60", "--id=k", tmp_path / "Echo.hs", "--", "k")
        replicas.ok("result", "--wait", job)
        return job

    replicas.save("monday")
    back_up("monday.db")
    replicas.ok("delete", save())
    back_up("tuesday.db")
    replicas.stop("node")
    shutil.rmtree(tmp_path / "node")  # It may have kept the deletion.
    restore("monday.db", *ALL)
    replicas.node()
    job = save()
    restore("tuesday.db", 0)
    replicas.stop(0)
    for file in replicas.data(0).glob("store.db*"):
        file.unlink()
    shutil.copy(tmp_path / "tuesday.db", replicas.file(0))
    replicas.up(0)
    assert replicas.ok("result", job) == "k\n"
    for number in (1, 2):
        kept = replicas.data(0) / f"abandoned-{number}-store.db"
        assert sql(kept, "SELECT 1 FROM records WHERE key = ?", b"D" + bytes.fromhex(job))


def test_backups_that_are_copied_over_the_databases_of_live_folders_are_a_restore(replicas, tmp_path):
    kept = replicas.save("monday")
    replicas.settle()
    sql(replicas.file(0), "VACUUM INTO ?", str(tmp_path / "monday.db"))
    replicas.stop(*ALL)
    for number in ALL:
        for suffix in ("-wal", "-shm"):
            (replicas.data(number) / f"store.db{suffix}").unlink()
        shutil.copy(tmp_path / "monday.db", replicas.file(number))
    replicas.up(*ALL)
    assert "results may be lost" in replicas.call("cluster", "nodes").stderr.decode()
    assert replicas.ok("result", kept) == "monday\n"


def test_three_whole_folders_that_are_put_back_use_no_version_again_and_admit_no_revoked_user(replicas, program):
    def push(value):
        return replicas.ok("push", program(f"module Rate where\nrate = {value} :: Int\n", "Rate.hs"))

    def is_warned():
        return "results may be lost" in replicas.call("cluster", "nodes").stderr.decode()

    connection = replicas.folder / "ada.conf"
    replicas.ok("user", "add", "ada", "--output", connection)
    assert push(1) == "Rate=1\n"
    replicas.settle()
    replicas.stop("node", *ALL)
    for number in ALL:
        shutil.copytree(replicas.data(number), replicas.folder / f"copy{number}")
    replicas.up(*ALL)
    assert push(2) == "Rate=2\n" and not is_warned()
    replicas.ok("user", "revoke", "ada")
    replicas.stop(*ALL)
    for number in ALL:
        shutil.rmtree(replicas.data(number))
        shutil.copytree(replicas.folder / f"copy{number}", replicas.data(number))
    replicas.up(*ALL)
    assert is_warned()
    assert "users are refused" in replicas.fails(69, "jobs", "--cluster", connection)
    assert int(push(3).removeprefix("Rate=")) > 2
    replicas.ok("cluster", "accept-loss")
    replicas.stop(*ALL)
    replicas.up(*ALL)
    assert not is_warned()


def test_folders_that_are_copied_one_at_a_time_or_renamed_together_raise_no_alarm(replicas):
    job = replicas.save("kept")
    spare = replicas.folder / "spare"
    for number in ALL:
        replicas.stop(number)
        shutil.copytree(replicas.data(number).rename(spare), replicas.data(number))
        shutil.rmtree(spare)
        replicas.up(number)
    replicas.stop(*ALL)
    for number in ALL:
        replicas.replica(number, data=replicas.data(number).rename(replicas.folder / f"moved{number}"))
    replicas.wait_for_merge(*ALL)
    assert "results may be lost" not in replicas.call("cluster", "nodes").stderr.decode()
    assert replicas.ok("result", job) == "kept\n"
