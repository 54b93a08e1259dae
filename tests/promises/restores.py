"""One run on one machine: clients make and remove things while the nemesis strikes, and while the store is backed up
and restored from any earlier backup. restores_checker.py then judges.

    export PYTHONPATH=tests/cluster:tests/programs:bench
    python3 tests/promises/restores.py FOLDER --seed 7 --rounds 20

FOLDER gets the history and the logs. The seed fixes the choices, but not the timing.
"""

import argparse
import itertools
import json
import os
import random
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import restores_checker
from harness import Lazuli, wait_for
from history import Event, History, digest
from lab import ISOLATE, Lab
from nemesis import Nemesis

ECHO = "import System.Environment\nmain = getArgs >>= putStr . concat\n"
SUM = 'import qualified Data.ByteString as B\nmain = B.readFile "d" >>= print . B.count 120\n'
PAUSE_SECONDS = 0.1
# Within a record, in one chunk, and in two.
DATA_BYTES = (10, 100_000, 1_100_000)


def pick(things, chance):
    """Half the time a recent one, since restores have undone most of the others."""
    return chance.choice(chance.choice([things, things[-4:]]))


class Clients:
    """Each thing is made once, and has a name of its own: a job's key, a user's name, the size of a version of data,
    or the digest of a module's text."""

    def __init__(self, lab, history):
        self.lab, self.history = lab, history
        self.user = Lazuli(LAZULI_CLUSTER=lab.add_user("worker"))
        self.numbers = itertools.count(1)
        self.is_over = threading.Event()
        self.jobs, self.versions, self.users = [], [], []
        self.untried = set(itertools.product(("make", "remove", "read"), ("data", "job", "user")))
        (lab.folder / "Echo.hs").write_text(ECHO)
        (lab.folder / "Sum.hs").write_text(SUM)

    def record(self, kind, thing, client, *words, input=b"", parse=lambda output: {}, **sent):
        event = Event(kind, time.time(), key=thing, words=[str(word) for word in words],
                      user="" if client is self.lab.operator else "user", **sent)
        done = client.call(*words, input=input)
        event.end, event.code, event.message = time.time(), done.returncode, done.stderr.decode().strip()
        if kind == "list" and event.code == 1 and "there is no" in event.message:
            event.code = 0
        elif event.code == 0:
            vars(event).update(parse(done.stdout.decode()))
        if event.code == 0:
            self.untried.discard((kind, thing.partition(" ")[0]))
        self.history.add(event)
        return event

    def publish(self, thing, *words, input=b""):
        return self.record("make", thing, self.user, *words, input=input,
                           parse=lambda output: {"version": int(output.partition("=")[2])}).version

    def read(self, thing, right, *words):
        self.record("read", thing, self.user, *words, right_digest=digest(right.encode()),
                    parse=lambda output: {"output_digest": digest(output.encode())})

    def use_data(self, chance):
        size = chance.choice(DATA_BYTES) + next(self.numbers)
        if version := self.publish(f"data {size}", "put", "d", "-", input=b"x" * size):
            self.versions.append((size, version))
        if self.versions:
            size, version = pick(self.versions, chance)
            if chance.random() < 0.4:
                self.record("remove", f"data {size}", self.user, "data", "--delete", f"d={version}")
            else:
                self.read(f"data {size}", f"{size}\n", "eval", "--data", f"d={version}", self.lab.folder / "Sum.hs")

    def use_modules(self, chance):
        text = f"module Helper where\nvalue = {next(self.numbers)}\n"
        (self.lab.folder / "Helper.hs").write_text(text)
        self.publish(f"module {digest(text.encode())}", "push", self.lab.folder / "Helper.hs")

    def submit(self, *_):
        key = f"k{next(self.numbers)}"
        if job := self.record("make", f"job {key}", self.user, "submit", "--time-limit=3600", "--id", key,
                              self.lab.folder / "Echo.hs", "--", key, parse=lambda output: {"job": output.strip()}).job:
            self.jobs.append((key, job))

    def use_jobs(self, chance):
        self.submit()
        if self.jobs:
            key, job = pick(self.jobs, chance)
            if chance.random() < 0.4:
                self.record("remove", f"job {key}", self.user, "delete", job)
            else:
                self.read(f"job {key}", key, "result", job)

    def use_users(self, chance):
        name = f"u{next(self.numbers)}"
        if self.record("make", f"user {name}", self.lab.operator, "user", "add", name,
                       "--output", self.lab.folder / f"{name}.toml").code == 0:
            self.users.append(name)
        if self.users and chance.random() < 0.5:
            name = chance.choice(self.users)
            self.record("remove", f"user {name}", self.lab.operator, "user", "revoke", name)

    def try_a_credential(self, chance):
        if self.users:
            name = chance.choice(self.users)
            self.record("read", f"user {name}", Lazuli(LAZULI_CLUSTER=self.lab.folder / f"{name}.toml"), "usage")

    def list_all(self, *_):
        """Each listing maps things to their versions, or to 0."""
        def list_them(kind, words, entry):
            self.record("list", kind, self.lab.operator, *words, "--json", parse=lambda output: {
                "listed": {f"{kind} {found[0]}": found[1] for found in map(entry, json.loads(output)) if found}})

        list_them("data", ["data", "d"], lambda each: (each["size_bytes"], each["version"]))
        list_them("module", ["modules", "Helper"], lambda each: (each["hash"], each["version"]))
        list_them("job", ["jobs"], lambda each: (each["key"], 0))
        list_them("user", ["user", "list"],
                  lambda each: not each["revoked"] and each["name"] != "worker" and (each["name"], 0))

    def repeat(self, action, seed):
        chance = random.Random(f"{seed}-{action.__name__}")
        while not self.is_over.wait(PAUSE_SECONDS):
            action(chance)


