"""The manual and the library's test programs keep up with lib/."""

import re

import pytest
from conformance import PROBES, rows_of
from library_manual import MANUAL, exported_names, manual, public_modules
from programs import REPOSITORY, Program, find_programs


def all_modules(program: Program) -> str:
    files = program.stem.glob("*.hs") if program.stem.is_dir() else [program.source]
    return "\n".join(file.read_text(errors="replace") for file in files)


def test_manual_is_current() -> None:
    assert MANUAL.read_text() == manual(), "run tests/programs/library_manual.py"


@pytest.mark.parametrize("module", public_modules())
def test_every_function_is_used_by_a_program(module: str) -> None:
    sources = [all_modules(program) for program in find_programs() if program.follows_ghc]
    sources.append((REPOSITORY / "tests/cluster/programs/EveryWriter.hs").read_text())
    family = ".".join(module.split(".")[:2])
    imports = re.compile(rf"^import (qualified )?{re.escape(family)}\b", re.MULTILINE)
    text = "\n".join(source for source in sources if module == "Prelude" or imports.search(source))
    functions = [name.strip("()") for name in exported_names(module) if not name[0].isupper()]
    probed = {row[1] for row in rows_of(PROBES.read_text())}
    functions = [name for name in functions if name not in probed]
    assert [name for name in functions if not re.search(rf"(?<!\w){re.escape(name)}(?![\w'])", text)] == []
