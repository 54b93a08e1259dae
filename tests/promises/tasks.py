"""What the clients submit, and the outcome that each must have."""

import random
import re
from dataclasses import dataclass, field, replace
from pathlib import Path

from catalogue import FOLDER, workloads
from harness import ENDLESS
from programs import REPOSITORY
from stress import idiom_names, IDIOMS

HERE = Path(__file__).resolve().parent
MIXED = HERE / "Mixed.hs"
TANGLE = HERE / "Tangle.hs"
STATE = REPOSITORY / "tests/simulation/state/Main.hs"
COUNTERS = REPOSITORY / "tests/cluster/programs/Counters.hs"
OVERFLOW = REPOSITORY / "tests/simulation/Overflow.hs"
TANGLE_MEMORY = "128M"
# These last long enough for a fault to strike while their data is spread over the nodes.
LONGER = {
    "bigheap": "1000000 8 1 3",
    "dag": "100000 64 50000 1",
    "memo": "1000 300 600 30 1",
    "prover-check": "check 4000 4 1 40",
    "queens": "13 3",
}
# So do these, on the order of a second of one core each. A run takes as many from each group.
SHARING = {
    "probings": {"probe": "300000 300 5000", "roads": "100000 200 1500 1", "versions": "200000 8 400",
                 "decipher": "100000 96 500 1", "share-rounds": "rounds 1 6 5000", "cayley": "10 3 9 32 1"},
    "copies": {"memotrie": "3000 30", "memotable": "30000", "share-table": "table 1 8000 60000",
               "share-closures": "closures 1 1600 30000", "deephot": "16 1000 200000000",
               "multiplier": "2000 32 18 1"},
    "both": {"knots": "60000 100", "kalah": "7 80 1", "deartrie": "120 30 1000"},
    "wholes": {"spelling": "50000 200 2", "influence": "4 48 50", "joins": "50000 6000", "postings": "30000 120 0",
               "share-stream": "stream 1 20000 2000"},
    "exchanges": {"visited": "4 32", "bcayley": "17 2 11 32 1", "bsynth": "8 3 1", "bufferedtext": "100000"},
    "trees": {"gametree": "4 6 1500", "bchomp": "8 10 1000 1"},
    "kept": {"bsteiner": "16 11 8 100 1", "ramp": "400 5000", "alignment": "64 120 1"},
    "minimise": {"tsp": "16 1", "jobshop": "8 6 2", "maxclique": "150 80 1"},
    "st": {"rounds": "1 20 32 20 300000", "games": "6 6 16 20 300000", "tables": "1 3 16 500000 300000"},
}
TABLES = {"visited": "4 2", "protocol": "7 5", "puzzle": "20", "hot": "hot 500000 4", "heavy": "heavy 200000 4",
          "tail": "300"}
MEMOS = {"ones": "2000 30 24", "kalah": "9 2000"}
# Each keeps about 60 MB, so it spills on smaller nodes.
OVERFLOWS = {"kept": "kept 15 40", "lookups": "lookups 1200000 5", "forM": "forM 2500 12"}
# Rounds, width, size and work: from many rounds of small values to a few of large ones.
TANGLES = [(60, 40, 30, 100_000), (40, 8, 300, 600_000), (20, 24, 2000, 600_000), (10, 12, 20_000, 2_000_000),
           (4, 12, 100_000, 1_000_000)]


@dataclass(frozen=True)
class Task:
    name: str
    source: Path
    args: list
    input: bytes = b""
    right_output: bytes = field(default=b"", repr=False)  # If it fails, what it has printed by then.
    right_error: str = ""
    options: tuple = ()
    parts: tuple = ()  # The contents of its attached files, data and pinned modules.
    is_sweep: bool = False
    right_files: tuple = field(default=(), repr=False)  # Paths and contents.


def lines(items):
    return "".join(f"{item}\n" for item in items).encode()


def random_rows(count):
    return [random.Random(row).randbytes(2000).hex() for row in range(count)]


def mirror_of(rows):
    return Task(f"mirror-{len(rows)}", MIXED, ["mirror", "8"], lines(rows), lines(row[::-1] for row in rows))


def mirror(count):
    return mirror_of(random_rows(count))


def data_task(name, version, rows):
    return Task(f"data-{len(rows)}", MIXED, [f"file:{name}", "8"], right_output=lines(row[::-1] for row in rows),
                options=("--data", f"{name}={version}"), parts=(lines(rows),))


def attached(folder, count):
    """Mirrors a file, and then copies its input."""
    rows, path = random_rows(count), folder / f"rows-{count}"
    path.write_bytes(lines(rows))
    return Task(f"attached-{count}", MIXED, [f"file:{path}", "8"], b"input\n",
                lines(row[::-1] for row in rows) + b"input\n", options=("--file", path), parts=(lines(rows),))


def squares(mode, rows, error=""):
    text = lines(" ".join(str(n * n) for n in range(1000 * row, 1000 * row + 1000)) for row in range(1, rows + 1))
    return Task(f"{mode}-{rows}", MIXED, [mode, str(rows)], right_output=text, right_error=error)


def files(rows):
    task = squares("files", rows)
    mirrored = [row[::-1] + b"\n" for row in task.right_output.splitlines()]
    return replace(task, right_files=(("0", b"".join(mirrored[1::2])), ("1", b"".join(mirrored[::2]))))


