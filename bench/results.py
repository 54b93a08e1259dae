#!/usr/bin/python3
"""Times saving and reading a large file of text on a local cluster, beside short jobs, and checks its bytes.

A replica is killed a third of the way through the writing, and started again.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from contenders import Failure, Layout, call, local_cluster, memory_bytes

WRITER = """import qualified Data.ByteString.Char8 as B
import System.Environment
import System.IO
main = do
  [count] <- map read <$> getArgs
  block <- B.getContents
  withFile "text" WriteMode $ \\file -> mapM_ (\\n -> hPrint file n >> B.hPutStr file block) [1 .. count :: Int]
"""


def necklaces(count: int) -> bytes:
    """Lines as a search prints them: each shares most of its start with the last."""
    numbers = (number * 2654435761 % 509 + number * 512 for number in range(1 << 21, (1 << 21) + count))
    return "".join(f"{number:031b}\n" for number in numbers).encode()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=20)
    parser.add_argument("--lazuli", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/lazuli")
    options = parser.parse_args()
    block = necklaces(500_000)
    count = round(options.gigabytes * 1e9 / len(block))
    with (tempfile.TemporaryDirectory() as name,
          local_cluster(options.lazuli, Path(name) / "lab", Layout(2, 2), []) as cluster):
        folder = Path(name)
        (folder / "Main.hs").write_text(WRITER)
        (folder / "Short.hs").write_text("main = print 1")

        def lazuli(*words: str | Path) -> str:
            return call([options.lazuli, *words, f"--cluster={cluster}"], 900).stdout

        def pids() -> dict[str, int]:
            members = json.loads(call([options.lazuli, "cluster", "ps", cluster, "--json"]).stdout)
            return {member["name"]: member["pid"] for member in members}

        def run_short_jobs() -> None:
            while not is_over.wait(0.2):
                start = time.perf_counter()
                lazuli("run", folder / "Short.hs")
                short_seconds.append(time.perf_counter() - start)

        def restart_replica() -> None:
            os.kill(pids()["replica1"], signal.SIGKILL)
            time.sleep(1)
            call([options.lazuli, "cluster", "up", cluster])

        lazuli("run", folder / "Short.hs")
        is_over = threading.Event()
        short_seconds: list[float] = []
        helpers = [threading.Thread(target=run_short_jobs), threading.Timer(options.gigabytes, restart_replica)]
        try:
            for helper in helpers:
                helper.start()
            start = time.perf_counter()
            job = subprocess.run([options.lazuli, "submit", f"--cluster={cluster}", "--time-limit=900",
                                  folder / "Main.hs", "--", str(count)], input=block, stdout=subprocess.PIPE,
                                 check=True).stdout.decode().strip()
            lazuli("status", "--wait", job)
            saved = time.perf_counter()
            lazuli("result", job, "--output-dir", folder / "out")
            read = time.perf_counter()
        finally:
            is_over.set()
            for helper in helpers:
                helper.join()
        with (folder / "out/text").open("rb") as text:
            if any((text.readline(), text.read(len(block))) != (b"%d\n" % n, block) for n in range(1, count + 1)):
                raise Failure("WRONG ANSWER")
        megabytes = count * len(block) / 1e6
        stored = sum(file.stat().st_size for file in (cluster / "data/replica0").glob("store.db*")) / 1e6
        peak = max(memory_bytes(pid, "status", "VmHWM") for pid in pids().values()) / 1e6
        print(f"{megabytes:.0f} MB: saved at {megabytes / (saved - start):.0f} MB/s, read at "
              f"{megabytes / (read - saved):.0f} MB/s, {stored:.0f} MB on a replica, {peak:.0f} MB in the largest "
              f"server; the slowest of {len(short_seconds)} short jobs took {max(short_seconds):.2f} s")


if __name__ == "__main__":
    main()
