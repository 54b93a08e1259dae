"""Programs that end under `ghc -O`, in little memory."""

import subprocess

import pytest
from known_bugs import known_bug
from programs import LAZULI
from stage import setting_up


def output_of(source, given):
    return subprocess.run([LAZULI, "eval", "--memory=64M", source], input=given, capture_output=True, text=True,
                          timeout=120).stdout


@known_bug("evaluating an Eval takes its steps")
def test_seq_on_a_strategys_result_evaluates_nothing(program):
    source = program("import Control.Parallel.Strategies\nmain = readLn >>= \\n -> print (rseq (1 `div` n) `seq` n)\n")
    with setting_up():
        assert output_of(source, "1") == "1\n"
    assert output_of(source, "0") == "0\n"


@known_bug("these functions make their vectors")
@pytest.mark.parametrize("function", ["U.tail", "U.cons 1", "U.slice 1 2", "(U.singleton 1 U.++)"])
def test_the_head_of_a_pipeline_needs_no_vector(program, function):
    source = program("import qualified Data.Vector.Unboxed as U\n"
                     f"main = readLn >>= \\n -> print (U.head ({function} (U.enumFromN (0 :: Int) n)))\n")
    with setting_up():
        assert output_of(source, "5") == "1\n"
    assert output_of(source, "50000000") == "1\n"
