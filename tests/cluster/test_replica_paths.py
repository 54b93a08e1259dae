"""A folder may have any name, or is refused at once."""

import subprocess

import pytest
from harness import LAZULI, TIMEOUT_SECONDS
from replica_set import replica_set


@pytest.fixture
def two(tmp_path):
    with replica_set(tmp_path) as replicas:
        replicas.stop(0)
        yield replicas


def test_a_folder_whose_name_looks_like_a_uri(two, tmp_path):
    two.replica(0, data="file:data", cwd=tmp_path)
    two.wait_for_merge(0)
    assert (tmp_path / "file:data/store.db").exists()


def test_a_path_that_is_too_long_is_refused(two, tmp_path):
    two.replica(0, data=tmp_path.joinpath(*["x" * 200] * 3))
    assert two.processes[0].wait(TIMEOUT_SECONDS) != 0
    assert "too long" in two.log(0)


@pytest.mark.parametrize(
    "words",
    [
        "cluster up URL",
        "cluster up lab --snapshots URL",
        "run --snapshots URL Main.hs",
        "node --cluster lab --data data --snapshots URL",
        "node --cluster lab --data URL",
        "replica --cluster lab --data URL",
        "restore Main.hs --data URL",
        "backup URL",
        "get job URL",
        "eval --cache URL Main.hs",
        "jobs --cluster URL",
    ],
)
def test_a_url_is_refused_where_a_path_is_expected(words, tmp_path):
    (tmp_path / "Main.hs").write_text("main = print 1")
    command = [LAZULI, *words.replace("URL", "s3://bucket/prefix").split()]
    result = subprocess.run(command, cwd=tmp_path, input="", capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 2 and "s3://bucket/prefix is a URL" in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["Main.hs"]
