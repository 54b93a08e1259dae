"""How often a function of a Float differs from GHC's, which calls the C library's."""

import ctypes
import subprocess

import pytest
from programs import LAZULI

MOST_IN_A_THOUSAND = 4  # What release 0.3.0 promised.


@pytest.mark.parametrize("name", ["sqrt", "sin", "tan", "asin", "atan"])
def test_few_results_differ_from_the_c_librarys(tmp_path, name):
    (tmp_path / "Main.hs").write_text(
        f"main = mapM_ (\\i -> print (realToFrac ({name} (i / 1024 :: Float)) :: Double)) [1 .. 1000]\n")
    done = subprocess.run([LAZULI, "eval", tmp_path / "Main.hs"], input="", capture_output=True, text=True,
                          timeout=120, check=True)
    function = getattr(ctypes.CDLL("libm.so.6"), name + "f")
    function.argtypes, function.restype = [ctypes.c_float], ctypes.c_float
    results = zip(range(1, 1001), done.stdout.split(), strict=True)
    assert sum(float(text) != function(i / 1024) for i, text in results) <= MOST_IN_A_THOUSAND
