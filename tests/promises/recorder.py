"""Clients that load a cluster through the command line, and record all that they send and get back.

They judge nothing: checker.py does. To run them on a machine of their own, with a user's connection file:

    export PYTHONPATH=tests/cluster:tests/programs:bench LAZULI=path/to/lazuli
    python3 tests/promises/recorder.py --cluster ada.toml --user ada --history ada.jsonl --until healed --rest rest

Create the file `healed` once every fault has ended. They then read every job to its end, and exit. Between faults,
create the file that `--rest` names: it is removed once every job and command so far has ended.
"""

import argparse
import itertools
import json
import random
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness import TIMEOUT_SECONDS, Lazuli, wait_for
from history import REFUSED, Event, History, digest
from tasks import TRIVIAL, Task, choose_tasks, pinned_task, stamped_module
from trespasser import Trespasser

UNFINISHED = ("queued", "running", "held")
THINK_SECONDS = 0.05
TRICKLE_SECONDS = 0.25
PRIORITIES = (0, 0, 0, 1)
BY_KEY_CHANCE = 0.25
# No job comes near it, unless a wrong clock is believed.
TIME_LIMIT = "--time-limit=3600"


@dataclass
class Job:
    key: str
    task: Task
    id: str = ""
    may_exist: bool = False
    finished: bool = False
    is_repeatable: bool = True  # By `submit`.


def name_of(job):
    return job.key if random.random() < BY_KEY_CHANCE else job.id


