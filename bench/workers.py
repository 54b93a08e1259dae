#!/usr/bin/env python3
"""What it costs that jobs run in processes of their own: a trivial job, a fetch's round trip, and bulk data."""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

HERE = Path(__file__).resolve().parent
USERS_LINK = ["--link-round-trip=0.3", "--link-rate=1250"]
EXCHANGERS = 8
Command = Callable[..., str]


@contextmanager
def cluster(lazuli: Path, options: list[str], **environment: str) -> Iterator[Command]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        def command(*words: object) -> str:
            return subprocess.run([str(lazuli), *map(str, words)], check=True, text=True, capture_output=True,
                                  stdin=subprocess.DEVNULL,
                                  env=os.environ | environment | {"LAZULI_CLUSTER": f"{folder}/cluster"}).stdout
        try:
            command("cluster", "up", f"{folder}/cluster", "--node-memory=2G", *options)
            yield command
        finally:
            command("cluster", "down", f"{folder}/cluster")


def trivial_ms(lazuli: Path) -> float:
    with cluster(lazuli, ["--nodes=1", "--threads=4"]) as command, tempfile.NamedTemporaryFile(suffix=".hs") as source:
        Path(source.name).write_text("main = print 42\n")
        times = []
        for _ in range(60):
            start = time.monotonic()
            assert command("run", source.name) == "42\n"
            times.append(time.monotonic() - start)
        return 1e3 * statistics.median(times)


def read_from_busy_root(command: Command, kind: str, size: int, tries: int = 4) -> tuple[dict[str, float], float]:
    """The job's counters, and for how many seconds the reader was on its way through the data."""
    job = command("submit", "--time-limit=6", HERE / "workers/Reader.hs", "--", kind, size).strip()
    while True:
        is_read = "read" in command("log", job)
        status = json.loads(command("status", "--json", job))
        if status["state"] == "failed":  # The root may take the spark back, and then never comes to it.
            assert tries > 1, status["error"]
            return read_from_busy_root(command, kind, size, tries - 1)
        if is_read:
            break
        time.sleep(0.3)
    events = json.loads(command("trace", job))["traceEvents"]
    command("cancel", job)
    reader, = [one["tid"] for one in events if one["name"] == "thread_name" and one["args"]["name"] != status["root"]]
    return status["stats"], sum(one["dur"] for one in events if one["ph"] == "X" and one["tid"] == reader) / 1e6


def round_trip_us(lazuli: Path, options: list[str]) -> float:
    with cluster(lazuli, ["--nodes=2", *options], LAZULI_PACKET_BYTES="64") as command:
        stats, _ = read_from_busy_root(command, "list", 150_000)
        return 1e6 * stats["waiting_for_data_seconds"] / stats["fetch_round_trips"]


def bulk_mb_s(lazuli: Path) -> float:
    with cluster(lazuli, ["--nodes=2"]) as command:
        stats, seconds = read_from_busy_root(command, "arrays", 400)
        return stats["graph_bytes_sent"] / 1e6 / seconds


def exchange(lazuli: Path, length: int, rounds: int, work: int) -> dict[str, float]:
    with cluster(lazuli, [f"--nodes={EXCHANGERS}", "--threads=4", *USERS_LINK]) as command:
        words = [HERE / "workers/Exchange.hs", "--", 4 * EXCHANGERS]
        command("run", *words, 1, 1, 0)
        job = command("submit", "--time-limit=60", *words, length, rounds, work).strip()
        command("result", "--wait", job)
        stats: dict[str, float] = json.loads(command("status", "--json", job))["stats"]
        return stats


def exchange_mb_s(lazuli: Path) -> float:
    stats = exchange(lazuli, 32768, 24, 2_000_000)
    return stats["graph_bytes_sent"] / 1e6 / EXCHANGERS / stats["run_seconds"]


def small_round_ms(lazuli: Path) -> float:
    """Beyond its work."""
    rounds = 200
    stats = exchange(lazuli, 20, rounds, 2_000_000)
    return 1e3 * (stats["run_seconds"] - stats["cpu_seconds"] / (4 * EXCHANGERS)) / rounds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lazuli", type=Path, action="append", help="may be given twice, to compare")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    measures: dict[str, Callable[[Path], float]] = {
        "trivial job, ms": trivial_ms,
        "round trip on loopback, us": lambda lazuli: round_trip_us(lazuli, []),
        "round trip at 0.3 ms, us": lambda lazuli: round_trip_us(lazuli, USERS_LINK),
        "bulk, MB/s": bulk_mb_s,
        "exchange, MB/s a node": exchange_mb_s,
        "round of small sparks, ms": small_round_ms}
    programs = arguments.lazuli or [HERE.parent / "build/bin/lazuli"]
    for name, measure in measures.items():
        runs = [[measure(lazuli) for lazuli in programs] for _ in range(arguments.runs)]
        print(f"{name:28}", " | ".join(" ".join(f"{one:6.1f}" for one in sorted(column)) for column in zip(*runs)),
              flush=True)


if __name__ == "__main__":
    main()
