"""One run on one machine: two users' clients work while the nemesis strikes, and the checker then judges.

    export PYTHONPATH=tests/cluster:tests/programs:bench
    python3 tests/promises/campaign.py FOLDER --seed 7 --decks 5 --nodes 6 --small 30

FOLDER gets the history and the logs. The seed fixes the choices, but not the timing.
"""

import argparse
import os
import random
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import checker
from curator import Curator
from harness import wait_for
from history import History
from lab import ISOLATE, Lab
from nemesis import Nemesis
from recorder import Recorder, add_load_options
from sweeper import Sweeper
from tasks import choose_tasks
from trespasser import Trespasser

USERS = ("first", "second")


def run(options, history):
    chance = random.Random(options.seed)
    lab = Lab(options.folder, options.nodes, options.threads.split(","), options.node_memory, history,
              options.own_disks)
    for member in lab.members:
        member.start()
    tasks = choose_tasks(lab.operator, chance, options, options.folder)
    wait_for(lab.is_whole, "the cluster to start")
    healed = threading.Event()
    recorders = [Recorder(lab.add_user(user), user, history, tasks, options.unfinished, healed.is_set)
                 for user in USERS]

    def rest():
        for recorder in recorders:
            recorder.catch_up()

    with ThreadPoolExecutor(len(recorders) + 1) as pool:
        loads = [pool.submit(recorder.work, options.clients, options.seed, Curator(recorder, options.seed).work,
                             Curator(recorder, f"{options.seed}-chains").keep_chaining,
                             Sweeper(recorder, f"{options.seed}-sweeps").work)
                 for recorder in recorders]
        trespasser = Trespasser(lab.operator, recorders[0])
        loads.append(pool.submit(trespasser.work))
        try:
            wait_for(lambda: all(recorder.known for recorder in recorders), "the first submissions")
            time.sleep(options.calm)
            Nemesis(lab, chance, recorders[0].submit_one, rest, trespasser.take_back).run(options.decks, options.faults)
            wait_for(lab.is_whole, "the cluster to heal")
        finally:
            healed.set()
        for load in loads:
            load.result()
    for member in lab.members:
        member.kill()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--threads", default="3,1", metavar="T,...", help="of the nodes, in turn")
    parser.add_argument("--node-memory", default="2G")
    parser.add_argument("--own-disks", action="store_true",
                        help="nodes spill and keep snapshots in FOLDER, which never fills, and share no folder")
    parser.add_argument("--calm", type=float, default=3, help="seconds of load before the first fault")
    parser.add_argument("--decks", type=int, default=1, help="how many times each kind of fault happens")
    parser.add_argument("--faults", default="", help="use only those whose names match this pattern")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    add_load_options(parser)
    options = parser.parse_args()
    if not options.isolated:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, *sys.argv, "--isolated"])
    options.folder.mkdir(parents=True)
    history = History(options.folder / "history.jsonl")
    try:
        run(options, history)
    finally:
        for name in ("backups", "disks"):
            shutil.rmtree(options.folder / name, ignore_errors=True)
    return checker.report(history.path, *options.folder.glob("*.log"))


if __name__ == "__main__":
    sys.exit(main())
