"""The compiler takes time in proportion to a program."""

import subprocess
from pathlib import Path

import compile_time
from known_bugs import known_bug
from programs import LAZULI


@known_bug("K27", "each call saves every pointer that is live, and such a definition is not cut")
def test_k27_many_live_pointers_take_code_in_proportion(tmp_path):
    def code_bytes(count):
        source = tmp_path / "Main.hs"
        source.write_text(
            f"main = getContents >>= print . f . toInteger . length\nf x0 = x{count} where\n"
            + "".join(f"  x{i + 1} = x{i} * x{i // 2} `mod` {i + 2}\n" for i in range(count))
        )
        subprocess.run([f"{LAZULI}-compile", source, "-o", tmp_path / "compiled"], check=True, timeout=120)
        return (tmp_path / "compiled").stat().st_size
    assert code_bytes(200) < 6 * code_bytes(50)


@known_bug("K27", "a definition is not cut where many variables are live", sometimes=True)
def test_k27_compiling_many_live_locals_takes_linear_time(tmp_path, monkeypatch):
    def processor_seconds(count):
        source = tmp_path / "Main.hs"
        source.write_text(compile_time.HEADER + compile_time.SHAPES["where-all-live"](count) + "\n")
        return compile_time.processor_seconds(source, limit=15)
    monkeypatch.setattr(compile_time, "COMPILER", Path(LAZULI).with_name("lazuli-compile"))
    assert processor_seconds(2500) < 12 * processor_seconds(250)
