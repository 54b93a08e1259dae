"""Each name in the library has GHC's fixity and type, and gives GHC's value wherever GHC gives one."""

import shutil
import subprocess
from pathlib import Path

import pytest
from conformance import FOLDER, PROBES, TYPES, by_module, canonical, library, probe_program, rows_of
from programs import LAZULI

PROBED = by_module(rows_of(PROBES.read_text()))


def test_fixities_and_types_are_ghcs() -> None:
    recorded = {(module, name): (fixity, canonical(text)) for module, name, fixity, text in rows_of(TYPES.read_text())}
    different = [
        f"{module}.{name}: {fixity} {canonical(text)}, but GHC has {recorded.get((module, name))}"
        for module, name, fixity, text in library()
        if (fixity, canonical(text)) != recorded.get((module, name))
    ]
    assert different == [], "if a name is new, run tests/programs/conformance.py"


@pytest.mark.parametrize("module", PROBED)
def test_is_as_lazy_as_ghc_with_the_same_values(module: str, tmp_path: Path) -> None:
    rows = PROBED[module]
    shutil.copy(FOLDER / "Probe.hs", tmp_path)
    statements = [f'print (digest (seen "{row[3]}" {{}}))' for row in rows]
    (tmp_path / "Main.hs").write_text(probe_program(rows, statements))
    result = subprocess.run([LAZULI, "eval", tmp_path / "Main.hs"], capture_output=True, text=True, timeout=300)
    digests = result.stdout.split()
    assert [row[1:3] for row, digest in zip(rows, digests) if digest != row[4]] == []
    assert result.returncode == 0, f"{rows[len(digests)][1:3]}: {result.stderr}"
