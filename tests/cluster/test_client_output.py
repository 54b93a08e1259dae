"""What the client writes is private where it should be, and says so when it is not whole."""

import signal

import pytest
from harness import wait_for
from replica_set import replica_set


@pytest.mark.parametrize("words", [["--help"], ["--version"], ["run", "--help"]])
def test_help_that_cannot_be_written_is_an_error(lazuli, words):
    with open("/dev/full", "wb") as full, lazuli.start(*words, stdout=full) as process:
        assert b"cannot write the output" in process.communicate()[1]
    assert process.returncode != 0


def test_a_timelines_file_heeds_the_umask_or_keeps_its_mode(tmp_path):
    def mode_after(mask, *words):
        with replicas.start(*words, umask=mask) as process:
            process.communicate()
        assert process.returncode == 0
        return file.stat().st_mode & 0o777

    file = tmp_path / "timeline.json"
    with replica_set(tmp_path) as replicas:
        assert mode_after(0o077, "run", "--id=traced", "--trace", file, tmp_path / "Echo.hs") == 0o600
        assert mode_after(0o022, "trace", "traced", "-o", file) == 0o600
        file.unlink()
        assert mode_after(0o027, "trace", "traced", "-o", file) == 0o640


def test_top_says_when_its_list_may_lack_jobs(tmp_path):
    with replica_set(tmp_path) as replicas:
        replicas.stop(1, 2, how=signal.SIGKILL)
        replicas.replica(1)
        wait_for(lambda: "serving" in replicas.log(1), "the replica to serve")
        shown = replicas.call("top", "--once")
        assert shown.returncode == 0 and b"may be missing" in shown.stderr


def test_top_sits_out_an_outage(tmp_path):
    with replica_set(tmp_path) as replicas:
        replicas.launch("top", "top")
        wait_for(lambda: "USER" in replicas.log("top"), "the first tables")
        replicas.stop(0, 1, 2)
        wait_for(lambda: "lazuli: " in replicas.log("top"), "word of the outage")
        replicas.up(0, 1, 2)
        wait_for(lambda: "USER" in replicas.log("top").rpartition("lazuli: ")[2], "tables again")
