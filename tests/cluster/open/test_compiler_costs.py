"""The compiler takes time in proportion to a program."""

from pathlib import Path

import compile_time
from known_bugs import TRIES, known_bug
from programs import LAZULI


@known_bug("a definition is not cut where many variables are live")
def test_compiling_many_live_locals_takes_linear_time(tmp_path, monkeypatch):
    def processor_seconds(count):
        source = tmp_path / "Main.hs"
        source.write_text(compile_time.HEADER + compile_time.SHAPES["where-all-live"](count) + "\n")
        return compile_time.processor_seconds(source, limit=15)
    monkeypatch.setattr(compile_time, "COMPILER", Path(LAZULI).with_name("lazuli-compile"))
    for _ in TRIES:
        for count in 1000, 250:
            assert processor_seconds(10 * count) < 12 * processor_seconds(count)
