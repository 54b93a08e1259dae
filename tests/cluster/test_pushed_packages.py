"""`push DIR` publishes all of a package, and the package keeps its own modules."""

import os
import subprocess

import pytest
from programs import LAZULI

COMMANDS = [["run", "--time-limit=60"], ["eval"]]


def constant(name, value):
    return f"module {name} (module {name}) where\nlimit, again :: Int\nlimit = {value}\nagain = {name}.limit\n"


@pytest.fixture
def package(program):
    """The module `top` gives the `limit` of `inner`, which the Cabal file lists in `field`."""
    def write(name, top, inner, value, field="other-modules", ending=".hs"):
        text = constant(inner, value)
        program(text if ending == ".hs" else "> " + text.replace("\n", "\n> "),
                f"{name}/{inner.replace('.', '/')}{ending}")
        program(f"module {top} (found) where\nimport qualified {inner}\nfound = {inner}.again\n", f"{name}/{top}.hs")
        return program(f"cabal-version: 2.2\nname: {name}\nversion: 1\nlibrary\n  exposed-modules: {top}\n"
                       f"  {field}: {inner}\n", f"{name}/{name}.cabal").parent
    return write


def test_hidden_modules_stay_their_packages_own(cluster, program, package, tmp_path):
    assert cluster.ok("push", package("routes", "Routes", "Config", 100)) == "routes:Config=1\nRoutes=1\n"
    cluster.ok("push", "--user=eve", package("rosters", "Rosters", "Config", 7, ending=".lhs"))
    cluster.ok("push", package("rates", "Rates", "Config", 5, field="x-unlisted"))
    main = program("import qualified Routes\nimport qualified Rosters\nimport qualified Rates\nimport Config\n"
                   "main = print [Routes.found, Rosters.found, Rates.found, limit]\n")
    assert "cannot find the module `Config`" in cluster.fails(1, *COMMANDS[0], main)
    program(constant("Config", 3), "Config.hs")
    for command in COMMANDS:
        assert cluster.ok(*command, main) == "[100,7,5,3]\n"

    job = cluster.submit("--time-limit=60", main)
    cluster.ok("push", package("routes", "Routes", "Config", 200))
    assert cluster.ok(*COMMANDS[0], main) == "[200,7,5,3]\n"
    assert cluster.ok(*COMMANDS[0], "--pin=Routes=1", main) == "[100,7,5,3]\n"
    cluster.ok("get", job, tmp_path / "again")
    environment = cluster.environment | {"PATH": f"{LAZULI.parent}:{os.environ['PATH']}"}
    assert subprocess.check_output([tmp_path / "again/run.sh", "-q"], env=environment, timeout=180) == b"[100,7,5,3]\n"
    cluster.ok("get", "routes:Config=2", tmp_path / "one")
    assert "limit = 200" in (tmp_path / "one/Config.hs").read_text()


@pytest.mark.parametrize("top, ending", [("Fetched", ".hs"), ("FetchedLiterate", ".lhs")])
def test_a_module_that_is_fetched_imports_what_is_beside_it(cluster, program, package, tmp_path, top, ending):
    folder = package(top.lower(), top, "Inner", 1, ending=ending)
    cluster.ok("push", folder)
    cluster.ok("get", top, tmp_path / "got")
    for name in (f"{top}.hs", f"Inner{ending}"):
        assert (tmp_path / "got" / name).read_text() == (folder / name).read_text()
    text = f"import {top}\nmain = print found\n"
    program(constant("Inner", 77), "got/Inner.hs")
    main = program(text, "got/Main.hs")
    assert cluster.ok(*COMMANDS[0], main) == "77\n"

    cluster.ok("get", cluster.submit("--time-limit=60", program(text)), tmp_path / "job")
    (tmp_path / f"job/{top}.hs").rename(tmp_path / f"got/{top}.hs")
    for words in ([*COMMANDS[0], main], ["push", tmp_path / "got"], ["push", tmp_path / f"got/{top}.hs"]):
        assert "remove its LAZULI_HIDDEN pragma" in cluster.fails(1, *words)