class Recorder:
    """One user's clients, which share their jobs. Each method that is named after a command runs it once."""

    def __init__(self, cluster, user, history, tasks, most_unfinished, is_healed):
        self.lazuli = Lazuli(LAZULI_CLUSTER=cluster)
        self.user = user
        self.history = history
        self.tasks = tasks
        self.most_unfinished = most_unfinished
        self.known = []
        self.numbers = itertools.count()
        self.is_healed = is_healed
        self.hung = False
        self.resting = threading.Event()
        self.under_way = set()
        self.pinned = []
        self.folder = tempfile.TemporaryDirectory()

    @contextmanager
    def tracked(self, process):
        self.under_way.add(process)
        yield
        self.under_way.remove(process)

    def execute(self, words, input):
        """A command that waits for a job may last as long as the faults do. Its time runs only when there are none."""
        waits = words[0] in ("run", "watch") or "--wait" in words
        with tempfile.TemporaryFile() as stdin:
            stdin.write(input)
            stdin.seek(0)
            process = self.lazuli.start(*words, stdin=stdin)
        with self.tracked(process):
            seconds = 0
            while seconds < TIMEOUT_SECONDS:
                try:
                    output, message = process.communicate(timeout=1)
                    return process.returncode, output, message
                except subprocess.TimeoutExpired:
                    seconds += not waits or self.is_healed() or self.resting.is_set()
            self.hung = True
            process.kill()
            return None, *process.communicate()

    def record(self, kind, words, job=None, input=b"", parse=lambda output: {}, **sent):
        event = Event(kind, user=self.user, words=[str(word) for word in words], healed=self.is_healed(), **sent)
        if job:
            event.key, event.job, event.task = job.key, job.id, job.task.name
            event.right_digest, event.right_error = digest(job.task.right_output), job.task.right_error
        event.start = time.time()
        event.code, output, message = self.execute([kind, *words], input)
        event.end = time.time()
        event.output_bytes, event.output_digest = len(output), digest(output)
        if job:
            event.right_start_digest = digest(job.task.right_output[:len(output)])
        event.output_start = output[:300].decode(errors="replace")
        event.message = message.decode(errors="replace").strip()
        if event.code == 0:
            vars(event).update(parse(output))
        self.history.add(event)
        return event

    def send(self, kind, job, *options, **parsing):
        words = [*options, *job.task.options, TIME_LIMIT, f"--priority={random.choice(PRIORITIES)}",
                 "--id", job.key, job.task.source, "--", *job.task.args]
        event = self.record(kind, words, job, job.task.input, **parsing)
        job.may_exist |= event.code != REFUSED
        return event

    def submit(self, job):
        job.id = self.send("submit", job, parse=lambda output: {"job": output.decode().strip()}).job

    def run(self, job):
        job.finished |= self.send("run", job, "--quiet", "--output-dir", self.folder.name).code in (0, 1)

    def result(self, job, *options):
        job.finished |= self.record("result", [*options, name_of(job)], job).code == 0
        for path, contents in job.task.right_files:
            self.record("result", [*options, "--file", path, name_of(job)], job, right_file_digest=digest(contents))

    def watch(self, job):
        if not job.task.is_sweep:
            job.finished |= self.record("watch", [name_of(job)], job).code == 0

    def get(self, name, contents, job=None, **sent):
        with tempfile.TemporaryDirectory() as folder:
            def parse(_):
                return {"files": [digest(path.read_bytes()) for path in Path(folder).rglob("*") if path.is_file()]}

            self.record("get", [name, folder], job, parse=parse,
                        right_files=[digest(content) for content in contents if content], **sent)

    def get_job(self, job):
        self.get(job.id, [job.task.source.read_bytes(), job.task.input, *job.task.parts], job)

    def get_module(self, task):
        self.get(task.options[1], task.parts[:1], module=task.options[1])

    def status(self, job):
        def parse(output):
            status = json.loads(output)
            return {"state": status["state"], "error": status["error"] or "", "counters": status["stats"]}

        event = self.record("status", ["--json", name_of(job)], job, parse=parse)
        job.finished |= event.code != REFUSED and event.state not in UNFINISHED
        return event

    def cancel(self, job):
        self.record("cancel", [name_of(job)], job)

    def delete(self, job):
        self.record("delete", [job.id], job)

    def jobs(self):
        self.record("jobs", ["--json"],
                    parse=lambda output: {"listed": {job["id"]: job["state"] for job in json.loads(output)}})

    def push(self, name, text):
        """Returns the version, or 0."""
        with tempfile.TemporaryDirectory() as folder:
            source = Path(folder) / f"{name}.hs"
            source.write_text(text)
            return self.record("push", [source], module=name,
                               parse=lambda output: {"version": int(output.partition(b"=")[2])}).version

    def push_a_version(self):
        name, stamp = self.user.capitalize(), next(self.numbers)
        text = stamped_module(name, stamp)
        if version := self.push(name, text):
            self.pinned.append(pinned_task(Path(self.folder.name), name, version, stamp, [text]))

    def push_an_importer(self):
        """What it imports is then replaced, which must not change what its pin means."""
        stamp = next(self.numbers)
        inner, outer = (f"{self.user.capitalize()}{part}{stamp}" for part in ("Inner", "Outer"))
        texts = [f"module {outer} (stamp) where\nimport {inner}\n", stamped_module(inner, stamp)]
        if self.push(inner, texts[1]) and (version := self.push(outer, texts[0])):
            self.push(inner, stamped_module(inner, -2))
            self.pinned.append(pinned_task(Path(self.folder.name), outer, version, stamp, texts))

    def submit_one(self):
        job = Job(f"{self.user}-{next(self.numbers)}", TRIVIAL)
        self.submit(job)
        self.known.append(job)

    def new_job(self, chance):
        """Most refused jobs are never repeated, so that one which runs all the same is noticed."""
        tasks = self.pinned if self.pinned and chance.random() < 0.1 else self.tasks
        job = Job(f"{self.user}-{next(self.numbers)}", chance.choice(tasks))
        self.run(job) if chance.random() < 0.1 else self.submit(job)
        if not job.may_exist and chance.random() < 0.2:
            self.submit(job)
        self.known.append(job)

    def acknowledged(self):
        return [job for job in self.known if job.id]

    def step(self, chance):
        acknowledged = self.acknowledged()
        unfinished = [job for job in acknowledged if not job.finished and job.task is not TRIVIAL]
        if not acknowledged or len(unfinished) < self.most_unfinished and chance.random() < 0.5:
            return self.new_job(chance)
        recent, old = chance.choice(unfinished or acknowledged[-5:]), chance.choice(acknowledged)
        repeatable = [job for job in self.known if job.may_exist and job.is_repeatable]
        actions = [
            (30, lambda: self.status(recent)),
            (15, lambda: self.result(recent)),
            (3, lambda: self.result(recent, "--wait")),
            (4, lambda: self.watch(recent)),
            (2, lambda: self.cancel(recent)),
            (15, lambda: self.result(old)),
            (10, lambda: self.status(old)),
            (2, lambda: self.watch(old)),
            (2, lambda: self.get_job(chance.choice([recent, old]))),
            (1, lambda: self.pinned and self.get_module(chance.choice(self.pinned))),
            (1, lambda: self.cancel(old)),
            (2, lambda: old.finished and self.delete(old)),
            (8, lambda: repeatable and self.submit(chance.choice(repeatable[-10:]))),
            (4, self.jobs),
            (1, self.push_a_version),
            (0.5, self.push_an_importer),
        ]
        chance.choices([action for _, action in actions], [weight for weight, _ in actions])[0]()

    def client(self, seed):
        chance = random.Random(seed)
        while not self.is_healed() and not self.hung:
            self.step(chance)
            time.sleep(THINK_SECONDS)

    def trickle(self):
        """Submits however many jobs are unfinished, so that submissions meet every fault."""
        while not self.is_healed() and not self.hung:
            self.submit_one()
            time.sleep(TRICKLE_SECONDS)

    def catch_up(self):
        """Between faults: waits for every job and command so far, so that no later fault can free one that is stuck."""
        self.resting.set()
        commands = set(self.under_way)
        for job in [job for job in self.acknowledged() if not job.finished]:
            if not self.hung:
                self.result(job, "--wait")
                self.status(job)
        wait_for(lambda: commands.isdisjoint(self.under_way), "commands to end", 2 * TIMEOUT_SECONDS)
        self.resting.clear()

    def rest_when_asked(self, flag):
        while not self.is_healed():
            if flag.exists():
                self.catch_up()
                flag.unlink()
            time.sleep(THINK_SECONDS)

    def settle(self, job):
        if self.hung:
            return
        if not job.id:
            self.submit(job)
        if job.id:
            self.result(job, "--wait")
            self.status(job)

    def work(self, clients, seed, *others):
        """Loads the cluster until it has been healed, as do the `others`, and then settles every job that may exist."""
        with ThreadPoolExecutor(clients + 1 + len(others)) as pool:
            loads = [pool.submit(load) for load in (self.trickle, *others)]
            list(pool.map(lambda index: self.client(f"{seed}-{self.user}-{index}"), range(clients)))
            for load in loads:
                load.result()
            self.submit_one()
            list(pool.map(self.settle, [job for job in self.known if job.may_exist]))
        self.push_a_version()
        for task in self.pinned:
            self.get_module(task)
        self.jobs()


