"""A user who asks for what is not theirs: another user's results, a deleted job, and anything once they are revoked."""

import itertools
import random
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from history import UNKNOWN, Event

PAUSE_SECONDS = 0.3
# A client picks its first replica at random.
ATTEMPTS = 6


class Trespasser:
    def __init__(self, operator, victim):
        """`victim` is a Recorder. A name is never added twice, so a revocation is final."""
        self.operator, self.victim = operator, victim
        self.chance = random.Random(victim.user)
        self.revoked = []
        self.numbers = itertools.count()

    def attempt(self, credential, *words):
        event = Event("trespass", time.time(), user=credential.stem, words=list(words))
        done = self.operator.call(*words, "--cluster", credential)
        event.end, event.code, event.output_bytes = time.time(), done.returncode, len(done.stdout)
        event.message = done.stderr.decode(errors="replace").strip()
        self.victim.history.add(event)

    def visit(self, credential):
        if self.operator.call("user", "add", credential.stem, "--output", credential).returncode != 0:
            return
        if jobs := self.victim.acknowledged():
            self.attempt(credential, self.chance.choice(["result", "status", "cancel", "delete"]),
                         self.chance.choice(jobs).id)
        if self.operator.call("user", "revoke", credential.stem).returncode == 0:
            self.revoked.append(credential)

    @contextmanager
    def take_back(self):
        """Makes a user and a saved job, and gives a function that revokes the one and deletes the other. At the
        end, whatever that took back is asked for."""
        with tempfile.TemporaryDirectory() as folder:
            credential = Path(folder) / f"lodger{next(self.numbers)}.toml"
            source = Path(folder) / "Main.hs"
            source.write_text("main = print 1\n")
            is_added = self.operator.call("user", "add", credential.stem, "--output", credential).returncode == 0
            submitted = self.operator.call("submit", source)
            job = submitted.stdout.decode().strip()
            if submitted.returncode in (0, UNKNOWN):
                self.victim.history.add(Event("errand", job=job or re.findall(r"\w{64}", submitted.stderr.decode())[0]))
            attempts = []

            def revoke():
                if is_added and self.operator.call("user", "revoke", credential.stem).returncode == 0:
                    attempts.append([credential, "jobs"])
                if job and all(self.operator.call(verb, job).returncode == 0 for verb in ("cancel", "delete")):
                    attempts.append([Path(self.operator.environment["LAZULI_CLUSTER"]), "status", job])

            yield revoke
            with ThreadPoolExecutor(2 * ATTEMPTS) as pool:
                list(pool.map(lambda words: self.attempt(*words), attempts * ATTEMPTS))

    def work(self):
        with tempfile.TemporaryDirectory() as folder:
            for number in itertools.takewhile(lambda _: not self.victim.is_healed(), itertools.count()):
                if number % 4 == 0:
                    self.visit(Path(folder) / f"guest{number}.toml")
                if self.revoked:
                    self.attempt(self.chance.choice([self.revoked[-1], self.chance.choice(self.revoked)]), "jobs")
                time.sleep(PAUSE_SECONDS)
