"""CPP gives what GHC's preprocessor gives, and no pragma that changes a program is passed over."""

import random
import re
import signal
import subprocess

import pytest
from harness import Lazuli

CPP = "{-# LANGUAGE CPP #-}\n"
NAMES = ["A", "B", "x", "y", "xy", "AB"]
OTHERS = ["p'", "'\"'", '"p q"', '"\\""', "'", "1", "1p", ".5", "é", "/**/", "/**/", "/* p */", "//", "##", "#p", " ",
          "\t", "\\\n ", "__LINE__", "__FILE__", "VERSION_base", "__GLASGOW_HASKELL__", "linux", "??/", "$q"]
CONDITIONS = ["if 'a' == 97", "if defined(A) && 1 << 2 > 3", "ifdef xy", "ifndef B", "if MIN_VERSION_base(4,15,1)",
              "if MIN_VERSION_GLASGOW_HASKELL(9,0,2,1)", "if -1 > 0u", "if linux_BUILD_OS", "if GIVEN == 2"]


def generated_lines(seed):
    """Each macro uses only those that come after it in NAMES, and F uses G, so none is recursive."""
    dice = random.Random(seed)

    def text(names, calls, depth=0):
        def part():
            if calls and depth < 2 and dice.random() < 0.25:
                arguments = (text(names, calls[1:], depth + 1) for _ in range(2))
                return f"{calls[0]}{dice.choice(['', ' '])}({','.join(arguments)})"
            chosen = dice.choice(OTHERS + 4 * names)
            return "" if depth and chosen in ("p'", "'") else chosen
        return "".join(part() + dice.choice([" ", " ", "+"]) for _ in range(dice.randint(1, 4)))

    lines = [f"#define F(p,q) p/**/q \"p\" {text(['p', 'q'], 'G')}", f"#define G(p,q) {text(['p', 'q'], '')} 'q'"]
    for _ in range(12):
        place = dice.randrange(len(NAMES))
        lines += dice.choice([
            [f"#undef {NAMES[place]}", f"#define {NAMES[place]} {text(NAMES[place + 1:], '')}"],
            [f"#{dice.choice(CONDITIONS)}", " " + text(NAMES, "FG"), "# else", " " + text(NAMES, "G"), "#endif"],
            [" " + text(NAMES, "FG")], [" G(x,", "  y) F(x,y)"]])
    return lines


def generated_module(seed):
    """All is in a comment, so it need not be Haskell."""
    lines = [CPP.strip(), "{-# OPTIONS_GHC -DGIVEN=2 #-}", f"module Macros{seed} where", "{- begin",
             *generated_lines(seed), "end -}"]
    if seed % 3:
        return f"Macros{seed}.hs", "\n".join(lines) + "\n"
    lines = [line.replace("\\\n", "").replace("\t", " ").replace("__FILE__", "") for line in lines]
    return f"Macros{seed}.lhs", "".join(f"{line}\n" if line[0] == "#" else f"> {line}\n" for line in lines)


def inside(file):
    lines = file.read_text().split("{- begin")[1].split("end -}")[0].splitlines()
    return [line for line in lines if line.strip() and not line.startswith(("# ", "{-# LINE"))]


def test_generated_texts_come_out_as_under_ghc(cluster, program, tmp_path):
    files = [program(text, f"macros/{name}") for name, text in map(generated_module, range(60))]
    subprocess.run(["ghc", "-E", *(file.name for file in files)], cwd=files[0].parent, check=True, timeout=180)
    main = program("".join(f"import {file.stem}\n" for file in files) + "main = return ()\n", "macros/Main.hs")
    job = cluster.submit("--time-limit=60", main)
    cluster.ok("result", "--wait", job)
    cluster.ok("get", job, tmp_path / "got")
    for file in files:
        assert inside(tmp_path / "got" / file.name) == inside(file.with_suffix(".hspp")), file.read_text()


@pytest.mark.parametrize("text, answer", [
    (CPP + "#define FAST 1\n#define STEP(m) step/**/m\nstep1 = 6\nstepFAST = 500\nmain = print (STEP(FAST))", "500"),
    (CPP + '#define CHECK(e) putStrLn ("e = " ++ show (e))\nmain = CHECK(length "abc")', 'length "abc" = 3'),
    ('{-# OPTIONS_GHC -cpp -DN=12 -DM -UM -DS="a b" #-}\n#ifdef M\n#error\n#endif\nmain = print (N, S)', '(12,"a b")'),
    ("{-# OPTIONS_GHC -fbang-patterns #-}\nf !x = 1\nmain = print (f 2)", "1"),
    (CPP + "main = print (__FILE__, __LINE__)", '("Main.hs",2)'),
], ids=["joined", "quoted", "options", "old spelling", "place"])
def test_a_program_gives_ghcs_answer(lazuli, program, text, answer):
    assert lazuli.ok("eval", program(text + "\n")) == answer + "\n"


