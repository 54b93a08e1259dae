"""Pragmas, line ends and literate files mean what they mean to GHC 9.0.2."""

import pytest

WRAPS = "x = 2^64\nmain = print (x, x :: Int)\n"
LAZY = "main = print ((\\x -> 1) undefined)\n"
ANSWERS = {
    "an old spelling comes last": (
        "Main.hs", "{-# LANGUAGE NoMonomorphismRestriction #-}\n{-# OPTIONS_GHC -fmonomorphism-restriction #-}\n"
        + WRAPS, "(0,0)"),
    "a macro is no extension": ("Main.hs", "{-# OPTIONS_GHC -DN=a-XStrict #-}\n" + LAZY, "1"),
    "nor is an option's value": ("Main.hs", "{-# OPTIONS_GHC -optlo -XStrict #-}\n" + LAZY, "1"),
    "a lone CR in a comment": ("Main.hs", "main = do\n  print 1 -- c\r  print 2\n", "1"),
    "a tab in a bird track": ("Main.lhs", '> main = print "a\tb"\n', '"a       b"'),
    "prose about a block": ("Main.lhs", "\\begin{code} opens a block.\n\n> main = print 1\n", "1"),
    "the base file": ("Main.hs", "{-# LANGUAGE CPP #-}\nmain = putStrLn __BASE_FILE__\n", "Main.hs"),
}


@pytest.mark.parametrize("case", ANSWERS)
def test_a_program_gives_ghcs_answer(lazuli, program, case):
    name, text, answer = ANSWERS[case]
    assert lazuli.ok("eval", program(text, name)) == answer + "\n"


@pytest.mark.parametrize("options", [[], ["-XLambdaCase"]])
def test_a_file_may_end_all_of_its_lines_with_cr(lazuli, program, options):
    assert lazuli.ok("eval", *options, program("main = do\r  print 1 -- c\r  print 2\r")) == "1\n2\n"


def test_a_block_that_was_not_opened_is_not_dropped(lazuli, program):
    main = program("> main = print 1\n\n\\begin{code} % more\n    >> print 2\n\\end{code}\n", "Main.lhs")
    assert "Main.lhs:5:1: error" in lazuli.fails(1, "eval", main)


def test_ignoring_assertions_is_refused(lazuli, program):
    main = program("{-# OPTIONS_GHC -fignore-asserts #-}\nmain = print 1\n")
    assert "GHC's option `-fignore-asserts`" in lazuli.fails(1, "eval", main)
