"""-X and the C preprocessor, which act where the files are read."""

import pytest

CASE = "main = print ((\\case { 0 -> 1; n -> n }) 0)\n"


@pytest.mark.parametrize("name, start", [("Main.hs", "\ufeff"), ("Main.hs", "#!/bin/sh\r\n"), ("Main.lhs", "Hi\n\n> ")])
@pytest.mark.parametrize("more", [[], ["-X", "CPP"]])
def test_an_extension_is_turned_on_and_lines_keep_their_numbers(lazuli, program, name, start, more):
    assert lazuli.ok("eval", "-XLambdaCase", *more, program(start + CASE, name)) == "1\n"
    wrong = program(start + "main = absent\n", name)
    assert lazuli.fails(1, "eval", "-XLambdaCase", *more, wrong) == lazuli.fails(1, "eval", wrong)


def test_an_unknown_extension_is_named(lazuli, program):
    assert "the extension Arrows" in lazuli.fails(1, "eval", "-XArrows", program(CASE))
    assert "not the name" in lazuli.fails(2, "eval", "-X", "A #-}", program(CASE))


def test_a_pushed_module_keeps_its_extensions(cluster, program):
    module = program("module Cased where\n#define N 4\nf :: Int -> Int\nf = \\case _ -> N\n", "lib/Cased.hs")
    cluster.ok("push", "-XLambdaCase", "-XCPP", module)
    assert cluster.ok("run", "--time-limit=60", program("import Cased\nmain = print (f 0)\n")) == "4\n"


CABAL = """\ufeffcabal-version: 2.2
name: shapes
version: 1
flag fast
  default: False
common shared
  Default-Extensions: LambdaCase
Library
  import: shared
  -- exposed-modules: Absent
  exposed-modules:
      Shape,
      Shape.Area
  other-modules: Paths_shapes
  hs-source-dirs: src
  if flag(fast) || (os(windows) && impl(ghc >= 8)) || !impl(ghc >= 8.0 && < 10)
    hs-source-dirs: fast
  elif impl(ghc == 9.*)
    hs-source-dirs: plain
  else
    other-modules: Absent
test-suite tests
  other-modules: Absent
""".replace("\n", "\r\n")


def test_a_cabal_package_is_pushed_as_one_version(cluster, program):
    folder = program(CABAL, "shapes/shapes.cabal").parent
    program("module Shape where\nimport Shape.Area\nf = \\case () -> area\n", "shapes/src/Shape.hs")
    program("module Shape.Area where\narea = 'f'\n", "shapes/fast/Shape/Area.hs")
    area = program("module Shape.Area where\narea = 'p'\n", "shapes/plain/Shape/Area.hs")
    main = program("import Shape\nmain = print (f ())\n")
    assert cluster.ok("push", area) == "Shape.Area=1\n"
    for _ in range(2):
        assert cluster.ok("push", folder) == "Shape=2\nShape.Area=2\n"
    area.write_text("module Shape.Area where\narea = 'q'\n")
    assert cluster.ok("push", folder) == "Shape=3\nShape.Area=3\n"
    assert cluster.ok("run", "--time-limit=60", main) == "'q'\n"
    assert cluster.ok("run", "--time-limit=60", "--pin", "Shape=2", main) == "'p'\n"


def test_a_folder_with_one_bad_module_publishes_none(cluster, program):
    folder = program("module Good where\n", "plain/Good.hs").parent
    program("main = print 1\n", "plain/Setup.hs")
    program("module Other where\n", "plain/dist/Other.hs")
    bad = program("module Not.Good where\nx = absent\n", "plain/Not/Good.hs")
    assert "Good.hs:2:5" in cluster.fails(1, "push", folder)
    assert "Good" not in cluster.ok("modules")
    bad.write_text("module Not.Good where\n")
    assert cluster.ok("push", folder) == "Good=1\nNot.Good=1\n"


@pytest.mark.parametrize("text, message", [
    ("executable x\n", "no section `library`"), ("library\n exposed-modules: A\n", "no file for the module A"),
    ("library\n hs-source-dirs: ..\n", "outside the package"), ("library\n if what\n  x: y\n", "condition `what`"),
    ("common a\n import: a\nlibrary\n import: a\n", "no section `common a` before this one"),
], ids=["program", "missing", "outside", "condition", "cycle"])
def test_a_bad_cabal_file_is_refused(cluster, program, text, message):
    text = "cabal-version: 2.2\nname: bad\nversion: 1\n" + text
    assert message in cluster.fails(1, "push", program(text, "bad/bad.cabal").parent)


def test_a_comment_may_hold_a_null_byte(lazuli, program):
    assert lazuli.ok("eval", program("--\0\nmain = print 1 {- \0 -}\n")) == "1\n"


def test_only_the_programs_own_files_are_included(lazuli, program):
    outside = program("#define N 1\n", "outside.h")
    inside = program("#ifndef N\n#define N 2\none = 1\n\n\n#include \"own.h\"\n#endif\n", "src/own.h")
    inside.with_name("link.h").symlink_to(outside)
    for name in (outside, "../outside.h", "link.h"):
        main = program(f'#include "{name}"\nmain = print N\n', "src/Main.hs")
        assert "Main.hs:1: error: cannot find" in lazuli.fails(1, "eval", "-XCPP", main)
    assert lazuli.ok("eval", "-XCPP", "-i", outside.parent, main) == "1\n"
    assert lazuli.ok("eval", "-XCPP", program('#include "own.h"\nmain = print (N + one)\n', "src/Main.hs")) == "3\n"
    assert "Main.hs:2:8" in lazuli.fails(1, "eval", "-XCPP", program('#include "own.h"\nmain = no\n', "src/Main.hs"))


@pytest.mark.parametrize("text, message", [
    ("\n#error too old\n", "Main.hs:2: error: too old"), ("#if 1\n", "#if"), ("#iff\n", "no directive #iff"),
    ('#include "Main.hs"\n', "nested depth"), ("/*\n", "unterminated comment"),
    ("".join(f"#define A{i} A{i + 1} A{i + 1}\n" for i in range(40)) + "A0\n", "error"),
], ids=["error", "open", "unknown", "cycle", "comment", "growth"])
def test_a_wrong_directive_is_reported(lazuli, program, text, message):
    assert message in lazuli.fails(1, "eval", "-XCPP", program(text + "main = print 1\n"))
