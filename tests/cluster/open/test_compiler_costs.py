"""The compiler takes time in proportion to a program, and its code keeps no more alive than GHC's."""

from pathlib import Path

import compile_time
from known_bugs import known_bug
from programs import LAZULI
from stage import PROGRAMS


@known_bug("K23", "a top-level stream that only a loop reads lives as long as the job")
def test_k23_a_stream_is_freed_in_the_last_turn_of_a_loop_over_a_literal_list(lazuli):
    output = lazuli.ok("eval", "--memory=32M", PROGRAMS / "StreamInLoop.hs", "--", 5_000_000)
    assert output == "143\n36749239\n2500144502994\n"


@known_bug("K27", "a definition is not cut where many variables are live", sometimes=True)
def test_k27_compiling_many_live_locals_takes_linear_time(tmp_path, monkeypatch):
    def processor_seconds(count):
        source = tmp_path / "Main.hs"
        source.write_text(compile_time.HEADER + compile_time.SHAPES["where-all-live"](count) + "\n")
        return compile_time.processor_seconds(source, limit=15)
    monkeypatch.setattr(compile_time, "COMPILER", Path(LAZULI).with_name("lazuli-compile"))
    assert processor_seconds(2500) < 12 * processor_seconds(250)
