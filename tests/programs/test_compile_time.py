"""LLVM is given nothing on which its time explodes."""

import re
import subprocess

from programs import LAZULI


def output(*command):
    return subprocess.run(command, input="", capture_output=True, text=True, timeout=120, check=True).stdout


def test_a_long_run_of_arithmetic_is_cut_into_short_blocks(tmp_path):
    source = tmp_path / "Main.hs"
    source.write_text(
        "main = getContents >>= print . f . length\nf x0 = x1000 where\n"
        + "".join(f"  x{i + 1} = (x{i} * x{i // 2} + 1) `mod` {i + 2}\n" for i in range(1000))
    )
    values = [0]
    for i in range(1000):
        values.append((values[i] * values[i // 2] + 1) % (i + 2))
    assert output(LAZULI, "eval", source) == f"{values[-1]}\n"
    blocks = re.split(r"\n(?=\S)", output(f"{LAZULI}-compile", source, "--dump", "llvm", "-o", tmp_path / "compiled"))
    assert 200 < max(block.count("\n") for block in blocks) < 2100


def test_many_live_pointers_take_code_in_proportion(tmp_path):
    def code_bytes(count):
        source = tmp_path / "Main.hs"
        source.write_text(
            f"main = getContents >>= print . f . toInteger . length\nf x0 = x{count} where\n"
            + "".join(f"  x{i + 1} = x{i} * x{i // 2} `mod` {i + 2}\n" for i in range(count))
        )
        subprocess.run([f"{LAZULI}-compile", source, "-o", tmp_path / "compiled"], check=True, timeout=120)
        return (tmp_path / "compiled").stat().st_size
    assert code_bytes(200) < 6 * code_bytes(50)


def test_locals_in_slots_outlive_collections_and_no_longer(tmp_path):
    """Each step collects while many large numbers are live. The streams would not fit if a dead slot kept one."""
    count, modulus = 150, 10**40 + 9
    source = tmp_path / "Main.hs"
    source.write_text(
        "{-# LANGUAGE BangPatterns #-}\nmain = getContents >>= \\text -> print [f (2 + toInteger (length text))]\n"
        "{-# NOINLINE stream #-}\nstream :: Int -> Integer -> [Integer]\nstream n x = take n (iterate' x)\n"
        "  where iterate' !y = y : iterate' (y + 1)\n{-# NOINLINE final #-}\nfinal = last :: [Integer] -> Integer\n"
        "{-# NOINLINE f #-}\nf x0 = let\n  !long = stream 5000000 x0\n"
        + "".join(
            f"  !x{i + 1} = final {'long' if i == 100 else f'(stream 4000 x{i})'} * x{i // 2} `mod` {modulus}\n"
            for i in range(count)
        )
        + f"  in {' + '.join(f'x{i}' for i in range(count + 1))}\n"
    )
    values = [2]
    for i in range(count):
        values.append((values[0] + 4999999 if i == 100 else values[i] + 3999) * values[i // 2] % modulus)
    assert "alloca" in output(f"{LAZULI}-compile", source, "--dump", "llvm", "--only", "Main.f")
    assert output(LAZULI, "eval", "--memory", "64M", source) == f"[{sum(values)}]\n"


def test_a_constructor_of_255_fields_derives_ix_and_traversable(tmp_path):
    source = tmp_path / "Main.hs"
    source.write_text(f"""
import Data.Ix
data T a = T{" a" * 255} deriving (Eq, Ord, Ix, Functor, Foldable, Traversable)
{{-# NOINLINE make #-}}
make x y n = T x{" n" * 253} y
main = do
  n <- length <$> getContents
  let bounds = (make n n 1, make (n + 1) (n + 2) 1)
  print [(sum t, index bounds t, inRange bounds t) | t <- range bounds]
  traverse (\\x -> print x >> return (x + 1)) (make 7 8 n) >>= print . sum
""")
    places = ",".join(f"({253 + x + y},{3 * x + y},True)" for x in range(2) for y in range(3))
    assert output(LAZULI, "eval", source).split() == [f"[{places}]", "7", *["0"] * 253, "8", "270"]
