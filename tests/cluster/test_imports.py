"""Where imports come from: pins, folders and pushed modules."""

import pytest

COMMANDS = ["run", "eval"]


def constant(name, value):
    return f"module {name} where\nscale :: Int\nscale = {value}\n"


def scaling(name, util):
    return f"module {name} where\nimport {util}\nf :: Int -> Int\nf = (* scale)\n"


def printing(expression, *modules):
    return "".join(f"import {module}\n" for module in modules) + f"main = print ({expression})\n"


@pytest.mark.parametrize("command", COMMANDS)
def test_a_pin_comes_before_a_file(cluster, program, command):
    name = f"Beside{command}"
    for value in (1, 2):
        cluster.ok("push", program(constant(name, value), f"{name}.hs"))
    program("this is no module", f"{name}.hs")
    main = program(printing("scale", name))
    assert cluster.ok(command, f"--pin={name}=1", main) == "1\n"
    assert "has no version 99" in cluster.fails(1, command, f"--pin={name}=99", main)


@pytest.mark.parametrize("command", COMMANDS)
def test_a_pin_fixes_the_modules_imports(cluster, program, command):
    util, middle, lib = f"Util{command}", f"Middle{command}", f"Lib{command}"
    cluster.ok("push", program(constant(util, 10), "away/A.hs"))
    cluster.ok("push", program(f"module {middle} (scale) where\nimport {util}\n", "away/A.hs"))
    cluster.ok("push", program(scaling(lib, middle), "away/Lib.hs"))
    cluster.ok("push", program(constant(util, 20), "away/A.hs"))
    main, pin = program(printing("f 1", lib)), f"--pin={lib}=1"
    assert cluster.ok(command, main) == "20\n"
    assert cluster.ok(command, pin, main) == "10\n"
    assert cluster.ok(command, pin, f"--pin={util}=1", main) == "10\n"
    assert f"{lib}=1 needs {util}=1, but {util}=2 needs" in cluster.fails(1, command, pin, f"--pin={util}=2", main)

    program(constant(util, 7), f"{util}.hs")
    assert cluster.ok(command, pin, main) == "10\n"
    both = program(printing("f scale", lib, util), "Both.hs")
    assert f"{util}.hs" in cluster.fails(1, command, pin, both)
    program(constant(util, 10), f"{util}.hs")
    assert f"add --pin {util}=1" in cluster.fails(1, command, pin, both)
    assert cluster.ok(command, pin, f"--pin={util}=1", both) == "100\n"

    for _ in range(2):
        assert cluster.ok("push", program(scaling(lib, middle), "away/Lib.hs")) == f"{lib}=2\n"
    assert cluster.ok(command, f"--pin={lib}=2", main) == "20\n"


def test_a_file_cannot_replace_the_library_under_a_pin(cluster, program):
    text = "module Sorting where\nimport Data.List\nf = sort [2, 1 :: Int]\n"
    cluster.ok("push", program(text, "away/A.hs"))
    program("module Data.List where\nsort = id\n", "Data/List.hs")
    main = program(printing("f", "Sorting", "Data.List"))
    assert "the library's Data.List" in cluster.fails(1, "run", "--pin=Sorting=1", main)


def test_a_module_cannot_be_pinned_twice(cluster, program):
    assert "both 1 and 2" in cluster.fails(2, "run", "--pin=A=1", "--pin=A=2", program(printing("1")))


@pytest.mark.parametrize("command", COMMANDS)
def test_folders_are_searched_in_order_after_the_files_own(cluster, program, command):
    first, second = (program(constant("Far", value), f"{value}/Far.hs").parent for value in (1, 2))
    main = program(printing("scale", "Far"))
    assert cluster.ok(command, "-i", first, "-i", second, main) == "1\n"
    assert cluster.ok(command, f"-i{second}:{first}", main) == "2\n"
    program(constant("Far", 3), "Far.hs")
    assert cluster.ok(command, "-i", first, main) == "3\n"
    cluster.fails(2, command, "-i", first / "missing", main)
