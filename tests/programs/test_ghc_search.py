"""The searches that are shipped for GHC end as Lazuli's do."""

import subprocess

import pytest
from programs import LAZULI, REPOSITORY


def expect_of_both(tmp_path, search, code, text):
    source = tmp_path / "Main.hs"
    source.write_text(f"import Control.Parallel.Search\nmain = print ({search})\n")
    for command in ([LAZULI, "eval"], ["runghc", f"-i{REPOSITORY / 'ghc'}"]):
        done = subprocess.run([*command, source], input="", capture_output=True, text=True, timeout=300)
        assert (done.returncode, text in done.stdout + done.stderr) == (code, True), (command, done)


@pytest.mark.parametrize("bound, code, text", [("sum xs `div` length xs", 1, "divide by zero"), ("sum xs", 0, "[4,4]")])
def test_a_bound_that_fails_is_not_passed_over(tmp_path, bound, code, text):
    expect_of_both(tmp_path, f"minimise (\\xs -> {bound}) ((== 2) . length) (\\xs -> [xs ++ [4]]) []", code, text)


@pytest.mark.parametrize("children, code, text", [
    pytest.param('3 : 7 : error "the tail"', 0, "Just 7", id="after-the-winner"),
    pytest.param('3 : error "the tail"', 1, "the tail", id="before-any-solution"),
    pytest.param('3 : error "the bound" : [7]', 1, "the bound", id="a-bound"),
])
def test_a_failure_among_sorted_children_counts_at_the_cost_before_it(tmp_path, children, code, text):
    expect_of_both(tmp_path, f"minimiseSorted id (== 7) (\\n -> if n == 0 then {children} else []) 0", code, text)


@pytest.mark.parametrize("items, code, text", [
    pytest.param('[False, error "an element", True]', 0, "True", id="true-after-a-failure"),
    pytest.param('[sum [1 .. 3000000] < 0 || error "the slow one", error "the quick one"]',
                 1, "the slow one", id="leftmost"),
    pytest.param('(False : error "the tail")', 1, "the tail", id="the-tail"),
    pytest.param('(error "an element" : error "the tail")', 1, "an element", id="before-the-tail"),
])
def test_par_any_fails_only_without_a_true_element_and_then_as_the_leftmost(tmp_path, items, code, text):
    expect_of_both(tmp_path, f"parAny id {items}", code, text)
