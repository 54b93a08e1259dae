"""A refused push lists each module's first error, and `--skip-unsupported` publishes the others."""

import pytest

CABAL = """cabal-version: 2.2
name: {name}
version: 1.2
flag old--base
  default: False
  manual: True
library
  build-depends: base
  exposed-modules: {exposed}
  other-modules: Inner Paths_{name}
  if flag(old--base) -- A comment.
    buildable: False
"""
MODULES = {
    "Pure": "import Data.Version\nimport Paths_{name}\nanswer = showVersion version",
    "Threads": "import Control.Concurrent",
    "Typo": "x = not 'x'",
    "Inner": "y = undefinedName",
    "Outer": "import Inner",
    "Far": "import {name}.Outer",
}


def write_package(program, name):
    prefix = name.capitalize()
    for module, text in MODULES.items():
        whole = module if module == "Inner" else f"{prefix}.{module}"
        text = text.format(name=prefix if module == "Far" else name)
        program(f"module {whole} where\n{text}\n", f"{name}/{whole.replace('.', '/')}.hs")
    program(f"{{-# LANGUAGE TemplateHaskell #-}}\nmodule {prefix}.Splice where\n", f"{name}/{prefix}/Splice.hs")
    exposed = [f"{prefix}.{module}" for module in [*MODULES, "Splice"] if module != "Inner"]
    return program(CABAL.format(name=name, exposed=" ".join(exposed)), f"{name}/{name}.cabal").parent


def test_a_refusal_lists_every_error_and_takes_no_name(cluster, program):
    message = cluster.fails(1, "push", write_package(program, "listed"))
    for part in ["Threads.hs:2:8: error: unsupported feature: threads", "Typo.hs:2:9: error: type mismatch",
                 "`undefinedName` is not in scope", "the extension TemplateHaskell",
                 "need those: Listed.Far Listed.Outer\n", "2 of 8 modules compile", "--skip-unsupported"]:
        assert part in message
    assert "Listed" not in cluster.ok("modules")
    cluster.ok("push", "--user=eve", program("module Listed.Pure where\n", "Other.hs"))


def test_the_rest_is_published_and_an_import_gives_the_reason(cluster, program):
    folder = write_package(program, "partial")
    for _ in range(2):
        result = cluster.call("push", "--skip-unsupported", folder)
        assert result.returncode == 0
        assert sorted(result.stdout.split()) == [b"Partial.Pure=1", b"partial:Paths_partial=1"]
        assert [line.split(": ")[0] for line in result.stderr.decode().splitlines()] == [
            f"skipped {name}" for name in ["Partial.Far", "Partial.Outer", "Partial.Splice", "Partial.Threads",
                                           "Partial.Typo", "partial:Inner"]]
    assert "Partial.Typo" not in cluster.ok("modules")
    for command in ["run", "eval"]:
        assert cluster.ok(command, program("import Partial.Pure\nmain = putStrLn answer\n")) == "1.2\n"
        for module, reason in [("Threads", "unsupported feature: threads"), ("Far", "`undefinedName` is not in scope")]:
            message = cluster.fails(1, command, program(f"import Partial.{module}\nmain = pure ()\n"))
            assert f"Main.hs:1:8: error: the module `Partial.{module}` was skipped" in message and reason in message

    assert cluster.ok("push", program("module Partial.Typo where\nx = 1\n", "partial/Partial/Typo.hs")) == \
        "Partial.Typo=2\n"
    assert cluster.ok("run", program("import Partial.Typo\nmain = print x\n")) == "1\n"


def test_a_plain_folders_modules_that_cannot_be_read_are_skipped(cluster, program):
    program("{-# LANGUAGE TemplateHaskell #-}\nmodule Plain.Splice where\n", "plain/Plain/Splice.hs")
    program('module Plain.Open where\nx = "abc\n', "plain/Plain/Open.hs")
    folder = program("module Plain.Sound where\n", "plain/Plain/Sound.hs").parents[1]
    assert "the extension TemplateHaskell" in cluster.fails(1, "push", folder)
    assert cluster.ok("push", "--skip-unsupported", folder) == "Plain.Sound=1\n"


@pytest.mark.parametrize("text", ["", "x = y"])
def test_a_name_of_the_library_is_skipped_with_its_importers(cluster, program, text):
    program(f"module Data.Void where\n{text}\n", "own/Data/Void.hs")
    program("module Voids where\nimport Data.Void\n", "own/Voids.hs")
    folder = program("module Solid where\n", "own/Solid.hs").parent
    assert cluster.ok("push", "--skip-unsupported", folder).startswith("Solid=")
    assert "was skipped" in cluster.fails(1, "run", program("import Voids\nmain = pure ()\n"))


def test_nothing_is_pushed_if_nothing_compiles(cluster, program):
    folder = program("module Hopeless where\nx = y\n", "hopeless/Hopeless.hs").parent
    assert "0 of 1 modules compile" in cluster.fails(1, "push", "--skip-unsupported", folder)


def test_equations_of_two_packages_must_agree_in_a_job(cluster, program):
    def push(user, name, body):
        text = f"{{-# LANGUAGE TypeFamilies #-}}\nmodule {name} where\n{body}\n"
        cluster.ok("push", f"--user={user}", program(text, f"pushed/{name}.hs"))
    push("ada", "Family", "type family F a")
    push("bob", "Into", "import Family\ntype instance F () = Int\ninto :: Int -> F ()\ninto = id")
    push("eve", "Out", "import Family\ntype instance F () = String\nout :: F () -> String\nout = id")
    assert cluster.ok("run", program("import Into\nmain = print (into 1)\n")) == "1\n"
    both = program("import Into\nimport Out\nmain = putStrLn (out (into 1))\n")
    assert "conflicts with the one at" in cluster.fails(1, "run", both)