@pytest.mark.parametrize("text", [
    'main = putStrLn (\'"\' : "one \\\n  \\two")', 'main = putStrLn "one \\ \n  \\two"',
    "main = print $ 1 -- \\\n  + 2",
], ids=["gap", "gap after a space", "comment"])
def test_a_join_of_lines_that_would_change_valid_haskell_is_refused(lazuli, program, text):
    assert re.search(r"Main.hs:2:\d+: error: under CPP", lazuli.fails(1, "eval", program(f"{CPP}{text}\n")))
    program(text + "\n", "a.h")
    assert re.search(r"a.h:1:\d+: error: under CPP", lazuli.fails(1, "eval", program(f'{CPP}#include "a.h"\n')))


def test_other_joins_are_as_under_ghc(lazuli, program):
    lines = ["#define A 1 \\", "  + 2", "-- /\\", "-- \\/", '{- "a \\', '  \\b" -}', "main = print (A, \\",
             '  "a\\\\', '  \\b")']
    assert lazuli.ok("eval", program(CPP + "\n".join(lines) + "\n")) == '(3,"ab")\n'


LITERATE = "# A heading\n\n> main = print $ sum [ 1\n#ifdef TESTING\n>   , 1000\n#endif\n>   , 2 ]\n"


def test_directives_count_among_bird_tracks(lazuli, program):
    main = program(LITERATE, "Main.lhs")
    assert lazuli.ok("eval", "-XCPP", main) == "3\n"
    assert "Main.lhs:4:1: error: this needs {-# LANGUAGE CPP #-}" in lazuli.fails(1, "eval", main)


@pytest.mark.parametrize("macro", ["__TIME__", "__DATE__", "__TIMESTAMP__"])
def test_a_programs_text_cannot_depend_on_the_clock(lazuli, program, macro):
    assert f'Main.hs:2: error: macro "{macro}"' in lazuli.fails(1, "eval", program(f"{CPP}main = putStrLn {macro}\n"))


@pytest.mark.parametrize("option", ["-main-is other", "-F -pgmF tool", "-pgmP cpphs", "-fplugin Tool"])
@pytest.mark.parametrize("before, after", [("\n\n", ""), (CPP + "#if 1\n", "#endif\n")], ids=["plain", "under cpp"])
def test_an_option_that_would_change_the_program_is_refused(lazuli, program, option, before, after):
    main = program(f"{before}{{-# OPTIONS_GHC {option} #-}}\n{after}main = print 1\nother = print 2\n")
    assert f"Main.hs:3:1: error: unsupported feature: GHC's option `{option.split()[0]}`" in (
        lazuli.fails(1, "eval", main))


def test_the_value_of_a_harmless_option_may_be_a_word_of_its_own(lazuli, program):
    options = "-optc -march=native -optl -pthread -pgmlo opt -with-rtsopts -N -optc -DA"
    text = f"{CPP}{{-# OPTIONS_GHC {options} #-}}\n#ifndef A\nmain = print 1\n#endif\n"
    assert lazuli.ok("eval", program(text)) == "1\n"


def test_every_size_and_alignment_is_ghcs(lazuli, program):
    headers = subprocess.check_output(["ghc", "--print-libdir"], text=True).strip() + "/include"
    macros = subprocess.check_output(["cpp", "-dM", f"{headers}/MachDeps.h"], text=True)
    names = re.findall(r"#define ((?:SIZEOF|ALIGNMENT)_\w+)", macros)
    main = program(f'{CPP}#include "MachDeps.h"\nmain = print [{", ".join(names)}]\n')
    assert names and lazuli.ok("eval", main) == subprocess.check_output(["runghc", main], text=True, timeout=180)


def test_nothing_of_a_file_outside_the_program_is_shown(lazuli, program):
    program("#error private words\n", "outside.h")
    message = lazuli.fails(1, "eval", program(CPP + '#include "../outside.h"\n', "src/Main.hs"))
    assert "Main.hs:2: error: cannot find ../outside.h" in message and "private" not in message


def test_it_needs_no_temporary_folder_and_a_caller_may_ignore_its_children(program, tmp_path):
    client = Lazuli(TMPDIR=tmp_path / "absent").start("eval", program(CPP + "main = print __LINE__\n"),
                                                      preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN))
    assert client.communicate(timeout=180) == (b"2\n", b"")
