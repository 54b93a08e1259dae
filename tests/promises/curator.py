"""A client that stores data, chains jobs, and holds and resumes them. It deletes what an acknowledged job rests on."""

import json
import random
import time
from dataclasses import replace
from pathlib import Path

from history import REFUSED, UNKNOWN, digest
from recorder import UNFINISHED, Job
from tasks import FAILING, TRIVIAL, data_task, fed_task, files, mirror_of, random_rows

PAUSE_SECONDS = 0.3
# Within a record, in one chunk, and in three.
ROWS = (2, 30, 550)


class Curator:
    """Its jobs are known to the recorder's other clients only once it has done with them."""

    def __init__(self, recorder, seed):
        self.recorder = recorder
        self.chance = random.Random(f"{seed}-{recorder.user}-curator")
        self.name = f"{recorder.user}/rows"

    def insist(self, kind, words, **options):
        """Repeats a command until its outcome is known."""
        while (event := self.recorder.record(kind, words, **options)).code in (REFUSED, UNKNOWN) and not event.healed:
            time.sleep(PAUSE_SECONDS)
        return event

    def new_job(self, task):
        return Job(f"{self.recorder.user}-{next(self.recorder.numbers)}", task, is_repeatable=False)

    def submit(self, task):
        job = self.new_job(task)
        while not job.id:
            is_last_try = self.recorder.is_healed()
            self.recorder.submit(job)
            if is_last_try:
                break
        return job

    def list_versions(self):
        self.recorder.record("data", ["--json"], data=self.name,
                             parse=lambda output: {"versions": [each["version"] for each in json.loads(output)]})

    def put(self, *source):
        """Returns the version, or 0."""
        return self.recorder.record("put", [self.name, *source], data=self.name,
                                    parse=lambda output: {"version": int(output.partition(b"=")[2])}).version

    def put_output_of(self, task):
        if self.chance.random() < 0.5:
            path = Path(self.recorder.folder.name) / "rows"
            path.write_bytes(task.right_output)
            return self.put(path)
        maker = self.submit(task)
        self.recorder.result(maker, "--wait")
        version = self.put("--job", maker.id) if maker.finished else 0
        self.recorder.delete(maker)
        self.recorder.known.append(maker)
        return version

    def use_data(self):
        rows = [f"new {next(self.recorder.numbers)}", *random_rows(self.chance.choice(ROWS))]
        if version := self.put_output_of(mirror_of([row[::-1] for row in rows])):
            job = self.submit(data_task(self.name, version, rows))
            if self.chance.random() < 0.7:
                self.recorder.record("data", ["--delete", f"{self.name}={version}"], data=self.name, version=version)
            self.recorder.get_job(job)
            self.recorder.known.append(job)
        self.list_versions()

    def chain_jobs(self):
        """The source is deleted as soon as it has ended, whether or not the other has begun."""
        tasks = [mirror_of(random_rows(self.chance.choice(ROWS))), files(200), FAILING]
        source = self.submit(self.chance.choice(tasks))
        if source.id:
            job = self.submit(fed_task(source.id, source.task))
            self.recorder.result(source, "--wait")
            if job.id and self.chance.random() < 0.7:
                self.recorder.delete(source)
            self.recorder.known.append(job)
        self.recorder.known.append(source)

    def resume_a_job(self):
        old = self.submit(self.chance.choice([task for task in self.recorder.tasks if not task.options] or [TRIVIAL]))
        status = self.recorder.status(old)
        while status.state in UNFINISHED and not status.counters.get("snapshots") and not status.healed:
            time.sleep(PAUSE_SECONDS / 3)
            status = self.recorder.status(old)
        if status.state in UNFINISHED and status.counters.get("snapshots"):
            self.insist("cancel", [old.id], job=old)
            heir = self.new_job(old.task)

            def parse(output):
                return {"key": heir.key, "job": output.decode().strip()}

            event = self.insist("resume", ["--id", heir.key, old.id], parse=parse, task=old.task.name,
                                right_digest=digest(old.task.right_output), right_error=old.task.right_error)
            if event.job:
                self.recorder.known.append(replace(heir, id=event.job, may_exist=True))
                self.recorder.delete(old)
            else:
                self.insist("result", [old.id], job=old)
        self.recorder.known.append(old)

    def hold_a_job(self):
        job = self.submit(self.chance.choice(self.recorder.tasks))
        for command in ("hold", "release") * self.chance.randrange(1, 3) if job.id else ():
            time.sleep(self.chance.uniform(0, 2 * PAUSE_SECONDS))
            self.recorder.status(job)
            self.insist(command, [job.id], job=job)
            self.recorder.status(job)
        self.recorder.known.append(job)

    def keep_chaining(self):
        while not self.recorder.is_healed() and not self.recorder.hung:
            self.chain_jobs()
            time.sleep(4 * PAUSE_SECONDS)

    def work(self):
        while not self.recorder.is_healed() and not self.recorder.hung:
            self.chance.choice([self.use_data, self.resume_a_job, self.hold_a_job])()
            time.sleep(PAUSE_SECONDS)
        self.list_versions()
