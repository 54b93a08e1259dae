#!/usr/bin/python3
"""Shows where the time of a job goes on separate machines, phase by phase, by their kernels' counts.

`watch` samples one machine, and `mark` notes when jobs begin and end, and when a table reaches each level. Both print
JSON lines until their time is up. `report` joins them, so the machines' clocks must agree.

A machine has finished a phase once its workers have had 99% of the processor time that they get in it. Shares of time
are of all cores, from the phase's start until nine tenths of the machines have finished. Sending is the time of nodes,
the kernel's interrupts and every other process. The job's own counters divide the workers' time further.

example:
  each$ bench/machines.py watch --seconds 300 | gzip > $(hostname).samples.gz
  any$  bench/machines.py mark --seconds 300 --cluster /etc/lazuli > marks.jsonl
  any$  bench/machines.py report marks.jsonl *.samples.gz
"""

import argparse
import bisect
import gzip
import json
import os
import statistics
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from contenders import call

INTERVAL_SECONDS = 0.1
TICKS = os.sysconf("SC_CLK_TCK")
FINISHED_SHARE = 0.99
# Shorter phases are beyond the samples.
LEAST_PHASE_SECONDS = 1
WORKER = "lazuli-worker"


class Sample(NamedTuple):
    """Counts since the machine started. Times of cores are in ticks."""
    time: float
    workers: int
    busy: int
    disk: int
    idle: int
    stolen: int
    sent_kb: int


def ticks(seconds: float) -> Iterator[float]:
    end = time.time() + seconds
    while (now := time.time()) < end:
        yield round(now, 3)
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)


def speed() -> float:
    """Of one core, in loops a second."""
    def seconds() -> float:
        start = time.perf_counter()
        sum(number * number for number in range(300_000))
        return time.perf_counter() - start
    return 1 / min(seconds() for _ in range(5))


def watch(seconds: float) -> None:
    print(json.dumps({"speed": speed(), "cores": os.cpu_count()}))
    workers: dict[str, int] = {}
    for now in ticks(seconds):
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                name, _, rest = Path(f"/proc/{pid}/stat").read_text().rpartition(")")
                if name.endswith(WORKER):
                    workers[pid] = sum(map(int, rest.split()[11:13]))
        user, nice, system, idle, disk, irq, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
        sent = max(int(file.read_text()) for file in Path("/sys/class/net").glob("*/statistics/tx_bytes")
                   if file.parts[-3] != "lo")
        busy = user + nice + system + irq + soft
        print(json.dumps(Sample(now, sum(workers.values()), busy, disk, idle, stolen, sent // 1000)), flush=True)


def mark(lazuli: Path, cluster: Path, seconds: float) -> None:
    known: dict[str, str] = {}
    for now in ticks(seconds):
        for job in json.loads(call([lazuli, "jobs", "--json", f"--cluster={cluster}"]).stdout):
            level = job["stats"].get("table_level")
            phase = f"after level {level:.0f}" if level and job["state"] == "running" else job["state"]
            if known.get(job["id"]) != phase:
                known[job["id"]] = phase
                print(json.dumps({"time": now, "job": job["id"], "phase": phase}), flush=True)


@dataclass
class Machine:
    name: str
    speed: float
    cores: int
    samples: list[Sample]

    @staticmethod
    def read(path: Path) -> "Machine":
        head, *rows = map(json.loads, gzip.decompress(path.read_bytes()).splitlines())
        return Machine(str(path), head["speed"], head["cores"], [Sample(*row) for row in rows])

    def between(self, start: float, end: float) -> list[Sample]:
        first, last = (bisect.bisect(self.samples, moment, key=lambda sample: sample.time) for moment in (start, end))
        return self.samples[max(first - 1, 0):last + 1]

    def used(self, start: float, end: float) -> Sample:
        samples = self.between(start, end)
        return Sample._make(after - before for before, after in zip(samples[0], samples[-1]))

    def reaches(self, share: float, start: float, end: float) -> float:
        """Seconds from `start` until its workers have had that share of their time."""
        samples = self.between(start, end)
        goal = samples[0].workers + share * (samples[-1].workers - samples[0].workers)
        return max(next(sample.time for sample in samples if sample.workers >= goal) - start, 0)


def describe(title: str, machines: list[Machine], start: float, end: float) -> str:
    machines = sorted((machine for machine in machines if machine.used(start, end).workers > 0),
                      key=lambda machine: machine.reaches(FINISHED_SHARE, start, end))
    if not machines:
        return f"| {title} | {end - start:.1f} | 0 |"
    most = (len(machines) - 1) * 9 // 10
    half, tenths, last = (machines[index].reaches(FINISHED_SHARE, start, end)
                          for index in (len(machines) // 2, most, -1))
    used = Sample._make(map(sum, zip(*(machine.used(start, start + tenths) for machine in machines))))
    total = max(used.busy + used.disk + used.idle + used.stolen, 1)
    shares = (used.workers, max(used.busy - used.workers, 0), used.disk, used.idle, used.stolen)

    def last_over_all(figures: list[float]) -> float:
        return statistics.mean(figures[most:]) / statistics.mean(figures)

    work = last_over_all([machine.used(start, end).workers for machine in machines])
    return (f"| {title} | {end - start:.1f} | {len(machines)} | {half:.1f} | {tenths:.1f} | {last:.1f} | "
            + " | ".join(f"{share / total:.0%}" for share in shares)
            + f" | {used.sent_kb / 1000 / max(used.time, INTERVAL_SECONDS):.0f} | {work:.2f}"
            + f" | {last_over_all([machine.speed for machine in machines]):.2f} |")


def report(marks: Path, files: list[Path]) -> None:
    machines = [Machine.read(file) for file in files]
    jobs: dict[str, list[Any]] = {}
    for line in map(json.loads, marks.read_text().splitlines()):
        jobs.setdefault(line["job"], []).append(line)
    print("| Phase | Seconds | Machines | Half done | 90% | Last | Workers | Sending | Disk | Idle | Stolen "
          "| MB/s a machine | The last tenth's work | Their speed |\n|" + " --- |" * 14)
    for job, lines in jobs.items():
        spans = [(f"Job {job[:8]}", lines[0], lines[-1])]
        spans += [(one["phase"], one, after) for one, after in zip(lines, lines[1:]) if len(lines) > 3]
        for title, one, after in spans:
            if after["time"] - one["time"] >= LEAST_PHASE_SECONDS:
                print(describe(title, machines, one["time"], after["time"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(dest="verb", required=True)
    watching, marking, reporting = (verbs.add_parser(verb) for verb in ("watch", "mark", "report"))
    for timed in watching, marking:
        timed.add_argument("--seconds", type=float, required=True)
    marking.add_argument("--cluster", type=Path, required=True)
    marking.add_argument("--lazuli", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/lazuli")
    reporting.add_argument("marks", type=Path)
    reporting.add_argument("samples", type=Path, nargs="+")
    options = parser.parse_args()
    if options.verb == "watch":
        watch(options.seconds)
    elif options.verb == "mark":
        mark(options.lazuli, options.cluster, options.seconds)
    else:
        report(options.marks, options.samples)


if __name__ == "__main__":
    main()
