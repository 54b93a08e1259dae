"""The ways to run a workload that bench/run.py compares. Each checks the output of every run."""

import json
import os
import re
import subprocess
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from catalogue import Workload

Command = Sequence[str | Path]

GHC_MODULES = Path(__file__).resolve().parent.parent / "ghc"
GHC_SEQUENTIAL_SETTINGS = ["-A1m", "-A16m", "-A64m"]
GHC_THREADED_SETTINGS = ["-A64m -n2m", "-A256m -n4m", "-A64m", "-A16m", "-A4m", "-A1m"]
EAGER = "-feager-blackholing "
BIT_INSTRUCTIONS = "-msse4.2 -mbmi2 "
# A setting that is this much slower than the best so far is not waited for.
GIVE_UP_FACTOR = 1.3


class Failure(Exception):
    """A run failed, took too long or printed the wrong answer."""


class TooSlow(Failure):
    """A run was stopped at its time limit."""


def of_family(pid: int, name: str) -> list[str]:
    """The files of that name in /proc, for a node and its workers. It may have wildcards."""
    texts = []
    with suppress(FileNotFoundError, ProcessLookupError):
        texts = [path.read_text() for path in Path(f"/proc/{pid}").glob(name)]
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            texts += of_family(int(child), name)
    return texts


def processor_seconds(pid: int) -> float:
    """Of a node and its workers, with those that have ended."""
    fields = [text.rpartition(")")[2].split() for text in of_family(pid, "stat")]
    ended = sum(int(one[13]) + int(one[14]) for one in fields) / os.sysconf("SC_CLK_TCK")
    return ended + sum(int(text.split()[0]) for text in of_family(pid, "task/*/schedstat")) / 1e9


def memory_bytes(pid: int, file: str, field: str) -> int:
    """Summed over a node and its workers."""
    return 1024 * sum(map(int, re.findall(rf"^{field}:\s*(\d+)", "".join(of_family(pid, file)), re.M)))


@dataclass(frozen=True)
class Sample:
    seconds: float
    details: dict[str, Any] = field(default_factory=dict)


@dataclass(frozen=True)
class Case:
    workload: Workload
    size: str
    timeout_s: float

    @property
    def args(self) -> list[str]:
        return self.workload.sizes[self.size].args

    def time(self, command: Command, timeout_s: float | None = None) -> tuple[float, str]:
        """Runs a command that must print the answer. Returns its time and its standard error."""
        start = time.perf_counter()
        done = call(command, timeout_s or self.timeout_s, self.workload.sizes[self.size].stdin)
        seconds = time.perf_counter() - start
        if done.stdout != self.workload.sizes[self.size].expected:
            raise Failure(f"WRONG ANSWER: {done.stdout[:200]!r}")
        return seconds, done.stderr


def call(command: Command, timeout_s: float = 600, stdin: Path | None = None) -> subprocess.CompletedProcess[str]:
    try:
        with open(stdin or os.devnull, "rb") as source:
            done = subprocess.run(command, stdin=source, capture_output=True, text=True, timeout=timeout_s)
    except subprocess.TimeoutExpired:
        raise TooSlow(f"no answer in {timeout_s:.0f} s") from None
    if done.returncode != 0:
        raise Failure(f"exit code {done.returncode}: {done.stderr.strip()[-500:]}")
    return done


class Contender:
    """prepare() is not timed, and comes before a case's measure() calls."""

    label: str

    def build(self, cases: list[Case]) -> None:
        """Comes before anything is timed, so it may use every core."""

    def prepare(self, case: Case) -> None:
        pass

    def measure(self, case: Case) -> Sample:
        raise NotImplementedError


class Eval(Contender):
    """`lazuli eval`, without the time that compiling takes."""

    def __init__(self, lazuli: Path, scratch: Path) -> None:
        self.label = "eval"
        self.command: Command = [lazuli, "eval", "--stats", "--cache", scratch / "cache"]

    def measure(self, case: Case) -> Sample:
        _, report = case.time([*self.command, case.workload.main, "--", *case.args])
        stats = {name: float(value) for name, value in map(str.split, report.splitlines())}
        return Sample(stats["run_seconds"], stats)


