"""A replica's folder may have any name, or is refused at once."""

import pytest
from harness import TIMEOUT_SECONDS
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
