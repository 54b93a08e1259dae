#!/usr/bin/python3
"""Measures what matters on a cluster of many nodes, and prints a line for each experiment.

experiments:
  WORKLOAD:SIZE       a workload at one of its sizes, as in queens:large
  WORKLOAD:A,B,...    with these arguments, as in queens:19,6
  WORKLOAD:...@S      the same, and a tenth of the nodes are killed after S seconds (with --nodes)
  module              a new 1 MB module, and then the same with one function edited
  module-crash        a new module, while a tenth of the nodes are killed (with --nodes)
  module-damaged      a new module, of which a tenth of the nodes hold and serve a damaged block (with --nodes)
  idle                memory and processor time at rest (with --nodes)

Each answer is checked against a recorded or published one, or else by bigheap_check (which `make test` builds) or by
`lazuli eval`.

examples:
  bench/scale.py --nodes 1000 idle queens:large module module-crash
  bench/scale.py --cluster lab --json runs.jsonl semigroups:54,330 bigheap:2000000000,18,1,10
"""

import argparse
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import catalogue
from contenders import Failure, Layout, call, local_cluster, memory_bytes, processor_seconds
from large_programs import NewModule, known_answer

IDLE_SECONDS = 5
SETTLE_SECONDS = 1
# By then a job's code is part of the way down its tree.
CRASH_AFTER_SECONDS = 0.1
COUNTERS = ("cpu_seconds", "nodes_used", "peers_lost", "repairs", "rollbacks", "restarts", "duplicate_evaluations",
            "sparks_created", "steals", "fetch_round_trips", "graph_bytes_sent", "max_node_bytes_sent",
            "peak_live_bytes", "max_node_live_bytes", "max_node_contacts", "code_bytes_sent", "max_block_sends",
            "code_requests_to_store", "nodes_with_code", "max_seconds_to_code")


