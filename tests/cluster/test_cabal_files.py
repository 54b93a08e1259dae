"""`push` publishes what Cabal 3.4 would build, or refuses and names the line."""

import re
from itertools import count

import pytest

NUMBERS = count()
HEAD = "cabal-version: 3.0\nname: p\nversion: 1.2\n"
LIBRARY = "library\n  exposed-modules: @\n  build-depends: base\n"


def giving(value, top=""):
    return f'{top}module @ where\nv = "{value}"\n'


FOLDERS = {f"{name}/@.hs": giving(name) for name in ("right", "wrong")}
TESTING = '{-# LANGUAGE CPP #-}\nmodule @ where\n#if %s\nv = "right"\n#else\nv = "wrong"\n#endif\n'
INCLUDING = "{-# LANGUAGE CPP #-}\nmodule @ where\n#include %s\nv = V\n"
NEEDS_NEW = "  if flag(new)\n    build-depends: base >= 4.16\n"
FLAGGED = "flag new<\n" + LIBRARY + "  if flag(new)\n    cpp-options: -DNEW\n"
HEADERS = {"i/c.h": '#define V "right"\n', "wrong/c.h": '#define V "wrong"\n'}


def choosing(condition, flags=""):
    branches = "    hs-source-dirs: right\n  else\n    hs-source-dirs: wrong\n"
    return f"{flags}{LIBRARY}  if {condition}\n{branches}", FOLDERS


def with_component(condition, fields=NEEDS_NEW):
    return choosing(condition, f"flag new\nexecutable tool\n  main-is: tool.hs\n{fields}")


def defining(field, condition):
    return f"{LIBRARY}  {field}\n", {"@.hs": TESTING % condition}


BUILT = {
    "fields before conditions": (LIBRARY + "  if true\n    hs-source-dirs: wrong\n  hs-source-dirs: right\n", FOLDERS),
    "fields before imported conditions": (
        "common c\n  if true\n    hs-source-dirs: wrong\n"
        + LIBRARY.replace("\n", "\n  import: c\n  hs-source-dirs: right\n", 1), FOLDERS),
    "quotes": (LIBRARY + '  hs-source-dirs: "wrong not"\n', FOLDERS | {"wrong not/@.hs": giving("right")}),
    "no-break spaces": (LIBRARY + "  hs-source-dirs:\n\xa0\xa0\xa0\xa0right\n", FOLDERS),
    "braces": (LIBRARY + "  if false { hs-source-dirs: wrong }\n  else {\n hs-source-dirs: right\n}\n", FOLDERS),
    "braces in text": ("description:\n  a\n  {\n  }\n" + LIBRARY + "  hs-source-dirs: right\n", FOLDERS),
    "ranges": choosing("impl(ghc ^>= 9.0) && !impl(ghc ^>= 8.10 || == 9.0) && impl(ghc == 9.0.*)"),
    "a flag that the bounds turn": (
        "flag old\n" + LIBRARY + "  if flag(old)\n    build-depends: base < 4\n    hs-source-dirs: wrong\n"
        "  else\n    hs-source-dirs: right\n", FOLDERS),
    "a flag that an executable turns": with_component("!flag(new)"),
    "a flag that leaves an executable out": with_component(
        "!flag(new)", "  build-depends: base >= 4.16\n  if !flag(new)\n    buildable: False\n"),
    "an executable that is not built": with_component(
        "flag(new)", "  buildable: False\n  if flag(new)\n    build-depends: base >= 4.16\n"),
    "a test that no flag can mend": choosing(
        "flag(new)", "flag new\ntest-suite t\n  build-depends: base > 9, hspec > 2\n"),
    "a test whose flag is not the library's": choosing("true", f"flag new\ntest-suite t\n{NEEDS_NEW}"),
    "a manual flag with a bound on a pushed package": (
        "flag new\n  manual: True\n" + LIBRARY + "  if flag(new)\n    build-depends: q >= 2\n"
        "    hs-source-dirs: right\n", FOLDERS),
    "a lone CR": (LIBRARY + "  -- c\r  hs-source-dirs: right\n", FOLDERS),
    "headers": (
        LIBRARY + "  hs-source-dirs: a, wrong\n  include-dirs: i\n", HEADERS | {"a/@.hs": INCLUDING % '"c.h"'}),
    "headers in brackets": (
        LIBRARY + "  hs-source-dirs: wrong\n  include-dirs: i\n", HEADERS | {"wrong/@.hs": INCLUDING % "<c.h>"}),
    "ghc-options": defining('ghc-options: -O2 -Wall -DA -DB -UB -optP-DC=2 "-DD=1 + 2"',
                            "A && !defined B && C + D == 5"),
    "cpp-options": defining("cpp-options: -DA=3 -D B", "A == 3 && B"),
    "versions": defining("", "MIN_VERSION_p(1,2,0) && !MIN_VERSION_p(1,2,1) && defined CURRENT_PACKAGE_VERSION"),
    "only its dependencies": defining("", "defined MIN_VERSION_base && !defined MIN_VERSION_vector"),
    "an extension turned off": (
        LIBRARY + "  default-extensions: Strict, NoImplicitPrelude\n",
        {"@.hs": '{-# LANGUAGE NoStrict, ImplicitPrelude #-}\nmodule @ where\nv = (\\x -> "right") undefined\n'}),
    "an editor's file": (LIBRARY, {"@.hs": giving("right"), ".#p.cabal": ""}),
}

