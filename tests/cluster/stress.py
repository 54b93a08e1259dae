#!/usr/bin/python3
"""Runs programs on nodes of several threads, with tiny nurseries, and compares each outcome with `eval`'s.

A run's number chooses its program: Races.hs, a workload at its smallest size, or a generated program. For more
threads than cores, start this under `taskset`. A cluster on which a run went wrong is kept, with its logs.

With --idioms the number chooses one of programs/Idioms.hs and its seed. Then --strikes kills the root of every second
run part-way, and a small --node-memory keeps the nodes nearly full. --mixtures is the same for
programs/Mixtures.hs, whose seeds nest lazy containers at random.
"""

import argparse
import functools
import os
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path += [str(HERE.parent / "programs"), str(HERE.parent.parent / "bench")]

from catalogue import workloads  # noqa: E402
from generator import generate  # noqa: E402
from harness import Cluster, is_running, Lazuli, wait_for  # noqa: E402

WORKLOADS = list(workloads().values())
RACE_SEEDS = 600
IDIOMS = HERE / "programs/Idioms.hs"
IDIOM_SEEDS = 8
MIXTURES = HERE / "programs/Mixtures.hs"
MIXTURES_PER_RUN = 8


def outcome(done):
    """A failure's message ends the same way wherever the job ran."""
    if done.returncode == 0:
        return 0, done.stdout
    return done.returncode, done.stderr.strip().rpartition(b": ")[2]


@functools.cache
def evaluated(words):
    return outcome(Lazuli().call("eval", *words))


def case(cluster, number):
    """The words of a run's command, and the outcome that it must have."""
    group, place = divmod(number, 16)
    if place < 3:
        workload = WORKLOADS[(3 * group + place) % len(WORKLOADS)]
        small = workload.sizes["small"]
        return [workload.main, "--", *small.args], (0, small.expected.encode())
    words = (HERE / "Races.hs", "--", (13 * group + place - 3) % RACE_SEEDS)
    if place == 3:
        words = (cluster.folder / f"Generated{number}.hs",)
        words[0].write_text(generate(number))
    return words, evaluated(words)


def verdict(cluster, number, words, found, expected):
    if found != expected:
        return f"run {number} ({' '.join(map(str, words))}) gave {found!r:.300}, and not {expected!r:.300}"
    dead = [name for name, member in cluster.members().items() if not member["pid"]]
    return f"{' and '.join(dead)} died by the end of run {number}" if dead else None


def check(cluster, number, seconds=60):
    """What went wrong in a run, if anything."""
    words, expected = case(cluster, number)
    return verdict(cluster, number, words, outcome(cluster.call("run", f"--time-limit={seconds}", *words)), expected)


@functools.cache
def idiom_names():
    return Lazuli().ok("eval", IDIOMS, "--", "names").split()


def kill_root(cluster, job, delay):
    """And starts it again. The job may end first."""
    wait_for(lambda: cluster.status(job)["state"] != "queued", "the job to start")
    time.sleep(delay)
    if root := cluster.status(job).get("root"):
        pid = cluster.members()[root]["pid"]
        cluster.kill(root)
        wait_for(lambda: not is_running(pid), "the root to end")
        cluster.restart(root)
        wait_for(lambda: cluster.members()[root]["pid"], "the root to start")


def check_idiom(cluster, number, strikes=False, seconds=150):
    """Likewise. While one strikes, no other run may use the cluster."""
    seed, idiom = divmod(number, len(idiom_names()))
    words = (IDIOMS, "--", idiom_names()[idiom], 1000 * (seed % IDIOM_SEEDS), 8 if strikes else 3, 20000)
    return check_job(cluster, number, words, strikes, seconds)


def check_mixtures(cluster, number, strikes, seconds):
    seeds = range(MIXTURES_PER_RUN * number, MIXTURES_PER_RUN * (number + 1))
    words = (MIXTURES, "--", (5000, 20_000, 100_000)[number % 3], 3_000_000, *seeds)
    return check_job(cluster, number, words, strikes, seconds)


def check_job(cluster, number, words, strikes, seconds):
    job = cluster.submit(f"--time-limit={seconds}", *words)
    if strikes:
        kill_root(cluster, job, 0.05 + 0.03 * (number % 7))
    return verdict(cluster, number, words, outcome(cluster.call("result", "--wait", job)), evaluated(words))


def stress(shape, nursery, numbers, options):
    """Returns how many runs went wrong. It stops at the first few."""
    nodes, threads = shape.split("x")
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="lazuli-stress-")), LAZULI_NURSERY_BYTES=nursery)
    problems = []

    def report(problem):
        problems.append(problem)
        print(f"{shape}, nursery {nursery}, in {cluster.folder}: {problem}", flush=True)

    def run(number):
        if len(problems) >= 3:
            return
        strikes = options.strikes and (number + number // len(idiom_names())) % 2 == 1
        if problem := (check_idiom(cluster, number, strikes, options.time_limit) if options.idioms
                       else check_mixtures(cluster, number, strikes, options.time_limit) if options.mixtures
                       else check(cluster, number, options.time_limit)):
            report(problem)

    try:
        cluster.up("--nodes", nodes, "--threads", threads,
                   *(["--node-memory", options.node_memory] if options.node_memory else []))
        with ThreadPoolExecutor(1 if options.strikes else options.jobs) as pool:
            list(pool.map(run, numbers))
        # A repair would hide this.
        for name in cluster.members():
            # A kill may cut a file of kept work short.
            lines = [line for line in cluster.log(name).splitlines()
                     if not (options.strikes and "ignoring the rest of" in line)]
            for trouble in ("malformed", "internal error"):
                if any(trouble in line for line in lines):
                    report(f"the log of {name} says '{trouble}'")
    finally:
        cluster.down()
    if not problems:
        shutil.rmtree(cluster.folder)
        print(f"{shape}, nursery {nursery}: {len(numbers)} runs agree", flush=True)
    return len(problems)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", default="1x32,4x8,32x1", help="each is NODESxTHREADS")
    parser.add_argument("--nurseries", default="4096,65536,0", help="in bytes; 0 is the default size")
    parser.add_argument("--runs", type=int, default=400, help="for each shape and nursery")
    parser.add_argument("--first", type=int, default=0, help="the first run's number")
    parser.add_argument("--jobs", type=int, default=2, help="how many run at once")
    parser.add_argument("--time-limit", type=int, default=60, help="a run's, in seconds")
    parser.add_argument("--idioms", action="store_true", help="run the lazy idioms")
    parser.add_argument("--mixtures", action="store_true", help="run random mixtures of shared lazy data")
    parser.add_argument("--strikes", action="store_true", help="kill their roots, with one run at a time")
    parser.add_argument("--node-memory", help="of each node")
    options = parser.parse_args()
    print(f"on {len(os.sched_getaffinity(0))} cores", flush=True)
    first, failures = options.first, 0
    for shape in options.shapes.split(","):
        for nursery in options.nurseries.split(","):
            failures += stress(shape, nursery, range(first, first + options.runs), options)
            first += options.runs
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