class Lab:
    def __init__(self, options: argparse.Namespace, cluster: Path, scratch: Path) -> None:
        self.options = options
        self.cluster = cluster
        self.scratch = scratch
        self.crashes: threading.Timer | None = None
        self.victims: list[int] = []

    def lazuli(self, *words: str | Path) -> str:
        return call([self.options.lazuli, *words], self.options.timeout + 30).stdout

    def ask(self, *words: str) -> Any:
        return json.loads(self.lazuli(*words, f"--cluster={self.cluster}"))

    def members(self) -> Any:
        return json.loads(self.lazuli("cluster", "ps", self.cluster, "--json"))

    def pids(self, roles: tuple[str, ...]) -> list[int]:
        return [member["pid"] for member in self.members() if member["pid"] and member["role"] in roles]

    def run(self, label: str, main: Path, args: list[str], expected: str | None) -> None:
        threads = sum(node["threads"] for node in self.ask("cluster", "nodes", "--json"))
        start = time.perf_counter()
        done = call([self.options.lazuli, "run", f"--cluster={self.cluster}", f"--time-limit={self.options.timeout}",
                     main, "--", *args], self.options.timeout + 30)
        seconds = time.perf_counter() - start
        if not self.is_right(main, args, done.stdout, expected):
            raise Failure(f"WRONG ANSWER: {done.stdout[:200]!r}")
        job = done.stderr.split()[-1]
        stats = self.ask("status", "--json", job)["stats"]
        figures = {"threads": threads, "seconds": seconds, "run_seconds": stats["run_seconds"],
                   "compile_seconds": stats["compile_seconds"],
                   "busy": stats["cpu_seconds"] / seconds / threads,
                   "seconds_to_90_percent": self.seconds_until_working(job, threads * 9 // 10),
                   **{name: stats.get(name, 0) for name in COUNTERS}}
        print(f"{label}: right,", ", ".join(f"{name} {value:.4g}" for name, value in figures.items()), flush=True)
        if self.options.json:
            with self.options.json.open("a") as file:
                print(json.dumps({"label": label, "job": job, **figures, **stats, "output": done.stdout}), file=file)

    def is_right(self, main: Path, args: list[str], output: str, expected: str | None) -> bool:
        if expected is not None:
            return output == expected
        if main.parent.name != "bigheap":
            return output == self.lazuli("eval", main, "--", *args)
        checker = Path(self.options.lazuli).with_name("bigheap_check")
        return subprocess.run([checker, *args], input=output, text=True, stdout=subprocess.DEVNULL).returncode == 0

    def seconds_until_working(self, job: str, threads: int) -> float:
        """From the root's start to the end of the timeline's first interval with that many threads busy throughout."""
        samples = [event for event in self.ask("trace", job)["traceEvents"] if event["name"] == "with work"]
        ends = (after["ts"] / 1e6 for sample, after in zip(samples, samples[1:])
                if sample["args"]["threads"] >= threads)
        return float(next(ends, "inf"))

    def plan_crashes(self, after_seconds: float) -> None:
        self.victims = a_tenth(self.pids(("node",)))
        blow = signal.SIGSTOP if self.options.silent else signal.SIGKILL
        self.crashes = threading.Timer(after_seconds, send_signal, [self.victims, blow])
        self.crashes.start()

    def replace_victims(self) -> None:
        if self.crashes:
            self.crashes.cancel()
            self.crashes.join()
            send_signal(self.victims, signal.SIGKILL)
            self.start_dead_nodes()

    def start_dead_nodes(self) -> None:
        time.sleep(SETTLE_SECONDS)
        self.lazuli("cluster", "up", self.cluster)
        time.sleep(SETTLE_SECONDS)

    def workload(self, experiment: str) -> None:
        case, _, crash_after = experiment.partition("@")
        if crash_after:
            self.plan_crashes(float(crash_after))
        name, _, size = case.partition(":")
        workload = catalogue.workloads()[name]
        args = workload.sizes[size].args if size in workload.sizes else size.split(",")
        self.run(experiment, workload.main, args, known_answer(workload.main, args))

    def run_module(self, label: str, module: NewModule, fault: Callable[[], None] = lambda: None) -> None:
        main = self.scratch / "Main.hs"
        main.write_text(module.source())
        # Without sparks it is compiled, and reaches only one node.
        self.lazuli("run", f"--cluster={self.cluster}", main, "--", "0")
        sparks = 4 * len(self.ask("cluster", "nodes", "--json"))
        answer = module.answer(sparks)
        fault()
        self.run(label, main, [str(sparks)], answer)

    def renew_nodes(self, keep: list[int]) -> None:
        """Starts all the other nodes again, with empty disks."""
        for member in self.members():
            if member["role"] == "node" and member["pid"] not in keep:
                send_signal([member["pid"]] if member["pid"] else [], signal.SIGKILL)
                shutil.rmtree(member["data_dir"])
        self.start_dead_nodes()

    def damage_holders(self, module: NewModule) -> None:
        """Leaves the module with a tenth of the nodes, and changes a byte of the copy that each serves."""
        self.run_module("new module", module)
        holders = a_tenth(self.pids(("node",)))
        self.renew_nodes(keep=holders)
        damaged = sum(damage_data(pid, module.constant_in_code()) for pid in holders)
        print(f"{damaged} nodes hold a damaged block", flush=True)

    def idle(self) -> None:
        nodes, members = self.pids(("node",)), self.pids(("node", "replica"))
        before = sum(map(processor_seconds, members))
        time.sleep(IDLE_SECONDS)
        cores = (sum(map(processor_seconds, members)) - before) / IDLE_SECONDS
        print(f"idle: {sum(map(proportional_bytes, nodes)) / len(nodes) / 1e6:.1f} MB a node, {cores:.2f} cores in all",
              flush=True)

    def perform(self, experiment: str) -> None:
        if experiment == "idle":
            self.idle()
        elif experiment == "module":
            module = NewModule()
            self.run_module("new module", module)
            module.edit_one_function()
            self.run_module("one function edited", module)
        elif experiment == "module-crash":
            self.run_module("new module, with crashes", NewModule(), lambda: self.plan_crashes(CRASH_AFTER_SECONDS))
        elif experiment == "module-damaged":
            module = NewModule()
            self.run_module("new module, with damage", module, lambda: self.damage_holders(module))
        else:
            self.workload(experiment)


def a_tenth(pids: list[int]) -> list[int]:
    return random.sample(pids, len(pids) // 10)


def send_signal(pids: list[int], number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def damage_data(pid: int, pattern: bytes) -> bool:
    """Changes a bit wherever the pattern is in a node's C heap, which does not hold the code that it runs."""
    line = next(line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if line.endswith("[heap]"))
    start, end = (int(address, 16) for address in line.split()[0].split("-"))
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        found = list(re.finditer(re.escape(pattern), os.pread(memory.fileno(), end - start, start)))
        for match in found:
            os.pwrite(memory.fileno(), bytes([pattern[0] ^ 1]), start + match.start())
    return bool(found)


def proportional_bytes(pid: int) -> int:
    return memory_bytes(pid, "smaps_rollup", "Pss")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("experiments", nargs="+", metavar="EXPERIMENT")
    where = parser.add_mutually_exclusive_group(required=True)
    where.add_argument("--nodes", type=int, help="a local cluster of this size")
    where.add_argument("--cluster", type=Path, metavar="PATH", help="a cluster that is already running")
    parser.add_argument("--silent", action="store_true", help="stop nodes instead of killing them, as a power cut does")
    parser.add_argument("--timeout", type=float, default=300, metavar="SECONDS", help="for each job")
    parser.add_argument("--lazuli", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/lazuli")
    parser.add_argument("--json", type=Path, metavar="FILE", help="append a line with each job's counters and output")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))

    failures = 0
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        start = time.perf_counter()
        cluster = options.cluster or stack.enter_context(
            local_cluster(options.lazuli, scratch / "lab", Layout(options.nodes, 1), []))
        if options.nodes:
            print(f"cluster up: {time.perf_counter() - start:.1f} s", flush=True)
            # The replicas gather changes before they list them.
            time.sleep(SETTLE_SECONDS)
        for experiment in options.experiments:
            lab = Lab(options, cluster, scratch)
            try:
                lab.perform(experiment)
            except Failure as failure:
                print(f"{experiment}: FAILED: {failure}", flush=True)
                failures += 1
            lab.replace_victims()
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
