"""The workloads that the manifests of a folder describe."""

import json
from dataclasses import dataclass
from pathlib import Path

FOLDER = Path(__file__).resolve().parent / "workloads"
SIZES = ("small", "medium", "large", "huge")


@dataclass(frozen=True)
class Size:
    args: list[str]
    expected: str
    stdin: Path | None = None


@dataclass(frozen=True)
class Workload:
    name: str
    kind: str
    main: Path
    sizes: dict[str, Size]


def workloads(folder: Path = FOLDER) -> dict[str, Workload]:
    """Every workload, by name. An entry's folder is by default its name, and its kind the name of the set."""
    found = {}
    for manifest in sorted(folder.glob("*.json")):
        for entry in json.loads(manifest.read_text()):
            home = folder / entry.get("dir", entry["name"])
            sizes = {name: Size(size["args"], size["expected"], home / size["stdin"] if size.get("stdin") else None)
                     for name, size in entry["sizes"].items()}
            found[entry["name"]] = Workload(entry["name"], entry.get("kind", folder.name), home / "Main.hs", sizes)
    return found
