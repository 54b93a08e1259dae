#!/usr/bin/python3
"""Times a user's everyday work on a local cluster, small and large, through the command line and through Python.

    bench/commands.py jobs sweeps files pipelines kernels urgent
    bench/commands.py kept    # Lists, the web page, backup and restore. Needs build/bin/store_load

Each line has the seconds that one piece of work took through each interface. Every answer is checked.
"""

import argparse
import filecmp
import importlib
import json
import os
import random
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from contenders import Failure, Layout, call, local_cluster
from kernels import CUBES, FOR_WASI, build_solver, dimacs, random_formula

REPOSITORY = Path(__file__).resolve().parents[1]
QUEENS = REPOSITORY / "bench/workloads/queens/Main.hs"
HEADING = "import qualified Data.ByteString.Char8 as B\nimport Control.Monad\nimport System.Environment\n"
PROGRAMS = {
    "Echo.hs": "main = getArgs >>= putStr . unwords",
    "Copy.hs": "main = B.getContents >>= B.putStr",
    "Length.hs": 'main = B.readFile "in" >>= putStr . show . B.length',
    "Files.hs": "main = do\n  [count] <- getArgs\n  bytes <- B.getContents\n"
                "  forM_ [1 .. read count :: Int] $ \\n -> B.writeFile (show n) bytes",
}


def expect(found: object, right: object) -> None:
    if found != right:
        raise Failure(f"WRONG ANSWER: {str(found)[:200]}")


def seconds_of(work: Callable[[], object], runs: int = 1) -> float:
    """The median."""
    def once() -> float:
        start = time.perf_counter()
        work()
        return time.perf_counter() - start

    return statistics.median(once() for _ in range(runs))


def report(title: str, *ways: Callable[[], object], runs: int = 1) -> None:
    print(f"{title:44}" + "".join(f"{seconds_of(way, runs):8.3f}" for way in ways), flush=True)


