"""The compiler takes time in proportion to a program."""

from pathlib import Path

import compile_time
from known_bugs import known_bug
from programs import LAZULI


@known_bug("K27", "a definition is not cut where many variables are live", sometimes=True)
def test_k27_compiling_many_live_locals_takes_linear_time(tmp_path, monkeypatch):
    def processor_seconds(count):
        source = tmp_path / "Main.hs"
        source.write_text(compile_time.HEADER + compile_time.SHAPES["where-all-live"](count) + "\n")
        return compile_time.processor_seconds(source, limit=15)
    monkeypatch.setattr(compile_time, "COMPILER", Path(LAZULI).with_name("lazuli-compile"))
    assert processor_seconds(2500) < 12 * processor_seconds(250)