def fed_task(job, source):
    """Mirrors that job's last file, or else its output."""
    path, text = source.right_files[-1] if source.right_files else ("", source.right_output)
    return Task(f"fed-{source.name}", MIXED, ["file:fed", "8"], options=("--data", f"fed=job:{job}/{path}".rstrip("/")),
                right_output=b"" if source.right_error else b"".join(row[::-1] + b"\n" for row in text.splitlines()),
                right_error=source.right_error)


TRIVIAL = mirror(2)
FAILING = Task("error", MIXED, ["error", "2"], right_output=lines([1]), right_error="item 2 is bad")


def mixed_tasks(folder):
    """The store's chunks are 1 MiB, so the tasks of 550 lines and of 200 rows take three each."""
    return [mirror(0), mirror(1), mirror(8), mirror(550), attached(folder, 3), attached(folder, 550),
            squares("squares", 2), squares("squares", 200), squares("slowly", 200), squares("exit", 20),
            files(2), files(200), squares("late", 200, "failed after writing"),
            Task("loop", MIXED, ["loop", "24"], right_error="<<loop>>"),
            Task("error", MIXED, ["error", "40"], right_output=lines(range(1, 40)), right_error="item 40 is bad"),
            Task("endless", ENDLESS[0], ENDLESS[2:], right_error="--cpu-limit", options=("--cpu-limit", "0.5"))]


def workload_task(workload, size):
    """The answer is GHC's."""
    case = workload.sizes[size]
    return Task(f"{workload.name}-{size}", workload.main, case.args, right_output=case.expected.encode())


def evaluated_task(lazuli, name, source, arguments):
    """The answer is `eval`'s."""
    args = arguments.split()
    return Task(name, source, args, right_output=lazuli.ok("eval", source, "--", *args).encode())


def tangle_task(lazuli, chance):
    """A few seeds need so much memory that a node would rightly give up. They are passed over."""
    while True:
        args = [str(number) for number in (chance.randrange(1 << 30), *chance.choice(TANGLES))]
        args += ["fail"] if chance.random() < 0.2 else []
        done = lazuli.call("eval", "--memory", TANGLE_MEMORY, TANGLE, "--", *args)
        error = done.stderr.decode().removeprefix("lazuli: ").strip()
        if "out of memory" not in error:
            assert "trap" in error if "fail" in args else done.returncode == 0, error
            return Task(f"tangle-{args[0]}", TANGLE, args, right_output=done.stdout, right_error=error)


def stamped_module(name, stamp):
    return f"module {name} where\nstamp :: Int\nstamp = {stamp}\n"


def pinned_task(folder, module, version, stamp, texts):
    """Prints the `stamp` that this version of the module was pushed with, and not that of the file beside it."""
    source = folder / f"{module}-{version}" / "Main.hs"
    source.parent.mkdir(exist_ok=True)
    source.write_text(f"import {module}\nmain = print stamp\n")
    source.with_name(f"{module}.hs").write_text(stamped_module(module, -1))
    return Task(f"pinned-{module}-{version}", source, [], right_output=lines([stamp]),
                options=("--pin", f"{module}={version}"), parts=tuple(text.encode() for text in texts))


def choose_tasks(lazuli, chance, options, folder):
    """The mixed and longer tasks, and as many of the other sorts as the options say. Attached files go in `folder`."""
    def some(names, count):
        return chance.sample(sorted(names), min(count, len(names)))

    known = workloads()
    programs = [(f"{name}-longer", known[name].main, arguments) for name, arguments in LONGER.items()]
    programs += [(f"{group}-{name}", STATE if group == "st" else known[name].main, cases[name])
                 for group, cases in SHARING.items() for name in some(cases, options.sharing)]
    programs += [("twins", HERE / "Twins.hs", f"{options.seed} 3 10000000"), ("floats", MIXED, "floats 12"),
                 ("kept-cousins", HERE / "Cousins.hs", f"{options.seed} 12 1000000"),
                 ("tangle-once-stuck", TANGLE, "60875732 10 12 20000 2000000")]
    tasks = mixed_tasks(folder) + [evaluated_task(lazuli, *program) for program in programs
                                   if re.search(options.tasks, program[0])]
    tasks += [tangle_task(lazuli, chance) for _ in range(options.tangles)]
    for size, count in (("small", options.small), ("medium", options.medium)):
        names = [name for name in known if size in known[name].sizes]
        tasks += [workload_task(known[name], size) for name in some(names, count)]
    idioms = random.Random(options.seed).sample(idiom_names(), min(3 * options.sharing, len(idiom_names())))
    programs = [(f"idiom-{name}", IDIOMS, f"{name} {options.seed} 8 20000") for name in idioms]
    programs += [("idiom-counters", COUNTERS, "10000 300 1000000")]
    for group, cases in (("tables", TABLES), ("memo", MEMOS), ("overflow", OVERFLOWS)):
        for name in random.Random(options.seed).sample(sorted(cases), min(2 * options.sharing, len(cases))):
            source = OVERFLOW if cases is OVERFLOWS else workloads(FOLDER.with_name(group))[name].main
            programs.append((f"{group}-{name}", source, cases[name]))
    tasks += [evaluated_task(lazuli, *program) for program in programs if re.search(options.tasks, program[0])]
    return [task for task in tasks if re.search(options.tasks, task.name)]
