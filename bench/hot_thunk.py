#!/usr/bin/python3
"""Has the nodes of a local cluster demand one thunk, and follows its value through their logs of packets.

A copy is the bytes that the median reader received. The home is the node that sent the first large packet. The wait
is from that packet to the last one of all, and the waiting cores are the cluster's processor time a second while the
thunk was being evaluated, without that of the home.

example:
  bench/hot_thunk.py --nodes 560 let:180 top:180
"""

import argparse
import json
import re
import signal
import statistics
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from contenders import Failure, call, local_cluster, processor_seconds

BENCH = Path(__file__).resolve().parent
MAIN = BENCH / "workloads/hotthunk/Main.hs"
PACKET = re.compile(r"(?:packet|intake) at ([\d.]+) from (\S+) to (\S+): (\d+) (?:of|bytes)")
LARGE_BYTES = 20_000
VALUE_BYTES = 1_000_000  # At least.
SAMPLE_SECONDS = 0.2
ENTRY = "entered"
COUNTERS = ("cpu_seconds", "abandoned_copies", "duplicate_evaluations", "max_node_contacts", "run_seconds")


@dataclass(frozen=True)
class Packet:
    at: float
    sender: str
    receiver: str
    size: int


def traced_main(folder: Path) -> Path:
    """The workload, with a line in the job's log for each real entry of the thunk."""
    source = MAIN.read_text().replace("import System", "import Debug.Trace (trace)\nimport System")
    traced = source.replace("fingerprints effort = ", f'fingerprints effort = trace "{ENTRY}" $ ')
    (folder / "Main.hs").write_text(traced)
    return folder / "Main.hs"


class Lab:
    def __init__(self, options: argparse.Namespace, cluster: Path) -> None:
        self.options = options
        self.cluster = cluster
        members = json.loads(call([options.lazuli, "cluster", "ps", cluster, "--json"]).stdout)
        self.pids = {member["address"]: member["pid"] for member in members if member["role"] == "node"}

    def lazuli(self, command: str, *words: str | Path) -> str:
        return call([self.options.lazuli, command, f"--cluster={self.cluster}", *words]).stdout

    def packets_since(self, start: float) -> list[Packet]:
        lines = (match for log in self.cluster.rglob("*log") for match in PACKET.findall(log.read_text()))
        packets = (Packet(float(at), sender, receiver, int(size)) for at, sender, receiver, size in lines)
        return sorted((packet for packet in packets if packet.at >= start), key=lambda packet: packet.at)

    def run(self, experiment: str) -> None:
        mode, effort = experiment.split(":")
        arguments = [mode, str(self.options.sparks), "1000000", "1", effort]
        start = time.monotonic()
        job = self.lazuli("submit", traced_main(self.cluster.parent), "--", *arguments).strip()
        samples: list[tuple[float, dict[str, float]]] = []
        status: Any = {"state": "queued"}
        while status["state"] in ("queued", "running"):
            samples.append((time.monotonic(), {node: processor_seconds(pid) for node, pid in self.pids.items()}))
            time.sleep(SAMPLE_SECONDS)
            status = json.loads(self.lazuli("status", "--json", job))
        spent = sum(map(processor_seconds, self.pids.values())) - sum(samples[0][1].values())
        packets = self.packets_since(start)
        alone = call([self.options.lazuli, "eval", "--stats", MAIN, "--", *arguments])
        if self.lazuli("result", job) != alone.stdout:
            raise Failure("WRONG ANSWER")
        if (entries := self.lazuli("log", job).count(ENTRY)) != 1:
            raise Failure(f"the thunk was entered {entries} times")
        eval_seconds = float(dict(map(str.split, alone.stderr.splitlines()))["run_seconds"])
        counters = ", ".join(f"{name} {status['stats'][name]:.3g}" for name in COUNTERS)
        print(f"{experiment}: right, entered once, {spent:.1f} s of processor time against {eval_seconds:.1f} s alone, "
              f"{describe(packets, samples)} {counters}", flush=True)


def describe(packets: list[Packet], samples: list[tuple[float, dict[str, float]]]) -> str:
    sent: Counter[str] = Counter()
    received: Counter[str] = Counter()
    for packet in packets:
        sent[packet.sender] += packet.size
        received[packet.receiver] += packet.size
    shares = [size for size in received.values() if size >= VALUE_BYTES]
    copy = statistics.median(shares)
    large = [packet for packet in packets if packet.size >= LARGE_BYTES]
    home = large[0].sender
    text = (f"readers {len(shares)}, copy {copy / 1e6:.2f} MB, most received {max(shares) / copy:.2f}, "
            f"home sent {sent[home] / copy:.1f}, most sent {max(sent.values()) / copy:.1f}, "
            f"wait {large[-1].at - large[0].at:.2f} s,")
    waiting = [sample for sample in samples if sample[0] < large[0].at - SAMPLE_SECONDS][-2:]
    if len(waiting) < 2:
        return text
    (since, before), (until, after) = waiting
    cores = sum(after[node] - before[node] for node in after if node != home) / (until - since)
    return f"{text} waiting cores {cores:.2f},"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("experiments", nargs="+", metavar="MODE:EFFORT", help="as the workload hotthunk takes them")
    parser.add_argument("--nodes", type=int, default=560)
    parser.add_argument("--sparks", type=int, default=2000)
    parser.add_argument("--lazuli", type=Path, default=BENCH.parent / "build/bin/lazuli")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        with tempfile.TemporaryDirectory() as scratch, local_cluster(
                options.lazuli, Path(scratch) / "lab", options.nodes, ["--log-level=trace"]) as cluster:
            for experiment in options.experiments:
                Lab(options, cluster).run(experiment)
    except Failure as failure:
        print(f"FAILED: {failure}", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
