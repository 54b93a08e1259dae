"""Three replicas and a node as separate processes, as an operator runs them, and ways to look into their files."""

import random
import re
import shutil
import signal
import sqlite3
import struct
from contextlib import closing, contextmanager

from harness import crashes_in, Lazuli, wait_for

MERGED = "merged from both peers"
PAGE_BYTES = 16384
TABLE_LEAF, INDEX_LEAF = 13, 10
ECHO = "import System.Environment\nmain = getArgs >>= putStrLn . unwords\n"


class ReplicaSet(Lazuli):
    """Replicas are numbered. Number 3 is a spare address."""

    def __init__(self, folder):
        super().__init__(LAZULI_CLUSTER=folder / "conf")
        # A host of its own, and ports that the kernel never picks, stay free while a replica is stopped.
        host = ".".join(["127", *(str(random.SystemRandom().randrange(2, 255)) for _ in range(3))])
        self.folder, self.addresses, self.processes = folder, [f"{host}:{7390 + each}" for each in range(4)], {}
        self.ok("cluster", "init", folder / "conf", "--replicas", ",".join(self.addresses[:3]))
        (folder / "Echo.hs").write_text(ECHO)

    def data(self, number):
        return self.folder / f"data{number}"

    def file(self, number):
        return self.data(number) / "store.db"

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def launch(self, name, *words, **options):
        with (self.folder / f"{name}.log").open("w") as log:
            self.processes[name] = self.start(*words, stdout=log, stderr=log, **options)

    def replica(self, number, *words, name=None, data=None, **options):
        self.launch(number if name is None else name, "replica", "--listen", self.addresses[number],
                    "--data", data or self.data(number), *words, **options)

    def node(self):
        self.launch("node", "node", "--single", "--threads", 1, "--node-memory", "256M", "--data", self.folder / "node")

    def wait_for_merge(self, *names, times=1):
        for name in names:
            wait_for(lambda: self.log(name).count(MERGED) >= times, f"replica {name} to merge")

    def up(self, *numbers):
        for number in numbers:
            self.replica(number)
        self.wait_for_merge(*numbers)

    def stop(self, *names, how=signal.SIGTERM):
        for name in names:
            self.processes[name].send_signal(how)
        for name in names:
            self.processes.pop(name).wait()

    def replace(self, number):
        self.stop(number)
        shutil.rmtree(self.data(number))
        self.up(number)

    def save(self, text):
        job = self.submit("--time-limit", 60, self.folder / "Echo.hs", "--", text)
        assert self.ok("result", "--wait", job) == text + "\n"
        return job

    def records(self, number):
        """But for leases and marks, which are written unasked. None while the file cannot be read."""
        try:
            with closing(sqlite3.connect(f"file:{self.file(number)}?mode=ro", uri=True)) as database:
                database.text_factory = bytes
                return set(database.execute("SELECT key, rank, checksum, value FROM records NOT INDEXED "
                                            "WHERE substr(key, 1, 1) NOT IN (x'48', x'4c')"))
        except sqlite3.DatabaseError:
            return None

    def settle(self):
        """Returns the records, once all three hold the same."""
        return wait_for(lambda: (held := self.records(0)) == self.records(1) == self.records(2) and held,
                        "the replicas to hold the same")


@contextmanager
def replica_set(folder):
    folder.mkdir(exist_ok=True)
    replicas = ReplicaSet(folder)
    try:
        replicas.up(0, 1, 2)
        replicas.node()
        yield replicas
        assert crashes_in(folder.glob("*.log")) == []
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


def sql(file, statement, *parameters):
    with closing(sqlite3.connect(file, isolation_level=None, timeout=60)) as database:
        return database.execute(statement, parameters).fetchall()


def copy_database(source, target):
    """As the shell's .backup and .restore do."""
    with closing(sqlite3.connect(source)) as one, closing(sqlite3.connect(target, timeout=60)) as other:
        one.backup(other)


@contextmanager
def bytes_of(file):
    """The whole database of a stopped replica, to be changed in place."""
    sql(file, "PRAGMA wal_checkpoint(TRUNCATE)")
    data = bytearray(file.read_bytes())
    yield data
    file.write_bytes(data)


def cells(data, kind):
    for page in range(PAGE_BYTES, len(data), PAGE_BYTES):
        if data[page] == kind:
            count, = struct.unpack_from(">H", data, page + 3)
            yield from (page + at for at in struct.unpack_from(f">{count}H", data, page + 8))


def place_of(data, key, kind):
    """Where the key begins, in its row or its entry of the index."""
    return next(found.start() for cell in cells(data, kind)
                if (found := re.compile(re.escape(key)).search(data, cell, cell + 16 + len(key))))
