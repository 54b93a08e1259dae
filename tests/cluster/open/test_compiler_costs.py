"""The compiler takes time in proportion to a program, and its code does no work twice."""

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


@known_bug("user-29", "the list is fused into a loop that is taken to run once")
def test_user_29_a_named_list_that_a_repeated_action_walks_is_computed_once(program):
    source = program("""
import Control.Monad
import Debug.Trace
main = do
  n <- length <$> getContents
  let primes = filter (\\k -> trace "work" (all ((/= 0) . mod k) [2 .. k - 1])) [n + 100 .. n + 109]
  replicateM_ (n + 5) (forM_ primes print)
""")
    done = subprocess.run([LAZULI, "eval", source], input=b"", capture_output=True, timeout=120, check=True)
    assert done.stderr.decode().splitlines().count("work") == 10
