"""Fixtures for tests that run real processes."""

import shutil
from contextlib import contextmanager, ExitStack

import pytest

pytest.register_assert_rewrite("harness")
from harness import REPAIRS_ONLY, Cluster, Lazuli  # noqa: E402


@contextmanager
def running(folder, nodes, options=(), **environment):
    cluster = Cluster(folder, **environment)
    try:
        cluster.up("--nodes", nodes, *options)
        yield cluster
    finally:
        cluster.down()


@contextmanager
def shared(tmp_path_factory, nodes, **environment):
    with running(tmp_path_factory.mktemp("cluster"), nodes, **environment) as cluster:
        yield cluster
        dead = {name: cluster.log(name)[-2000:] for name, member in cluster.members().items() if not member["pid"]}
        assert dead == {}


@pytest.fixture(autouse=True)
def litter(request, tmp_path):
    """Folders that go unless their test fails. Together they would fill tens of GB."""
    folders, failures = [tmp_path], request.session.testsfailed
    yield folders
    if request.session.testsfailed == failures:
        for folder in folders:
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(exist_ok=True)  # So that no later test gets its name.


@pytest.fixture(autouse=True)
def own_folder(tmp_path_factory, monkeypatch):
    """Some commands write to the current folder, as `user add` does its key. That must not be the checkout."""
    monkeypatch.chdir(tmp_path_factory.mktemp("cwd"))


@pytest.fixture
def lazuli(tmp_path):
    """The program with no cluster named. Its temporary clusters go in tmp_path."""
    return Lazuli(TMPDIR=tmp_path)


@pytest.fixture
def make_cluster(tmp_path_factory, litter):
    """make_cluster(nodes, *options, **environment) starts a cluster that the test may damage."""
    def make(nodes, *options, **environment):
        litter.append(tmp_path_factory.mktemp("cluster"))
        return stack.enter_context(running(litter[-1], nodes, options, **environment))

    with ExitStack() as stack:
        yield make


@pytest.fixture(params=[REPAIRS_ONLY, {}], ids=["repairs only", "default"])
def switches(request):
    """A test of a loss runs where it must be repaired, and where the job may go back to a snapshot instead."""
    return request.param


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Eight nodes, shared between tests, which must leave it whole and idle."""
    with shared(tmp_path_factory, 8) as made:
        yield made


@pytest.fixture(scope="session")
def cramped_cluster(tmp_path_factory):
    """Likewise, with nurseries and packets so small that collection and packing happen everywhere."""
    with shared(tmp_path_factory, 3, LAZULI_NURSERY_BYTES=4096, LAZULI_PACKET_BYTES=64) as made:
        yield made


@pytest.fixture
def program(tmp_path):
    """program(text, name) writes a source file."""
    def write(text, name="Main.hs"):
        path = tmp_path / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        return path
    return write