def add_load_options(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--clients", type=int, default=4, help="for each user")
    parser.add_argument("--unfinished", type=int, default=3, help="jobs that a user keeps going")
    parser.add_argument("--tangles", type=int, default=3, help="how many seeds of Tangle.hs to use")
    parser.add_argument("--sharing", type=int, default=1, help="how many to use from each group in tasks.SHARING")
    parser.add_argument("--small", type=int, default=4, help="how many workloads to use at this size")
    parser.add_argument("--medium", type=int, default=0, help="likewise")
    parser.add_argument("--tasks", default="", help="use only those whose names match this pattern")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", required=True, help="the connection file of a user who has no jobs yet")
    parser.add_argument("--user", required=True)
    parser.add_argument("--history", type=Path, required=True)
    parser.add_argument("--until", type=Path, required=True)
    parser.add_argument("--rest", type=Path, required=True)
    parser.add_argument("--operator", help="the cluster's own file: with it, guests are added and try to trespass")
    add_load_options(parser)
    options = parser.parse_args()
    tasks = choose_tasks(Lazuli(), random.Random(options.seed), options, options.history.resolve().parent)
    recorder = Recorder(options.cluster, options.user, History(options.history), tasks, options.unfinished,
                        options.until.exists)
    with ThreadPoolExecutor(2) as pool:
        rests = pool.submit(recorder.rest_when_asked, options.rest)
        guests = options.operator and pool.submit(Trespasser(Lazuli(LAZULI_CLUSTER=options.operator), recorder).work)
        recorder.work(options.clients, options.seed)
        rests.result()
        if guests:
            guests.result()


if __name__ == "__main__":
    main()
