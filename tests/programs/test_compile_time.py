"""LLVM is given nothing on which its time explodes."""

import re
import subprocess

from programs import LAZULI


def test_k27_a_long_run_of_arithmetic_is_cut_into_short_blocks(tmp_path):
    source = tmp_path / "Main.hs"
    source.write_text(
        "main = getContents >>= print . f . length\nf x0 = x1000 where\n"
        + "".join(f"  x{i + 1} = (x{i} * x{i // 2} + 1) `mod` {i + 2}\n" for i in range(1000))
    )
    values = [0]
    for i in range(1000):
        values.append((values[i] * values[i // 2] + 1) % (i + 2))

    def output(*command):
        return subprocess.run(command, input="", capture_output=True, text=True, timeout=120, check=True).stdout

    assert output(LAZULI, "eval", source) == f"{values[-1]}\n"
    blocks = re.split(r"\n(?=\S)", output(f"{LAZULI}-compile", source, "--dump", "llvm", "-o", tmp_path / "compiled"))
    assert 200 < max(block.count("\n") for block in blocks) < 2100