def test_a_module_that_its_package_has_since_hidden_is_not_taken_stale(cluster, program, package):
    cluster.ok("push", package("trails", "Trails", "Signs", 1, field="exposed-modules"))
    cluster.ok("push", package("trails", "Trails", "Signs", 2))
    for imports in ("import Signs", "import Trails\nimport Signs"):
        main = program(imports + "\nmain = print limit\n")
        for command in COMMANDS:
            assert "has since hidden it, as trails:Signs=2" in cluster.fails(1, *command, main)
        assert cluster.ok(*COMMANDS[0], "--pin=Signs=1", main) == "1\n"
    cluster.ok("push", package("trails", "Trails", "Signs", 3, field="exposed-modules"))
    assert cluster.ok(*COMMANDS[0], main) == "3\n"


def test_a_hidden_module_may_have_a_name_of_the_library(cluster, program, package):
    cluster.ok("push", package("shims", "Shims", "Data.Char", 4))
    main = program("import Shims\nimport Data.Char\nmain = print (found + ord 'a')\n")
    assert cluster.ok(*COMMANDS[0], main) == "101\n"


def test_what_a_package_imports_from_itself_is_not_replaced_in_silence(cluster, program, package):
    cluster.ok("push", package("walks", "Walks", "Steps", 1, field="exposed-modules"))
    main = program("import Walks\nmain = print found\n")
    own = program(constant("Steps", 2), "Steps.hs")
    both = program("import Walks\nimport Steps\nmain = print (found, limit)\n", "Both.hs")
    for command in COMMANDS:
        assert cluster.ok(*command, main) == "1\n"
        assert f"Walks=1 imports Steps=1, which clashes with the program's own {own}" in (
            cluster.fails(1, *command, both))
    own.unlink()

    assert cluster.ok("push", program(constant("Steps", 4), "alone/Steps.hs")) == "Steps=2\n"
    assert cluster.ok(*COMMANDS[0], both) == "(4,4)\n"
    cluster.ok("push", package("climbs", "Climbs", "Steps", 3, field="exposed-modules"))
    for command in COMMANDS:
        assert cluster.ok(*command, main) == "4\n"
        assert cluster.ok(*command, "--pin=Walks=1", main) == "1\n"
        assert "two pushes with a module Steps" in cluster.fails(1, *command, "--pin=Steps=3", main)


@pytest.mark.parametrize("name, meant", [("Depended", "Depended=1"), ("Numeric", "the library's Numeric")])
def test_a_file_does_not_replace_what_a_package_imports_from_elsewhere(cluster, program, name, meant):
    cluster.ok("push", program(constant("Depended", 1), "alone/Depended.hs"))
    program(f"module Beside{name} where\n", f"p/Beside{name}.hs")
    cluster.ok("push", program(f"module Uses{name} where\nimport {name}\n", f"p/Uses{name}.hs").parent)
    program(constant(name, 2), f"{name}.hs")
    main = program(f"import Uses{name}\nimport {name}\nmain = print 1\n")
    assert f"imports {meant}, which clashes" in cluster.fails(1, *COMMANDS[0], main)


def test_a_plain_folder_gives_every_module_under_it(cluster, program, tmp_path):
    names = ["Linked.In", "Main.Util", "Unlinked", "Étude"]
    (tmp_path / "plain").mkdir()
    (tmp_path / "elsewhere").mkdir()
    (tmp_path / "plain/Linked").symlink_to("../elsewhere")
    (tmp_path / "elsewhere/Back").symlink_to("../plain")
    for name in names:
        program(constant(name, 1), f"plain/{name.replace('.', '/')}.hs")
    program("this is no module", "plain/Main.hs")
    assert cluster.ok("push", tmp_path / "plain").split() == [f"{name}=1" for name in names]
    (tmp_path / "plain/Gone").symlink_to("../absent")
    assert "Gone is a link to nothing" in cluster.fails(1, "push", tmp_path / "plain")


def test_a_broken_link_is_not_passed_over_for_another_module(lazuli, program, tmp_path):
    (tmp_path / "Numeric.hs").symlink_to("absent")
    assert "Numeric.hs is a link to nothing" in lazuli.fails(1, "eval", program("import Numeric\nmain = print 1\n"))


def test_a_programs_own_prelude_is_the_implicit_one(lazuli, program):
    program("module Prelude (putStrLn, pi) where\nimport System.IO\npi = \"three\"\n", "Prelude.hs")
    assert lazuli.ok("eval", program("main = putStrLn pi\n")) == "three\n"