# The line that must be named ends with a mark.
REFUSED = {
    "a stray file": ("library\n  exposed-modules: @<\n  if true\n    hs-source-dirs: right\n", FOLDERS),
    "a flag that a test may turn": (f"{FLAGGED}test-suite t\n{NEEDS_NEW}", {}),
    "a flag that a benchmark may turn": (f"{FLAGGED}benchmark b\n{NEEDS_NEW}", {}),
    "a flag that a pushed package's version may turn": (FLAGGED + "    build-depends: q >= 2\n", {}),
    "either of two flags": (FLAGGED + "  if flag(other) && flag(new)\n    build-depends: base > 9\nflag other\n", {}),
    "another version of the library": (LIBRARY + "  build-depends: random < 1.2<\n", {}),
    "a generated module": ("library\n  exposed-modules: @<\n", {"@.y": ""}),
    "a filter": (LIBRARY + "  ghc-options: -F -pgmF tool<\n", {}),
    "a plugin": (LIBRARY + "  ghc-options: -fplugin=Tool<\n", {}),
    "a forced header": (LIBRARY + "  ghc-options: -optP-include -optPa.h<\n", {}),
    "a further folder": (LIBRARY + "  ghc-options: -iright<\n", {}),
    "mixins": (LIBRARY + "  mixins: base (Data.List as Data.Char)<\n", {}),
    "a renamed module": (LIBRARY + "  reexported-modules: Data.List as Lists<\n", {}),
    "not buildable": (LIBRARY + "  if os(linux)\n    buildable: False<\n", {}),
    "its own scripts": ("build-type: Configure<\n" + LIBRARY, {}),
    "an inner library": (LIBRARY + "  build-depends: inner<\nlibrary inner\n", {}),
    "a later language": (LIBRARY + "  default-language: GHC2021<\n", {}),
    "a late import": ("common c\n  ghc-options: -XStrict\n" + LIBRARY + "  import: c<\n", {}),
    "common modules": ("common c\n  exposed-modules: @<\nlibrary\n  import: c\n", {}),
    "a lone else": (LIBRARY + "  if false\n  x-field: 1\n  else<\n    ghc-options: -XStrict\n", {}),
    "a field without its colon": (LIBRARY + "  default-extensions Strict<\n", {}),
    "a field without its indent": (LIBRARY + "default-extensions: Strict<\n", {}),
    "a wide space": (LIBRARY + "\u2003\u2003default-extensions: Strict<\n", {}),
    "no-break spaces that Cabal misreads": (LIBRARY + "  if false\n\xa0\xa0default-extensions: Strict<\n", {}),
}


def write(program, text, files):
    """Returns the package's folder and a program that prints its value."""
    module = f"FromCabal{next(NUMBERS)}"
    for name, contents in files.items():
        program(contents.replace("@", module), "p/" + name.replace("@", module))
    return program(text.replace("@", module), "p/p.cabal").parent, program(f"import {module}\nmain = putStr v\n")


@pytest.mark.parametrize("case", BUILT)
def test_the_package_gives_cabals_answer(cluster, program, case):
    text, files = BUILT[case]
    folder, main = write(program, HEAD + text, files)
    cluster.ok("push", folder)
    assert cluster.ok("run", "--time-limit=60", main) == "right"


@pytest.mark.parametrize("case", REFUSED)
def test_what_would_be_built_otherwise_is_refused_with_its_line(cluster, program, case):
    text, files = REFUSED[case]
    before, after = (HEAD + text).split("<\n")
    folder, _ = write(program, f"{before}\n{after}", {"@.hs": giving("top")} | files)
    assert f"p.cabal:{len(before.splitlines())}:" in cluster.fails(1, "push", folder)


@pytest.mark.parametrize("text", ["package p\n  flags: +fast", "package *\n  ghc-options: -DA", "\nconstraints: p -a"])
def test_so_is_a_project_that_changes_the_code(cluster, program, text):
    harmless = "packages: .\nconstraints: q +a, p ==1.2\npackage q\n  flags: +fast\npackage p\n  ghc-options: -Wall\n"
    folder, _ = write(program, HEAD + LIBRARY, {"@.hs": giving("top"), "cabal.project": harmless})
    cluster.ok("push", folder)
    program(text, "p/cabal.project.local")
    assert "cabal.project.local:2:" in cluster.fails(1, "push", folder)


