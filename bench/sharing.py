#!/usr/bin/python3
"""Measures how 40 users share a cluster, and checks every answer. docs/performance.md describes the method."""

import argparse
import itertools
import json
import os
import random
import signal
import statistics
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial
from pathlib import Path

from contenders import Failure, Layout, call, local_cluster, processor_seconds

MAIN = (Path(__file__).parent / "sharing/Main.hs").read_text()
MODULUS = 2147483647
USERS = 40
PIECE_SECONDS = 0.01
SHORT_PIECES = 10
ENDLESS_PIECES = 10**8
ENDLESS_STEPS = 10**15
# How many endless jobs each busy user runs.
BUSY_USERS = (1, 1, 2, 4) * 5
RESTING_SECONDS = 0.02
PUSH_SHARE = 0.05
FACTORS = itertools.count(48271)


class User:
    """Has a credential, a pushed module and a program that imports it."""

    def __init__(self, lazuli: Path, cluster: Path, folder: Path) -> None:
        folder.mkdir()
        self.lazuli = lazuli
        self.module = folder.name.title()
        self.folder = folder
        self.option = f"--cluster={folder}/key.toml"
        call([lazuli, "user", "add", folder.name, f"--cluster={cluster}", f"--output={folder}/key.toml"])
        (folder / "Main.hs").write_text(MAIN.replace("import Factor", f"import {self.module}"))
        self.known = self.push()

    def command(self, verb: str, *words: str | Path) -> str:
        return call([self.lazuli, verb, self.option, *words]).stdout.strip()

    def push(self) -> tuple[str, int]:
        """Publishes a version that was never compiled, and returns its pin and its factor."""
        factor = next(FACTORS)
        source = self.folder / f"{self.module}-{factor}.hs"
        source.write_text(f"module {self.module} where\nfactor :: Int\nfactor = {factor}\n")
        return self.command("push", source), factor

    def words(self, pin: str, pieces: int, steps: int) -> list[str | Path]:
        return [f"--pin={pin}", self.folder / "Main.hs", "--", str(pieces), str(steps)]

    def run(self, pieces: int, steps: int, fresh: bool = False) -> float:
        """The seconds from starting `lazuli run` to its end."""
        pin, factor = self.push() if fresh else self.known
        start = time.perf_counter()
        answer = self.command("run", *self.words(pin, pieces, steps))
        seconds = time.perf_counter() - start
        power = pow(factor, steps, MODULUS)
        if int(answer) != sum(first * power % MODULUS for first in range(1, pieces + 1)):
            raise Failure(f"WRONG ANSWER: {answer}")
        return seconds

    def start(self, pieces: int, steps: int) -> str:
        return self.command("submit", *self.words(self.known[0], pieces, steps))

    def cpu_seconds(self) -> float:
        """Of the user's running jobs."""
        jobs = json.loads(self.command("jobs", "--json"))
        return float(sum(job["stats"]["cpu_seconds"] for job in jobs if job["state"] == "running"))


def steps_in_a_piece(user: User) -> int:
    trial = 2 * 10**8
    return round(trial * PIECE_SECONDS / min(user.run(1, trial) for _ in range(3)))


def throughput(users: list[User], cores: int, steps: int) -> None:
    pieces = round(0.3 * cores / PIECE_SECONDS)
    one_by_one = sum(user.run(pieces, steps) for user in users)
    start = time.perf_counter()
    with ThreadPoolExecutor(len(users)) as pool:
        list(pool.map(partial(User.run, pieces=pieces, steps=steps), users))
    together = time.perf_counter() - start
    print(f"{len(users)} jobs take {one_by_one:.1f} s one by one, and {together:.1f} s together: "
          f"throughput {one_by_one / together:.0%}", flush=True)


