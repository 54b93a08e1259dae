#!/usr/bin/python3
"""Records what GHC says of each name in the library, for test_conformance.py. Run it when the library gains a name.
Its arguments are the modules to probe again, which by default are all.

    conformance/types.tsv    module, name, fixity, type
    conformance/probes.tsv   module, name, a type without variables; for each combination of Probe.hs's arguments
                             a letter for how much of the result's text is defined; a digest of all that text
"""

import itertools
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator, Sequence

from programs import LAZULI, PROGRAMS

FOLDER = PROGRAMS / "conformance"
TYPES = FOLDER / "types.tsv"
PROBES = FOLDER / "probes.tsv"
Row = list[str]

# These have no GHC library of their own, or need not end, or have preconditions that the samples would break.
OWN_MODULES = ("Control.Kernel", "Control.Parallel.Memo", "Control.Parallel.Search", "Control.Parallel.Table",
               "Data.MemoTrie")
NOT_PROBED = re.compile(
    r"forever|until|m?fix|some|many|iterateUntil|unfold(r|l|Tree|Forest).*|from.*(Asc|Desc)List.*"
    r"|.*(Monotonic|Antitone)|floatToDigits|mergeWithKey|gcast.|catch|try|fromException|unsafe.*|trace.*"
)
# docs/library.md says how these differ.
DIFFERENT = re.compile(r".* (getN|n)umCapabilities .*")
# The samples are of the strict type with the same name.
UNSAMPLED_MODULES = ("Data.ByteString.Lazy", "Data.ByteString.Builder", "Data.Binary", "Data.Data",
                     "Data.Text.Lazy.Builder")
NO_SAMPLES = re.compile(r"forall|PrimState|MVector|Vector v")
MOST_ARGUMENTS = 4
VARIABLE = re.compile(r"(?<![\w'])(?!forall)[a-z_][\w']*")

# The types to put for a variable: by the first of its classes that is listed, or else by its number of arguments.
BY_CLASS = {
    "Floating|Fractional|RealFrac|RealFloat": ["Double"],
    "Monoid|Semigroup|MonadWriter": ["[Int]"],
    "IArray": ["UArray"],
    "Bifunctor": ["(,)"],
    "Arrow.*|Category": ["(->)"],
    "Foldable|Traversable": ["[]", "Maybe", "(Map Int)", "IntMap"],
    "Enum|Integral|Bits": ["Int", "Integer"],
}
BY_MONAD_CLASS = {
    "MonadState": ["(StateT Int [])", "(ReaderT Int (StateT Int Maybe))", "(RWST Int [Int] Int Maybe)"],
    "MonadReader": ["(ReaderT Int Maybe)", "(StateT Int (ReaderT Int Maybe))", "(RWST Int [Int] Int Maybe)"],
    "MonadWriter": ["(WriterT [Int] Maybe)", "(StateT Int (WriterT [Int] Identity))", "(MaybeT (WriterT [Int] []))"],
    "MonadError": ["(ExceptT Int [])", "(StateT Int (Either Int))"],
}
# Types whose name means something else in another module.
OWN_TYPES = {"Data.Vector": "Vector", "Data.Vector.Unboxed": "Vector", "Data.Text": "Text", "Data.Text.Lazy": "Text"}
BY_ARITY = {False: ["Int"], True: ["Maybe", "[]"]}


def rows_of(text: str) -> list[Row]:
    return [line.split("\t") for line in text.splitlines()]


def library() -> list[Row]:
    listing = subprocess.run([f"{LAZULI}-compile", "--list-library"], capture_output=True, text=True, check=True)
    return [row for row in rows_of(listing.stdout) if row[0] not in OWN_MODULES]


def split_type(text: str) -> tuple[list[str], str]:
    """The context, less what only says where a call is, and the rest."""
    *context, body = re.split(r" => (?![^(]*\))", text)
    return [one for one in context if one != "Located" and "CallStack" not in one], body


def without_families(text: str) -> str:
    """GHC's PrimState and Mutable are type families. The library has a functional dependency and a plain type."""
    text = re.sub(r"\(PrimState (\w+)\)|PrimState (\w+)", r"s_\1\2", text)
    return re.sub(r"PrimMonad (\w+)", r"InThread s_\1 \1", text).replace("Mutable Vector", "MVector")


def with_prefix_equalities(text: str) -> str:
    """As GHC's are recorded. A GADT's constructor has its equality in its result there."""
    text = re.sub(r"parameter \d ~ (\w+) => (.*) \w+$", r"\2 \1", text).replace("forall . ", "")

    def prefix(found: re.Match[str]) -> str:
        return " ".join([found[2], *(f"({side})" if " " in side else side for side in found.group(1, 3))])

    text = re.sub(r"(\w+(?: \w+)?) (:~:|~) (\w+(?: \w+)?)", prefix, text)
    return re.sub(r"\((:~: [^>]*)\) ->", r"\1 ->", text)


def canonical(text: str) -> str:
    """An unboxed number is an ordinary one here."""
    text = re.sub(r'IP "callStack" CallStack', "HasCallStack", text)
    context, body = split_type(without_families(with_prefix_equalities(text.replace("#", ""))))
    body = re.sub(r"\b([A-Z]\w*\.)+", "", body).replace("IOException", "IOError")
    names = list(dict.fromkeys(VARIABLE.findall(" ".join([body, *context]))))
    renamed = [VARIABLE.sub(lambda found: f"t{names.index(found[0])}", part) for part in [body, *context]]
    return " => ".join([*sorted(set(renamed[1:])), renamed[0]])


