"""An import of a pushed module does not move to another package in silence."""

import pytest
from known_bugs import known_bug


@pytest.fixture
def push(cluster, program):
    """Pushes a Cabal package. Each module's `value` is a number, or that of the module that is named."""
    def push_package(name, hidden=(), **modules):
        for module, value in modules.items():
            body = f"value = {value} :: Int" if isinstance(value, int) else (
                f"import qualified {value}\nvalue = {value}.value")
            program(f"module {module} where\n{body}\n", f"{name}/{module}.hs")
        exposed = " ".join(module for module in modules if module not in hidden)
        folder = program(f"cabal-version: 2.2\nname: {name}\nversion: 1\nlibrary\n  exposed-modules: {exposed}\n"
                         f"  other-modules: {' '.join(hidden)}\n", f"{name}/{name}.cabal").parent
        try:
            cluster.ok("push", folder)
        except AssertionError as problem:
            pytest.fail(f"not set up: {problem}")
        return folder
    return push_package


@pytest.fixture
def printing(program):
    def write(*modules):
        imports = "".join(f"import qualified {module}\n" for module in modules)
        return program(f"{imports}main = print [{', '.join(f'{module}.value' for module in modules)}]\n")
    return write


def test_a_copy_of_a_module_does_not_lead_into_another_package(cluster, push, printing):
    push("ferries", Ferry="Fare", Fare="Toll", Toll=1)
    push("barges", Barge="Fare", Fare="Toll", Toll=1)
    assert cluster.ok("eval", printing("Ferry")) == "[1]\n"
    push("barges", Barge="Fare", Fare="Toll", Toll=77)
    assert "Ferry=1 imports Toll=1 of its own package, but Toll=3" in cluster.fails(1, "eval", printing("Ferry"))
    assert cluster.ok("eval", printing("Barge")) == "[77]\n"


def test_a_pin_does_not_give_its_imports_to_another_package(cluster, push, printing):
    push("trams", Tram="Gauge", Gauge=1)
    push("trains", Train="Gauge", Gauge=77)
    words = ["eval", "--pin=Tram=1", printing("Tram", "Train")]
    assert "Train=2 imports Gauge=2 of its own package, but the pin Tram=1 needs Gauge=1" in cluster.fails(1, *words)
    push("trains", ["Gauge"], Train="Gauge", Gauge=77)
    assert cluster.ok(*words) == "[1,77]\n"


def test_a_pin_does_not_give_its_imports_to_a_later_push_of_its_package(cluster, push, printing):
    for value in (1000, 1):
        push("paces", ["Pace"], Stroll="Pace", Hike="Pace", Pace=value)
    words = ["eval", "--pin=Stroll=1", printing("Stroll", "Hike")]
    assert "the pin Stroll=1 needs paces:Pace=1" in cluster.fails(1, *words)
    assert cluster.ok("eval", "--pin=Hike=1", *words[1:]) == "[1000,1000]\n"


def test_an_import_follows_its_dependency_and_no_other_package(cluster, push, printing):
    push("globes", Globe="Datum", Datum=1)
    push("charts", Chart="Datum", Legend=0)
    push("globes", Globe="Datum", Datum=2, Pole=0)
    assert cluster.ok("eval", printing("Chart")) == "[2]\n"
    push("surveys", Survey="Datum", Datum=77)
    assert "Chart=1 imports Datum=1, but Datum=3 was pushed with a package that lacks Globe" in (
        cluster.fails(1, "eval", printing("Chart")))
    assert cluster.ok("eval", "--pin=Chart=1", printing("Chart")) == "[1]\n"


def test_a_file_that_is_pushed_alone_does_not_swap_a_hidden_import(cluster, push, printing):
    push("public", Depth=77)
    folder = push("dives", ["Depth"], Dive="Depth", Depth=1)
    assert "Dive=1 imports the hidden dives:Depth" in cluster.fails(1, "push", folder / "Dive.hs")
    assert cluster.ok("eval", printing("Dive")) == "[1]\n"


def test_a_package_of_one_module_does_not_replace_that_of_another(cluster, push, printing):
    push("kilns", Kiln="Heat", Heat=1)
    push("weather", Heat=77)
    cluster.fails(1, "eval", printing("Kiln"))


@known_bug("nothing links two pushes of a package that share no name")
def test_a_hidden_module_is_stale_though_the_pushes_share_no_name(cluster, push, printing):
    push("looms", Thread=1)
    push("looms", ["Thread"], Loom="Thread", Thread=2)
    cluster.fails(1, "eval", printing("Loom", "Thread"))