def short_jobs(users: list[User], steps: int, rate: float, seconds: float) -> dict[str, list[float]]:
    """Times of jobs that arrive at random, without waiting for each other, by their kind."""
    chance = random.Random(1)
    weights = [1 / rank for rank in range(1, len(users) + 1)]
    runs: dict[str, list[Future[float]]] = {}
    with ThreadPoolExecutor(200) as pool:
        due = time.monotonic()
        for _ in range(round(rate * seconds)):
            due += chance.expovariate(rate)
            time.sleep(max(0.0, due - time.monotonic()))
            fresh = chance.random() < PUSH_SHARE
            pieces = chance.choice([1, SHORT_PIECES])
            kind = "after a push" if fresh else "sequential" if pieces == 1 else "parallel"
            user = chance.choices(users, weights)[0]
            runs.setdefault(kind, []).append(pool.submit(user.run, pieces, steps * SHORT_PIECES // pieces, fresh))
    return {kind: [run.result() for run in futures] for kind, futures in sorted(runs.items())}


def report_times(title: str, times: dict[str, list[float]]) -> None:
    for kind, seconds in (times | {"all": list(itertools.chain(*times.values()))}).items():
        if len(seconds) > 1:
            percentiles = statistics.quantiles(seconds, n=100, method="inclusive")
            print(f"{title}, {kind}: {len(seconds)} jobs, median {percentiles[49]:.2f} s, "
                  f"99th percentile {percentiles[98]:.2f} s, worst {max(seconds):.2f} s", flush=True)


def report_narrow_user(user: User) -> None:
    job = user.start(1, ENDLESS_STEPS)
    time.sleep(1)
    before, start = user.cpu_seconds(), time.perf_counter()
    time.sleep(5)
    cores = (user.cpu_seconds() - before) / (time.perf_counter() - start)
    user.command("cancel", job)
    print(f"A long job without sparks gets {cores:.0%} of a core", flush=True)


def time_cancelling(jobs: list[tuple[User, str]], nodes: list[int]) -> None:
    """Cancels the last job alone, when it has the whole cluster, and waits for the nodes to rest."""
    def busy_seconds() -> float:
        return sum(map(processor_seconds, nodes))

    for user, job in jobs[:-1]:
        user.command("cancel", job)
    time.sleep(1)
    start = time.perf_counter()
    jobs[-1][0].command("cancel", jobs[-1][1])
    while True:
        before, seconds = busy_seconds(), time.perf_counter() - start
        time.sleep(RESTING_SECONDS)
        if busy_seconds() - before < RESTING_SECONDS / 4:
            return print(f"Every node rests {seconds:.2f} s after the start of `lazuli cancel`")


def crowd(options: argparse.Namespace, cluster: Path, users: list[User], steps: int) -> None:
    busy, others = users[:len(BUSY_USERS)], users[len(BUSY_USERS):]
    jobs = [(user, user.start(ENDLESS_PIECES, steps))
            for user, count in zip(busy, BUSY_USERS) for _ in range(count)]
    time.sleep(2)
    before = [user.cpu_seconds() for user in busy]
    report_times("Full cluster", short_jobs(others, steps, options.rate, options.seconds))
    used = [user.cpu_seconds() - earlier for user, earlier in zip(busy, before)]
    print(f"{len(busy)} busy users got {min(used):.1f} to {max(used):.1f} core-seconds each: "
          f"{max(used) / min(used) - 1:.0%} apart", flush=True)

    report_times("Their owners' short jobs", short_jobs(busy, steps, options.rate, options.seconds / 2))
    report_narrow_user(others[-1])

    members = json.loads(call([options.lazuli, "cluster", "ps", cluster, "--json"]).stdout)
    nodes = [member["pid"] for member in members if member["role"] == "node"]
    if len(nodes) > 1:
        with ThreadPoolExecutor(1) as pool:
            times = pool.submit(short_jobs, others, steps, options.rate, options.seconds / 2)
            time.sleep(options.seconds / 4)
            os.kill(nodes.pop(), signal.SIGKILL)
            report_times("While a node dies", times.result())
    time_cancelling(jobs, nodes)


def visit(options: argparse.Namespace, users: list[User], steps: int) -> None:
    """Each round is also reported alone, so that the one with a fault shows."""
    every: dict[str, list[float]] = {}
    for number in range(1, options.rounds + 1):
        times = short_jobs(users, steps, options.rate, options.seconds)
        report_times(f"Round {number}", times)
        every = {kind: every.get(kind, []) + seconds for kind, seconds in times.items()}
    report_times("All rounds", every)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=Layout.parse, default=Layout(), metavar="N", help="8, 4x8 or default")
    parser.add_argument("--rate", type=float, default=10, help="short jobs a second")
    parser.add_argument("--seconds", type=float, default=20, help="for which short jobs arrive")
    parser.add_argument("--only-crowd", action="store_true", help="skip the measure of throughput")
    parser.add_argument("--cluster", type=Path, help="add the users to this cluster, and time only short jobs")
    parser.add_argument("--rounds", type=int, default=1, help="of short jobs, with --cluster")
    parser.add_argument("--lazuli", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/lazuli")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        with (nullcontext(options.cluster) if options.cluster
              else local_cluster(options.lazuli, Path(scratch) / "lab", options.nodes, [])) as cluster:
            users = [User(options.lazuli, cluster, Path(scratch) / f"user{number}") for number in range(USERS)]
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(partial(User.run, pieces=1, steps=1), users))
            steps = steps_in_a_piece(users[0])
            if options.cluster:
                return visit(options, users, steps)
            if not options.only_crowd:
                throughput(users, options.nodes.cores, steps)
            crowd(options, cluster, users, steps)


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        raise SystemExit(str(failure)) from None