def choices(variable: str, context: list[str], body: str) -> list[str]:
    for name, types in BY_MONAD_CLASS.items():
        if any(re.fullmatch(rf"{name} \w+ {variable}", one) for one in context):
            return types
    if variable in ("m", "n") and re.search(r"\wT ", body):
        return ["Maybe", "Identity"]
    for classes, types in BY_CLASS.items():
        if any(re.match(rf"({classes}) {variable}( |$)", one) for one in context):
            return types
    return BY_ARITY[re.search(rf"(^|[(\[]|-> |, ){variable} [\w(\[]", body) is not None]


def instances(text: str) -> Iterator[str]:
    """A variable that is compared is also tried at Tie, which shows which of equal elements is chosen."""
    context, body = split_type(text)
    options = {name: choices(name, context, body) for name in VARIABLE.findall(body)}
    tied = {name: ["Tie"] for name in options if {f"Eq {name}", f"Ord {name}"} & set(context)}
    for types in [options, options | tied] if tied else [options]:
        for turn in range(max(map(len, types.values()), default=1)):
            yield VARIABLE.sub(lambda found: types[found[0]][turn % len(types[found[0]])], body)


def count_arguments(text: str) -> int:
    while (flatter := re.sub(r"\([^()]*\)", "", text)) != text:
        text = flatter
    return text.count("->")


def qualified(module: str, name: str) -> str:
    return f"({module}.{name})"


def probe_program(rows: Sequence[Row], statements: Sequence[str], *imports: str) -> str:
    """Each statement is on a line of its own, with {} for the results of its row."""
    form = "Strict" if rows[0][0].endswith("Strict") else "Lazy"
    lines = [f"import {module}" for module in ("Probe", *imports)]
    lines += [f"import Control.Monad.{monad}.{form} ({monad}T)" for monad in ("State", "Writer", "RWS")]
    lines += [f"import {module} ({name})" for module, name in OWN_TYPES.items() if module == rows[0][0]]
    lines += [f"import qualified {module}" for module in sorted({row[0] for row in rows} - {"Prelude"})]
    lines += [f"main = sequence_ [{', '.join(f'row{i}' for i in range(len(rows)))}]"]
    for i, (row, statement) in enumerate(zip(rows, statements)):
        lines.append(f"row{i} = " + statement.replace("{}", f"(probe ({qualified(row[0], row[1])} :: {row[2]}))"))
    return "\n".join(lines) + "\n"


def ghc(folder: str, source: str, *options: str) -> subprocess.CompletedProcess[str]:
    Path(folder, "Main.hs").write_text(source)
    command = ["ghc", "-v0", "-w", f"-i{FOLDER}", "-outputdir", ".", "Main.hs", *options]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True)


def record_types(names: list[Row]) -> str:
    imports = "".join(f"import qualified {module}\n" for module in sorted({row[0] for row in names}))
    pairs = ", ".join('("{}", "{}")'.format(row[0], row[1].replace("\\", "\\\\")) for row in names)
    with tempfile.TemporaryDirectory() as folder:
        source = f"import Describe\nimport Prelude\n{imports}describe [{pairs}]\nmain = pure ()\n"
        result = ghc(folder, source, "-XTemplateHaskell", "-dynamic")
    if result.returncode != 0:
        sys.exit(result.stderr)
    return result.stdout


def record_probes(rows: list[Row]) -> str:
    """Leaves out the rows that have no samples, or whose results cannot be shown."""
    with tempfile.TemporaryDirectory() as folder:
        while rows:
            labels = ["\\t".join(part.replace("\\", "\\\\") for part in row) for row in rows]
            source = probe_program(rows, [f'record "{label}" {{}}' for label in labels], "Record")
            result = ghc(folder, source, "-with-rtsopts=-M2g")
            if result.returncode == 0:
                return subprocess.run([f"{folder}/Main"], stdout=subprocess.PIPE, text=True, timeout=60).stdout
            first_line = source.count("\n") - len(rows) + 1
            refused = {int(line) - first_line for line in re.findall(r"^Main.hs:(\d+)", result.stderr, re.MULTILINE)}
            if min(refused, default=-1) < 0:
                sys.exit(result.stderr)
            rows = [row for i, row in enumerate(rows) if i not in refused]
    return ""


def probe_rows(types: list[Row]) -> Iterator[Row]:
    """A name that several modules export at one type is probed once, and once more in a strict form."""
    seen = set()
    for module, name, _, text in sorted(types, key=lambda row: row[0] != "Prelude"):
        if module in UNSAMPLED_MODULES:
            continue
        key = (name, canonical(text), module.endswith(".Strict"))
        if key not in seen and not NOT_PROBED.fullmatch(name) and count_arguments(text) <= MOST_ARGUMENTS:
            rows = ([module, name, one] for one in instances(text) if not NO_SAMPLES.search(text))
            yield from (row for row in rows if not DIFFERENT.fullmatch(" ".join(row)))
        seen.add(key)


def by_module(rows: Sequence[Row]) -> dict[str, list[Row]]:
    return {module: list(group) for module, group in itertools.groupby(sorted(rows), key=lambda row: row[0])}


def main() -> None:
    TYPES.write_text(record_types(library()))
    modules = by_module(list(probe_rows(rows_of(TYPES.read_text()))))
    chosen = [module for module in modules if module in sys.argv[1:] or not sys.argv[1:]]
    kept = [row for row in rows_of(PROBES.read_text()) if row[0] in modules and row[0] not in chosen]
    with ThreadPoolExecutor(max_workers=8) as pool:
        recorded = rows_of("".join(pool.map(record_probes, map(modules.__getitem__, chosen))))
    PROBES.write_text("".join("\t".join(row) + "\n" for row in sorted(kept + recorded)))


if __name__ == "__main__":
    main()
