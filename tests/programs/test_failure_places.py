"""A bad index or a division by zero says where it is."""

import subprocess
import sys

import pytest
from programs import LAZULI, REPOSITORY

sys.path.append(str(REPOSITORY / "tests/cluster"))
from known_bugs import known_bug  # noqa: E402

PREAMBLE = """import Control.Exception
import Data.Array
import qualified Data.ByteString.Char8 as B
import Data.Fixed
import Data.List
import qualified Data.List.NonEmpty as N
import qualified Data.Map as M
import Data.Ratio
import qualified Data.Sequence as Seq
import qualified Data.Set as S
main = getContents >>= \\text -> let n = length text + 5 in
"""


@pytest.mark.parametrize("expression, detail", [
    ("Seq.index (Seq.singleton 'a') n", "position 5"),
    ("B.index (B.pack \"a\") n", "position 5"),
    ("B.head (B.drop n (B.pack \"a\"))", "empty"),
    ("S.elemAt n (S.singleton 'a')", "out of range"),
    ("S.findIndex n S.empty", "not in the map"),
    ("M.deleteAt n (M.singleton 'a' 'b')", "out of range"),
    ("1 % (n - 5)", "zero denominator"),
    ("1 / toRational (n - 5)", "zero denominator"),
    ("mod' 1 (fromIntegral (n - 5) :: Double)", "zero denominator"),
    ("index (0, 1) n", "5 is not in (0,1)"),
    ("listArray (0, 1) \"ab\" ! toInteger n", "5 is not in (0,1)"),
    ("genericIndex \"a\" n", "too large"),
    ("('a' N.:| []) N.!! n", "too large"),
    ("assert (n < 0) ()", "Assertion failed"),
])
def test_a_failure_starts_with_its_file_and_line(tmp_path, expression, detail):
    (tmp_path / "Main.hs").write_text(f"{PREAMBLE}  print ({expression})\n")
    done = subprocess.run([LAZULI, "eval", tmp_path / "Main.hs"], input="", capture_output=True, text=True, timeout=120)
    assert (done.returncode, "Main.hs:12: " in done.stderr, detail in done.stderr) == (1, True, True), done.stderr


@pytest.mark.parametrize("expression, detail", [
    ("digitToInt (chr (n + 115))", "not a digit"),
    ("intToDigit (n + 20)", "not a digit"),
    ("N.fromList [6 .. n]", "empty list"),
    *(pytest.param(*case, marks=known_bug("its failure has no place")) for case in [
        ("toEnum n :: Bool", "bad argument"),
        ("succ (n == 5)", "bad argument"),
        ("chr (-n)", "bad argument"),
        ("2 ^ (-n)", "Negative exponent"),
        ("shiftL n (-n)", "negative shift"),
        ("fromIntegral (-n) :: Natural", "underflow"),
        ('printf "%d %d" n :: String', "ended prematurely")]),
])
def test_a_bad_argument_says_where_it_is(tmp_path, expression, detail):
    (tmp_path / "Main.hs").write_text(
        "import Data.Bits; import Data.Char; import qualified Data.List.NonEmpty as N; import Numeric.Natural\n"
        f"import Text.Printf\nmain = getContents >>= \\text -> let n = length text + 5 in print ({expression})\n")
    done = subprocess.run([LAZULI, "eval", tmp_path / "Main.hs"], input="", capture_output=True, text=True, timeout=120)
    if detail not in done.stderr:
        pytest.fail(f"it did not fail as it should: {done.stderr}")
    assert "Main.hs:3: " in done.stderr


@pytest.mark.parametrize("instance, use", [
    ("instance Fractional (M a) where\n  M a / M b = M (head [a | b > 0])", "M 1 / M 0"),
    ("instance Foldable M where\n  maximum (M a) = head (drop a [])", "maximum (M 1 :: M Int)"),
])
def test_a_failure_in_a_programs_own_method_says_where_it_is_written(tmp_path, instance, use):
    (tmp_path / "Main.hs").write_text(
        f"newtype M a = M Int deriving Show\ninstance Num (M a)\n{instance}\nmain = print ({use})\n")
    done = subprocess.run([LAZULI, "eval", tmp_path / "Main.hs"], input="", capture_output=True, text=True, timeout=120)
    assert "Main.hs:4" in done.stderr


CALLERS = """import Control.Exception
import Data.Maybe
import GHC.Stack
inner, outer :: HasCallStack => Int -> Int
outer n = inner n
main = print (outer 1)
inner n = """
CHAIN = "  inner, called at Main.hs:5:11 in main:Main\n  outer, called at Main.hs:6:15 in main:Main\n"


def stack(name):
    return f"CallStack (from HasCallStack):\n  {name}, called at Main.hs:7:11 in main:Main\n{CHAIN}"


@pytest.mark.parametrize("body, message", [
    ('error "no"', "Main.hs:7: no\n" + stack("error")),
    ("undefined", "Main.hs:7: Prelude.undefined\n" + stack("undefined")),
    ("fromJust Nothing", "Main.hs:7: Maybe.fromJust: Nothing\n" + stack("fromJust")),
    ("assert (n < 0) n", "Main.hs:7: Assertion failed\n" + stack("assert")),
    ('withFrozenCallStack (error "no")', f"Main.hs:7: no\nCallStack (from HasCallStack):\n{CHAIN}"),
    ('errorWithoutStackTrace "no"', "no\n"),
    ('plain n\nplain n = error "no"', "Main.hs:8: no\n"),
    ("srcLocEndCol (snd (head (getCallStack callStack)))",
     "unsupported feature: where a call ends (`srcLocEndLine` and `srcLocEndCol`)\n"),
], ids=["error", "undefined", "fromJust", "assert", "frozen", "without", "unconstrained", "end"])
def test_a_failure_ends_with_the_callers_that_have_the_constraint(tmp_path, body, message):
    (tmp_path / "Main.hs").write_text(f"{CALLERS}{body}\n")
    done = subprocess.run([LAZULI, "eval", tmp_path / "Main.hs"], input="", capture_output=True, text=True, timeout=120)
    assert (done.returncode, done.stderr) == (1, f"lazuli: {message}")