@pytest.mark.parametrize("name", ["cabal.project", "cabal.project.local"])
def test_the_nearest_project_above_the_package_counts(cluster, program, name):
    folder, _ = write(program, HEAD + LIBRARY, {"@.hs": giving("top")})
    program("packages: p\n", "cabal.project")
    program("packages: p\npackage p\n  flags: +fast\n", name)
    assert f"{name}:3:" in cluster.fails(1, "push", folder)
    program("packages: .\n", "p/cabal.project")
    cluster.ok("push", folder)


def test_a_project_may_lift_bounds_unless_they_turn_a_flag(cluster, program):
    project = {"cabal.project": "packages: .\nallow-newer: base\n"}
    cluster.ok("push", write(program, HEAD + LIBRARY, {"@.hs": giving("top")} | project)[0])
    text, files = BUILT["a flag that the bounds turn"]
    assert "cabal.project:2:" in cluster.fails(1, "push", write(program, HEAD + text, files | project)[0])


def test_a_package_for_hpack_is_not_taken_for_a_plain_folder(cluster, program):
    program("module Packed where\n", "p/Packed.hs")
    assert "hpack" in cluster.fails(1, "push", program("default-extensions: Strict\n", "p/package.yaml").parent)


def test_a_file_from_before_sections_describes_its_library_first(cluster, program):
    text = ("Name: p\nVersion: 1\nBuild-Depends: base\nExposed-Modules: @\nHs-Source-Dirs: right\n\n"
            "Executable: tool\nMain-Is: Tool.hs\nHs-Source-Dirs: wrong\nGhc-Options: -XTemplateHaskell\n")
    folder, main = write(program, text, FOLDERS)
    cluster.ok("push", folder)
    assert cluster.ok("run", "--time-limit=60", main) == "right"


def test_what_an_old_format_lacks_is_refused(cluster, program):
    text = HEAD.replace("3.0", ">= 1.10") + LIBRARY + "  if false\n  elif true\n    ghc-options: -XStrict\n"
    assert "cabal-version: 2.2" in cluster.fails(1, "push", write(program, text, {"@.hs": giving("top")})[0])


def test_the_version_of_a_pushed_package_is_not_guessed(cluster, program):
    text, files = defining("build-depends: split", "defined MIN_VERSION_split\n#if MIN_VERSION_split(0,2,0)\n#endif")
    message = cluster.fails(1, "push", write(program, HEAD + text, files)[0])
    assert re.search(r"\.hs:4: error: .*the version of split is not known", message)


@pytest.mark.parametrize("text", [
    "common c0\n" + "".join(f"common c{n + 1}\n import: c{n}, c{n}\n" for n in range(60)) + "library\n import: c60\n",
    "".join(f"flag f{n}\n" for n in range(60)) + LIBRARY
    + "".join(f"  if flag(f{n}) || true\n    build-depends: base < 1\n" for n in range(60)),
    LIBRARY + "  if " + "(" * 100000 + "\n", "library {" + "if true {" * 100000,
], ids=["imports", "flags", "brackets", "braces"])
def test_a_file_that_would_take_for_ever_is_refused(cluster, program, text):
    assert "p.cabal:" in cluster.fails(1, "push", write(program, HEAD + text, {})[0])


@pytest.mark.parametrize("text", [
    "cabal-version: >=1.8\nname: p\nversion: 1\nlibrary\n  exposed-modules: @\n  default-extensions: Strict\n",
    "name: p\nversion: 1\nbuild-depends: base\nexposed-modules: @\n\ndefault-extensions: Strict\n"])
def test_extensions_that_cabal_ignores_in_an_old_format_are_refused(cluster, program, text):
    files = {"@.hs": giving("top")}
    assert "p.cabal:6:" in cluster.fails(1, "push", write(program, text, files)[0])
    cluster.ok("push", write(program, text.replace("default-", ""), files)[0])


@pytest.mark.parametrize("versions, is_new", [
    ("==1.10.*", True), (">=1.9.2", True), (">=1.8 && >=1.10", True), ("<2 && >1.10", True), ("1.12", True),
    ("\n  1.12", True), (">=1.10 || >=1.8", False), (">=1.12 || <1.2", False), (">1.8", False)])
def test_the_format_is_the_lower_bound_of_its_range(cluster, program, versions, is_new):
    text = f"name: p\nversion: 1\ncabal-version: {versions}\n{LIBRARY}  default-extensions: Strict\n"
    folder = write(program, text, {"@.hs": giving("top")})[0]
    if is_new:
        cluster.ok("push", folder)
    else:
        assert "cabal-version: 1.10" in cluster.fails(1, "push", folder)