class Operator:
    def __init__(self, lab, chance, clients):
        self.lab, self.chance, self.clients = lab, chance, clients
        self.nemesis = Nemesis(lab, chance, clients.submit, rest=None, take_back=None)
        self.backups = []

    def back_up(self, delay_seconds=0):
        time.sleep(delay_seconds)
        file = self.lab.folder / "backups" / f"{next(self.clients.numbers)}.db"
        if self.clients.record("backup", file.name, self.lab.operator, "backup", file).code == 0:
            self.backups.append(file)

    def restore_one(self):
        """Beside two live replicas, that is one more way to lose a disk."""
        loser = self.nemesis.stop_a_replica_that_may_lose_data()
        self.lab.operator.ok("restore", self.chance.choice(self.backups), "--data", loser.data)
        loser.start()
        yield [loser]

    def restore_all(self):
        """The nodes and the clients carry on."""
        file = self.chance.choice(self.backups)
        for replica in self.lab.replicas:
            replica.kill()
        self.lab.history.add(Event("restore", time.time(), time.time(), key=file.name))
        for replica in self.chance.sample(self.lab.replicas, 3):
            self.lab.operator.ok("restore", file, "--data", replica.data)
            replica.start()
        wait_for(self.lab.is_whole, "the restored cluster to start")
        self.nemesis.loser = None
        self.clients.list_all()
        self.clients.submit()
        assert self.clients.record("accept", "", self.lab.operator, "cluster", "accept-loss").code == 0

    def run(self, rounds, pool):
        """The nemesis's old disks are often from an earlier epoch. On crowded cores the clients get few turns, so it
        takes further rounds until each kind of request has succeeded."""
        for replica in self.lab.replicas:
            self.nemesis.back_up(replica)
        self.back_up()
        for done in range(3 * rounds):
            if done >= rounds and not self.clients.untried:
                break
            faults = [fault for fault in self.nemesis.deck() if "revo" not in fault.__name__][:2]
            faults[0] = self.chance.choice([faults[0], self.restore_one, self.nemesis.old_disk])
            backup = pool.submit(self.back_up, self.chance.uniform(0, 2))
            self.nemesis.strike(faults)
            backup.result()
            wait_for(self.lab.is_whole, "the cluster to heal")
            time.sleep(1)
            self.back_up()
            if not self.nemesis.damage_is_latent:
                self.nemesis.back_up(self.chance.choice(self.lab.replicas))
            time.sleep(1)
            self.restore_all()
            time.sleep(1)


def run(options, history):
    lab = Lab(options.folder, 2, ["1"], "512M", history)
    (options.folder / "backups").mkdir()
    for member in lab.members:
        member.start()
    wait_for(lab.is_whole, "the cluster to start")
    clients = Clients(lab, history)
    actions = [clients.use_data, clients.use_modules, clients.use_jobs, clients.use_users, clients.try_a_credential,
               clients.list_all]
    with ThreadPoolExecutor(len(actions) + 1) as pool:
        loads = [pool.submit(clients.repeat, action, options.seed) for action in actions]
        try:
            Operator(lab, random.Random(options.seed), clients).run(options.rounds, pool)
        finally:
            clients.is_over.set()
        for load in loads:
            load.result()
    clients.list_all()
    for member in lab.members:
        member.kill()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=4, help="each has two faults, two backups and a restore")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.isolated:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, *sys.argv, "--isolated"])
    options.folder.mkdir(parents=True)
    history = History(options.folder / "history.jsonl")
    try:
        run(options, history)
    finally:
        shutil.rmtree(options.folder / "backups", ignore_errors=True)
    return restores_checker.report(history.path)


if __name__ == "__main__":
    sys.exit(main())