class Cluster(Contender):
    """From the start of `lazuli run` to its printing the saved result, with the code already compiled."""

    def __init__(self, label: str, lazuli: Path, path: Path) -> None:
        self.label = label
        self.lazuli = lazuli
        self.option = f"--cluster={path}"

    def command(self, case: Case) -> Command:
        return [self.lazuli, "run", self.option, f"--time-limit={case.timeout_s}", case.workload.main, "--", *case.args]

    def prepare(self, case: Case) -> None:
        warm_up = Case(case.workload, "small", case.timeout_s)
        warm_up.time(self.command(warm_up))

    def measure(self, case: Case) -> Sample:
        seconds, report = case.time(self.command(case))
        status = call([self.lazuli, "status", "--json", self.option, report.split()[-1]])
        return Sample(seconds, json.loads(status.stdout)["stats"])


@dataclass(frozen=True)
class Layout:
    """So many nodes of so many threads. No nodes stands for what Lazuli chooses by default."""

    nodes: int = 0
    threads: int = 1

    @staticmethod
    def parse(text: str) -> "Layout":
        """`8`, `4x8` or `default`."""
        return Layout() if text == "default" else Layout(*map(int, text.split("x")))

    @property
    def cores(self) -> int:
        return self.nodes * self.threads or len(os.sched_getaffinity(0))

    @property
    def options(self) -> list[str]:
        return [f"--nodes={self.nodes}"] * (self.nodes > 0) + [f"--threads={self.threads}"] * (self.threads > 1)

    def __str__(self) -> str:
        if self.threads > 1:
            return f"{self.nodes}x{self.threads}"
        return f"{self.nodes} node{'s' * (self.nodes > 1)}" if self.nodes else "default"


@contextmanager
def local_cluster(lazuli: Path, folder: Path, nodes: int | Layout, options: Sequence[str]) -> Iterator[Path]:
    layout = Layout(nodes) if isinstance(nodes, int) else nodes
    try:
        call([lazuli, "cluster", "up", folder, *layout.options, *options])
        yield folder
    finally:
        call([lazuli, "cluster", "down", folder])


class Ghc(Contender):
    """GHC -O2 at the best of several settings: threaded if it is given cores, and otherwise sequential.

    `tuned` holds the best settings found so far, by case and cores. Those are not searched for again.
    """

    def __init__(self, scratch: Path, cores: int | None, tune: bool, tuned: dict[str, str]) -> None:
        self.label = "ghc" if cores is None else f"ghc -N{cores}"
        self.scratch = scratch
        self.cores = cores
        self.tune = tune
        self.tuned = tuned
        self.best = ""

    def command(self, case: Case, setting: str) -> Command:
        """A setting is the runtime's options, with the compiler's -f and -m options among them."""
        flags = [word for word in setting.split() if word.startswith(("-f", "-m"))]
        options = [word for word in setting.split() if word not in flags]
        if self.cores is not None:
            flags.append("-threaded")
            options.append(f"-N{self.cores}")
        main = case.workload.main
        program = self.scratch / "ghc" / "".join([main.parent.parent.name, "-", main.parent.name, *flags])
        if not program.exists():
            program.parent.mkdir(exist_ok=True)
            call(["ghc", "-O2", "-rtsopts", *flags, f"-i{main.parent}:{GHC_MODULES}", "-outputdir", f"{program}.d",
                  "-o", program, main])
        return [program, *case.args, "+RTS", *options]

    def build(self, cases: list[Case]) -> None:
        def build_both(case: Case) -> None:
            with suppress(Failure):  # prepare() reports it.
                for setting in ["", EAGER] if self.cores is not None else [""]:
                    self.command(case, setting)

        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(build_both, {case.workload.main: case for case in cases}.values()))

    def search(self, case: Case, settings: list[str]) -> str:
        """Tries each setting, then the best without eager blackholing, then the best with newer instructions."""
        times = {settings[0]: case.timeout_s}

        def attempt(setting: str) -> None:
            limit = min(case.timeout_s, min(times.values()) * GIVE_UP_FACTOR + 0.1)
            with suppress(Failure):
                times[setting], _ = case.time(self.command(case, setting), limit)

        for setting in settings:
            attempt(setting)
        if self.cores is not None:
            attempt(min(times, key=times.__getitem__).removeprefix(EAGER))
        attempt(BIT_INSTRUCTIONS + min(times, key=times.__getitem__))
        return min(times, key=times.__getitem__)

    def prepare(self, case: Case) -> None:
        settings = GHC_SEQUENTIAL_SETTINGS if self.cores is None else [EAGER + s for s in GHC_THREADED_SETTINGS]
        key = f"{case.workload.name} {case.size} {self.label}"
        if self.tune and key not in self.tuned:
            self.tuned[key] = self.search(case, settings)
        self.best = self.tuned.get(key, settings[0])

    def measure(self, case: Case) -> Sample:
        seconds, _ = case.time(self.command(case, self.best))
        return Sample(seconds, {"settings": self.best})