class Scenes:
    """The current folder is theirs."""

    def __init__(self, options: argparse.Namespace, cluster: Path) -> None:
        self.options = options
        self.cluster = cluster
        sys.path.insert(0, str(REPOSITORY / "python"))
        self.python = importlib.import_module("lazuli").Cluster(cluster, options.lazuli)
        for name, text in PROGRAMS.items():
            Path(name).write_text(HEADING + text)

    def lazuli(self, verb: str, *words: str | Path, stdin: bytes = b"") -> bytes:
        return subprocess.run([self.options.lazuli, verb, f"--cluster={self.cluster}", *words], input=stdin,
                              capture_output=True, check=True, timeout=600).stdout

    def submit(self, *words: str | Path, stdin: bytes = b"") -> str:
        return self.lazuli("submit", *words, stdin=stdin).decode().strip()

    def jobs(self) -> None:
        for size, runs in ((10, 21), (100_000_000, 1)):
            data = random.randbytes(size)
            self.lazuli("run", "Copy.hs")
            report(f"A job that copies {size:,} bytes", lambda: expect(self.lazuli("run", "Copy.hs", stdin=data), data),
                   lambda: expect(self.python.submit("Copy.hs", stdin=data).result(), data), runs=runs)

    def sweeps(self) -> None:
        def listed(count: int) -> list[str]:
            rows = [str(number) for number in range(count)]
            Path("rows").write_text("\n".join(rows))
            return rows

        self.lazuli("run", "Echo.hs")
        for count in (10, 1000, self.options.rows):
            rows = listed(count)
            report(f"{count:,} empty rows, run and read",
                   lambda: expect([json.loads(line)["output"] for line in self.lazuli(
                       "result", "--wait", "--json", self.submit("--each=rows", "Echo.hs")).splitlines()], rows),
                   lambda: expect([row.result().decode() for row in self.python.map("Echo.hs", rows)], rows))
        rows = listed(100_000)
        report("100,000 rows acknowledged and cancelled",
               lambda: self.lazuli("cancel", self.submit("--each=rows", "Echo.hs")),
               lambda: self.python.map("Echo.hs", rows).cancel())

    def files(self) -> None:
        for count, size in ((1, 10), (20_000, 100), (20, 10_000_000)):
            data = random.randbytes(size)
            self.lazuli("run", "Files.hs", "--", "0")

            def in_python() -> None:
                job = self.python.submit("Files.hs", count, stdin=data)
                job.result()
                job.download("theirs")

            report(f"{count:,} files of {size:,} bytes, saved and read",
                   lambda: self.lazuli("run", "Files.hs", "--", str(count), stdin=data), in_python)
            names = [str(number) for number in range(1, count + 1)]
            expect((Path("out/1").read_bytes(), filecmp.cmpfiles("out", "theirs", names, False)[0]), (data, names))
            shutil.rmtree("out")
            shutil.rmtree("theirs")

    def pipelines(self) -> None:
        for size, runs in ((10, 5), (500_000_000, 1)):
            first = self.python.job(self.submit("Copy.hs", stdin=random.Random(size).randbytes(size // 10) * 10))
            self.lazuli("status", "--wait", first.id)
            self.lazuli("run", "--file-as", "in", "Echo.hs", "Length.hs")
            right = str(size).encode()
            report(f"A stage that reads {size:,} bytes",
                   lambda: expect(self.lazuli("run", f"--data=in=job:{first.id}", "Length.hs"), right),
                   lambda: expect(self.python.submit("Length.hs", data={"in": first}).result(), right), runs=runs)

    def kernels(self) -> None:
        wasm = build_solver(Path("sat.wasm"), *FOR_WASI)
        option = f"--kernel=sat={wasm}"
        self.lazuli("run", option, CUBES, "--", "0", stdin=dimacs([[1]]))
        for variables, depth, runs in ((100, 0, 5), (280, 8, 1)):
            text = dimacs(random_formula(variables, 3))
            right = b"s UNSATISFIABLE\n"
            report(f"A kernel on {2 ** depth} cubes of {variables} variables",
                   lambda: expect(self.lazuli("run", option, CUBES, "--", str(depth), stdin=text), right),
                   lambda: expect(self.python.submit(CUBES, depth, text, kernels={"sat": wasm}).result(), right),
                   runs=runs)

    def urgent(self) -> None:
        ways = (lambda: expect(self.lazuli("run", "--priority=1", QUEENS, "--", "15", "4"), b"2279184\n"),
                lambda: expect(self.python.submit(QUEENS, [15, 4], priority=1).result(), b"2279184\n"))
        self.lazuli("run", QUEENS, "--", "8", "2")
        report("An urgent job on an idle cluster", *ways, runs=3)
        for kind, row in (("short rows", "11 0"), ("long rows", "15 0"), ("rows with sparks", "14 4")):
            Path("rows").write_text(f"{row}\n" * 100_000)
            sweep = self.submit("--each=rows", QUEENS)
            time.sleep(1.5)
            report(f"The same behind {kind}", *ways, runs=3)
            self.lazuli("cancel", sweep)

    def kept(self) -> None:
        for count in (100, self.options.kept):
            while (kept := len(self.lazuli("jobs", "--ids").split())) < count:
                if count <= 100:
                    self.lazuli("run", "Echo.hs")
                else:
                    call([self.options.lazuli.with_name("store_load"), self.cluster, "40",
                          str(1 + min(100, (count - kept) // 1000))])
            print(f"With {kept:,} jobs kept:")
            for words in ("jobs --last 50", "jobs --state running", "usage"):
                report(f"  {words}", lambda: self.lazuli(*words.split()), runs=5)
            report("  jobs", lambda: self.lazuli("jobs"))
            report("  A short job", lambda: expect(self.lazuli("run", "Echo.hs", "--", "1"), b"1"),
                   lambda: expect(self.python.submit("Echo.hs", 1).result(), b"1"), runs=21)
            job = self.submit("Echo.hs", "--", "kept")
            self.lazuli("status", "--wait", job)
            self.pages(job)
            self.backup(job)

    def pages(self, job: str) -> None:
        with subprocess.Popen([self.options.lazuli, "dashboard", f"--cluster={self.cluster}"],
                              stdout=subprocess.PIPE, text=True) as server:
            try:
                address = re.findall(r"http://\S+", next(iter(server.stdout or ())))[0]
                for title, path in (("The web page", ""), ("A job's page", f"job?name={job}")):
                    report(f"  {title}", lambda: expect(
                        job[:8].encode() in urllib.request.urlopen(address + path).read(), True), runs=5)
            finally:
                server.terminate()

    def backup(self, job: str) -> None:
        def restore() -> None:
            for replica in range(3):
                call([self.options.lazuli, "restore", "backup.db", "--data", self.cluster / f"data/replica{replica}"])
            call([self.options.lazuli, "cluster", "up", self.cluster])
            expect(self.lazuli("result", "--wait", job), b"kept")

        report("  backup", lambda: self.lazuli("backup", "backup.db"))
        call([self.options.lazuli, "cluster", "down", self.cluster])
        shutil.rmtree(self.cluster / "data")
        report(f"  From {os.path.getsize('backup.db') / 1e6:,.0f} MB, restoring until a result", restore)
        report("  The first jobs --last 50", lambda: self.lazuli("jobs", "--last=50"))
        call([self.options.lazuli, "cluster", "accept-loss", f"--cluster={self.cluster}"])
        os.remove("backup.db")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenes", nargs="+", choices="jobs sweeps files pipelines kernels urgent kept".split())
    parser.add_argument("--layout", type=Layout.parse, default=Layout(1, len(os.sched_getaffinity(0))), metavar="NxT")
    parser.add_argument("--rows", type=int, default=20_000, help="in the largest sweep that runs")
    parser.add_argument("--kept", type=int, default=100_000, help="jobs")
    parser.add_argument("--lazuli", type=Path, default=REPOSITORY / "build/bin/lazuli")
    options = parser.parse_args()
    options.lazuli = options.lazuli.resolve()
    print(f"{'Seconds on ' + str(options.layout):44} Command  Python")
    for scene in options.scenes:
        with (tempfile.TemporaryDirectory() as scratch,
              local_cluster(options.lazuli, Path(scratch) / "lab", options.layout, ["--node-memory=3G"]) as cluster):
            os.chdir(scratch)
            getattr(Scenes(options, cluster), scene)()
            os.chdir(REPOSITORY)


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        raise SystemExit(str(failure)) from None
