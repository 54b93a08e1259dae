"""A backup of a replica ends, however busy the cluster is."""

import sqlite3
from contextlib import closing
from pathlib import Path

from known_bugs import known_bug
from stage import JOB, SHORT, setting_up

SHELL_STEP_PAGES = 100


@known_bug("SQLite's .backup begins again at each write")
def test_the_shells_backup_gets_on_between_jobs(make_cluster, tmp_path):
    with setting_up():
        cluster = make_cluster(1, "--threads=1", "--node-memory=64M")
        cluster.ok("run", JOB, "--", "count", 0, "t", input=b"".join(b"%d\n" % n for n in range(10**6)))
    pages_left = []

    def submit_between_steps(_, remaining, __):
        pages_left.append(remaining)
        assert len(pages_left) < 20, pages_left
        cluster.ok("run", *SHORT)

    file = Path(cluster.members()["replica0"]["data_dir"]) / "store.db"
    with closing(sqlite3.connect(file)) as source, closing(sqlite3.connect(tmp_path / "store.db")) as target:
        source.backup(target, pages=SHELL_STEP_PAGES, progress=submit_between_steps)
