"""Adding a user revokes their last credential, so the new one must have somewhere to go."""

import resource
import signal

from harness import Lazuli
from replica_set import replica_set


def forbid_writes():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))


def test_a_credential_that_cannot_be_written_revokes_none(tmp_path):
    with replica_set(tmp_path) as replicas:
        replicas.ok("user", "add", "ada", "--output", tmp_path / "old.toml")
        adding = replicas.start("user", "add", "ada", "--output", tmp_path / "new.toml", preexec_fn=forbid_writes)
        assert b"new.toml" in adding.communicate(timeout=60)[1] and adding.returncode == 1
        Lazuli(LAZULI_CLUSTER=tmp_path / "old.toml").ok("jobs")
