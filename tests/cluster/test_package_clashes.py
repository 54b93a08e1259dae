"""A job has one whole push of each package, and an import does not move to another package in silence."""

import shutil

import pytest


def module_text(module, value):
    """Its `value` is a number, or that of the module that is named."""
    body = f"value = {value} :: Int" if isinstance(value, int) else f"import qualified {value}\nvalue = {value}.value"
    return f"module {module} where\n{body}\n"


@pytest.fixture
def package(program):
    def write(name, hidden=(), needs="base", fields="", version="1", **modules):
        exposed = " ".join(module for module in modules if module not in hidden)
        folder = program(f"cabal-version: 2.2\nname: {name}\nversion: {version}\n"
                         f"library\n  exposed-modules: {exposed}\n"
                         f"  other-modules: {' '.join(hidden)}\n  build-depends: base, {needs}\n  {fields}\n",
                         f"{name}/{name}.cabal").parent
        for earlier in folder.glob("*.hs"):
            earlier.unlink()
        for module, value in modules.items():
            program(module_text(module, value), f"{name}/{module}.hs")
        return folder
    return write


@pytest.fixture
def push(cluster, package):
    def push_package(*names, **modules):
        folder = package(*names, **modules)
        cluster.ok("push", folder)
        return folder
    return push_package


@pytest.fixture
def printing(program):
    def write(*modules):
        imports = "".join(f"import qualified {module}\n" for module in modules)
        return program(f"{imports}main = print [{', '.join(f'{module}.value' for module in modules)}]\n")
    return write


def test_a_package_keeps_its_own_modules_though_another_has_their_names(cluster, push, printing):
    push("ferries", Ferry="Fare", Fare="Toll", Toll=1)
    push("barges", Barge="Fare", Fare="Toll", Toll=77)
    assert cluster.ok("eval", printing("Ferry")) == "[1]\n"
    assert cluster.ok("eval", printing("Barge")) == "[77]\n"
    assert "two pushes with a module Fare" in cluster.fails(1, "eval", printing("Ferry", "Barge"))


def test_a_pin_does_not_give_its_imports_to_another_package(cluster, push, printing):
    push("trams", Tram="Gauge", Gauge=1)
    push("trains", Train="Gauge", Gauge=77)
    words = ["eval", "--pin=Tram=1", printing("Tram", "Train")]
    assert "two pushes with a module Gauge" in cluster.fails(1, *words)
    push("trains", ["Gauge"], Train="Gauge", Gauge=77)
    assert cluster.ok(*words) == "[1,77]\n"


def test_a_pin_of_one_module_takes_its_whole_push(cluster, push, printing):
    for value in (1000, 1):
        push("paces", ["Pace"], Stroll="Pace", Hike="Pace", Pace=value)
    words = ["eval", "--pin=Stroll=1", printing("Stroll", "Hike")]
    assert cluster.ok(*words) == cluster.ok(*words, "--pin=Hike=1") == "[1000,1000]\n"
    assert "the pins conflict" in cluster.fails(1, *words, "--pin=Hike=2")


def test_an_import_follows_its_dependency_and_no_other_package(cluster, push, printing):
    push("globes", Globe="Datum", Datum=1)
    push("charts", needs="globes", Chart="Datum", Legend=0)
    push("globes", Globe="Datum", Datum=2, Pole=0)
    assert cluster.ok("eval", printing("Chart")) == "[2]\n"
    push("surveys", Survey="Datum", Datum=77)
    assert cluster.ok("eval", printing("Chart")) == "[2]\n"
    push("globes", Globe=0)
    assert "Chart=1 imports Datum=1, but Datum=3 was pushed with the package surveys" in (
        cluster.fails(1, "eval", printing("Chart")))
    assert cluster.ok("eval", "--pin=Chart=1", printing("Chart")) == "[1]\n"


def test_a_file_that_is_pushed_alone_does_not_swap_a_hidden_import(cluster, push, printing, program):
    push("public", Depth=77)
    folder = push("dives", ["Depth"], Dive="Depth", Depth=1)
    cluster.ok("push", folder / "Dive.hs")
    copy = program(module_text("Dive", "Depth"), "alone/Dive.hs")
    assert "the hidden dives:Depth" in cluster.fails(1, "push", copy)
    assert cluster.ok("eval", printing("Dive")) == "[1]\n"


def test_a_package_of_one_module_does_not_replace_that_of_another(cluster, push, printing):
    push("kilns", Kiln="Heat", Heat=1)
    push("weather", Heat=77)
    assert cluster.ok("eval", printing("Kiln")) == "[1]\n"
    for job in (("Kiln", "Heat"), ("Heat", "Kiln")):
        assert "Add --pin Heat=1," in cluster.fails(1, "eval", printing(*job))
        assert cluster.ok("eval", "--pin=Heat=1", printing(*job)) == "[1,1]\n"


def test_a_hidden_module_is_stale_though_the_pushes_share_no_name(cluster, push, printing):
    push("looms", Thread=1)
    push("looms", ["Thread"], Loom="Thread", Thread=2)
    assert "has since hidden it, as looms:Thread=2" in cluster.fails(1, "eval", printing("Loom", "Thread"))
    assert "/" not in cluster.ok("modules")


def test_a_module_is_not_stale_for_another_packages_hidden_one(cluster, push, printing):
    push("spools", Yarn=1)
    push("mills", ["Yarn"], Mill="Yarn", Yarn=2)
    assert cluster.ok("eval", printing("Mill", "Yarn")) == "[2,1]\n"


def test_a_dropped_module_is_stale_until_another_package_has_it(cluster, push, printing):
    push("forges", Anvil=1)
    push("forges", Forge=2)
    assert "the package forges does not expose it" in cluster.fails(1, "eval", printing("Anvil"))
    assert cluster.ok("eval", "--pin=Anvil=1", printing("Anvil")) == "[1]\n"
    assert "two pushes of forges" in cluster.fails(1, "eval", "--pin=Anvil=1", printing("Anvil", "Forge"))
    push("smithies", Anvil=3)
    push("forges", needs="smithies", Forge="Anvil")
    assert cluster.ok("eval", printing("Anvil", "Forge")) == "[3,3]\n"


def test_a_package_does_not_import_what_it_drops(cluster, push, package):
    push("wells", Well="Rope", Rope=1)
    assert "now hides or drops" in cluster.fails(1, "push", package("wells", Well="Rope"))


def test_an_import_does_not_follow_a_package_that_has_all_the_modules_of_its_own(cluster, push, printing):
    push("tides", Tide=1)
    push("ports", needs="tides", Port="Tide")
    push("moons", Tide=77, Moon=0)
    assert cluster.ok("eval", printing("Port")) == "[1]\n"
    push("ports", needs="moons", Port="Tide")
    assert cluster.ok("eval", printing("Port")) == "[77]\n"


def test_a_renamed_package_is_not_mixed_with_what_it_was(cluster, push, printing):
    push("canoes", Canoe="Paddle", Paddle=1)
    push("kayaks", ["Paddle"], Canoe="Paddle", Paddle=2)
    assert "two pushes with a module Canoe" in cluster.fails(1, "eval", printing("Canoe", "Paddle"))


def test_a_push_imports_only_from_its_build_depends(cluster, push, package, printing, program):
    push("metres", Unit=1)
    push("yards", Unit=77)
    for needs, message in [("base", "yards, which is not in `build-depends`"),
                           ("metres, yards", "yards exposes it too")]:
        assert message in cluster.fails(1, "push", package("rulers", needs=needs, Ruler="Unit"))
    nameless = program(module_text("Unit", 78), "plain/Unit.hs")
    for other in (nameless, nameless.parent):
        cluster.ok("push", other)
        push("rulers", needs="metres", Ruler="Unit")
        assert cluster.ok("eval", printing("Ruler")) == "[1]\n"


def test_or_from_what_those_export_again(cluster, push, printing):
    push("seeds", Seed=1)
    push("plants", needs="seeds", fields="reexported-modules: seeds:Seed", Plant=0)
    push("gardens", needs="plants", Garden="Seed")
    push("seeds", Seed=2)
    assert cluster.ok("eval", printing("Garden")) == "[2]\n"


def test_an_import_of_no_package_does_not_move_to_one_that_is_not_needed(cluster, push, printing, program):
    cluster.ok("push", program(module_text("Ink", 1), "alone/Ink.hs"))
    push("pens", Pen="Ink")
    push("squids", Ink=77)
    assert "the package squids" in cluster.fails(1, "eval", printing("Pen"))


def test_two_users_packages_of_one_name_are_two(cluster, push, package, printing):
    push("tools", Hammer=1)
    assert cluster.ok("push", "--user=eve", package("tools", Saw=2)) == "Saw=1\n"
    assert cluster.ok("eval", printing("Hammer", "Saw")) == "[1,2]\n"
    assert "is of eve's package tools" in cluster.fails(1, "push", package("sheds", needs="tools", Shed="Saw"))
    cluster.fails(1, "push", "--user=ian", package("sheds", needs="tools", Shed="Saw", Bench="Hammer"))
    cluster.ok("push", "--user=ian", package("sheds", needs="tools", Shed="Saw"))


def test_a_files_new_import_of_a_hidden_name_is_of_its_own_package(cluster, push, package, program, printing):
    push("open", Slope=77)
    folder = push("hills", ["Slope"], Hill=0, Ridge="Slope", Slope=1)
    assert "is the hidden hills:Slope" in cluster.fails(1, "push", folder / "Slope.hs")
    cluster.ok("push", program(module_text("Hill", 2), "alone/Hill.hs"))
    package("hills", ["Slope"], Hill="Slope", Peak="Slope", Slope=1)
    assert "the hidden hills:Slope" in cluster.fails(1, "push", program(module_text("Hill", "Slope"), "alone/Hill.hs"))
    package("hills", ["Slope"], Hill="Slope", Ridge="Slope", Peak="Slope", Slope=1)
    for file in (folder / "Hill.hs", folder / "Peak.hs"):
        cluster.ok("push", file)
    assert cluster.ok("eval", printing("Hill", "Peak")) == "[1,1]\n"


def test_a_file_of_a_package_is_pushed_as_a_part_of_it(cluster, push, printing, program):
    push("ovens", Oven="Flame", Flame=1)
    push("lamps", fields="cpp-options: -DBRIGHT", Lamp="Flame", Flame=1)
    file = program("{-# LANGUAGE CPP #-}\nmodule Flame where\nvalue :: Int\n"
                   "#ifdef BRIGHT\nvalue = 2\n#else\nvalue = 77\n#endif\n", "lamps/Flame.hs")
    for _ in range(2):
        assert cluster.ok("push", file) == "Flame=3\n"
    assert cluster.ok("eval", printing("Lamp")) == "[2]\n"
    assert cluster.ok("eval", printing("Oven")) == "[1]\n"
    cluster.ok("push", file.with_name("Lamp.hs"))
    assert cluster.ok("eval", printing("Lamp", "Flame")) == "[2,2]\n"


def test_the_library_does_not_stand_in_for_another_package(cluster, package, program):
    def dice(needs):
        package("dice", needs=needs, Die=0)
        return program("module Die where\nimport Data.List\nimport System.Random\n", "dice/Die.hs").parent
    assert "could be of own-random" in cluster.fails(1, "push", dice("own-random"))
    cluster.ok("push", dice("random, unused"))


def test_a_push_is_refused_if_a_pushed_package_is_out_of_its_bounds(cluster, push, package, printing):
    push("bolts", version="2.0", Bolt=2)
    for bound in ("<2", "==2", "^>=1.9", ">=1 && <2 || >2.0", "=={1.0, 2.1}", ">=1, bolts <2"):
        for value in ("Bolt", 0):
            message = cluster.fails(1, "push", package("gates", needs=f"bolts {bound}", Gate=value))
            assert "gates.cabal:7: " in message and "bolts-2.0" in message
    for bound in (">2", "==2.*", "^>=2.0", "(<1 ||\n    >=2) && <3", "-any"):
        push("gates", needs=f"bolts {bound}", Gate="Bolt")
    assert cluster.ok("eval", printing("Gate")) == "[2]\n"


def test_a_push_is_refused_if_it_is_out_of_the_bounds_of_a_package_that_it_imports(cluster, push, package):
    push("grain", Grain=1)
    push("flour", needs="grain <2", Flour=0)
    push("grain", version="2", Grain=77)
    bread = package("bread", needs="flour, grain", Bread="Grain", Crust="Flour")
    assert "flour.cabal:7: " in cluster.fails(1, "push", bread)


def test_an_import_follows_its_dependency_only_within_its_bounds(cluster, push, printing):
    push("clocks", ["Tick"], Clock="Tick", Tick=1)
    push("towers", needs="clocks <2", Tower="Clock")
    push("clocks", ["Tick"], version="1.1", Clock="Tick", Tick=2)
    assert cluster.ok("eval", printing("Tower")) == "[2]\n"
    push("clocks", ["Tick"], version="2", Clock="Tick", Tick=77)
    assert "towers.cabal:7: `build-depends` has clocks <2" in cluster.fails(1, "eval", printing("Tower"))
    assert cluster.ok("eval", "--pin=Tower=1", printing("Tower")) == "[1]\n"
    assert cluster.ok("eval", "--pin=Clock=2", printing("Tower")) == "[2]\n"
    assert "remove the pin Clock=3" in cluster.fails(1, "eval", "--pin=Clock=3", printing("Tower"))
    push("towers", needs="clocks <3", Tower="Clock")
    assert cluster.ok("eval", printing("Tower")) == "[77]\n"


def test_a_bound_is_not_met_by_a_module_with_no_version(cluster, push, package, program):
    cluster.ok("push", program(module_text("Wick", 77), "plain/Wick.hs").parent)
    assert "candles.cabal:7: " in cluster.fails(1, "push", package("candles", needs="wicks <2", Candle="Wick"))
    push("candles", needs="wicks", Candle="Wick")


def test_one_file_does_not_give_its_siblings_the_next_version(cluster, push, package):
    push("cups", Cup=1, Saucer=77)
    assert "Saucer=1 was pushed with cups-1" in (
        cluster.fails(1, "push", package("cups", version="2", Cup=2, Saucer=2) / "Cup.hs"))


def test_the_librarys_version_is_not_given_for_a_pushed_package_of_its_name(cluster, push, package):
    push("parallel", version="9", Parallels=77)
    assert "means the library's version" in cluster.fails(1, "push", package("bars", needs="parallel", Bar="Parallels"))
    push("bars", needs="parallel", Bar=0)


def test_a_folder_is_not_mixed_with_the_cabal_package_that_it_became(cluster, push, package, printing, program):
    program(module_text("Mast", 1), "plain/Mast.hs")
    oar = program(module_text("Oar", 77), "plain/Oar.hs")
    cluster.ok("push", oar.parent)
    assert "two pushes with a module Mast" in cluster.fails(1, "push", package("yachts", Mast="Oar"))
    push("yachts", Mast=2)
    assert "add --pin Oar=1" in cluster.fails(1, "eval", printing("Mast", "Oar"))
    assert cluster.ok("eval", "--pin=Oar=1", printing("Mast", "Oar")) == "[1,77]\n"
    cluster.ok("push", oar)
    assert cluster.ok("eval", printing("Mast", "Oar")) == "[2,77]\n"


def test_a_file_gets_no_stranger_for_a_module_of_its_own_package(cluster, push, package, program):
    cluster.ok("push", program(module_text("Hinge", 77), "alone/Hinge.hs"))
    doors = package("doors", Door="Hinge", Knob=0, Hinge=1)
    for user in ("operator", "bob"):
        assert "its package's own Hinge" in cluster.fails(1, "push", "--user", user, doors / "Door.hs")
    cluster.ok("push", "--user=bob", doors / "Knob.hs")
    assert "push doors again" in cluster.fails(1, "push", package("halls", needs="doors", Hall="Hinge"))
    push("nets", Knot=77)
    assert "its package's own Knot" in (
        cluster.fails(1, "push", "--user=bob", package("nets", Net="Knot", Knot=1) / "Net.hs"))


def test_nor_the_librarys_module(cluster, package, program):
    woods = package("woods", fields="exposed-modules: Data.Tree", Wood=0, Leaf=0)
    program("module Data.Tree where\n", "woods/Data/Tree.hs")
    wood = program("module Wood where\nimport Data.Tree\n", "woods/Wood.hs")
    assert "its package's own Data.Tree" in cluster.fails(1, "push", wood)
    cluster.ok("push", woods / "Leaf.hs")
    parks = package("parks", needs="woods", Park=0)
    program("module Park where\nimport Data.Tree\n", "parks/Park.hs")
    assert "could be of woods" in cluster.fails(1, "push", parks)


def test_a_file_is_not_mixed_with_its_renamed_package(cluster, push, package, printing):
    push("carts", Cart="Axle", Axle=1)
    cluster.ok("push", package("carts", Cart="Axle", Axle=77) / "Axle.hs")
    push("wagons", ["Axle"], Cart="Axle", Axle=2)
    assert "two pushes with a module Cart" in cluster.fails(1, "eval", printing("Axle", "Cart"))


def test_a_file_cannot_expose_what_its_package_hid_or_dropped(cluster, push, package, printing):
    push("bells", Bell=0, Chime=77)
    push("bells", ["Clapper"], Bell="Clapper", Clapper=77)
    for file in ("Clapper.hs", "Bell.hs"):
        assert "now exposes Clapper" in cluster.fails(1, "push", package("bells", Bell=0, Clapper=2) / file)
    cluster.ok("push", package("bells", Bell=0, Chime=2) / "Bell.hs")
    assert "Chime=1 is stale" in cluster.fails(1, "eval", printing("Chime"))
    cluster.ok("push", push("bells", Bell="Clapper", Clapper=2) / "Clapper.hs")
    assert "hides or drops Clapper" in cluster.fails(1, "push", package("bells", Bell=0) / "Bell.hs")


def test_a_bound_holds_if_a_new_version_moves_a_module_to_another_package(cluster, push, printing):
    push("lands", Land="Soil", Soil=1)
    push("atlases", needs="lands <2", Atlas="Land")
    push("lands", version="2", Land="Soil", Soil=1)
    assert "add --pin Atlas=1," in cluster.fails(1, "eval", printing("Atlas"))
    push("soils", Soil=77)
    push("lands", needs="soils", version="2.1", Land="Soil")
    assert "atlases.cabal:7: " in cluster.fails(1, "eval", printing("Atlas"))
    assert cluster.ok("eval", "--pin=Atlas=1", printing("Atlas")) == "[1]\n"


def test_a_bound_holds_for_what_a_dependency_comes_to_need(cluster, push, printing):
    push("inches", Inch=1)
    push("levers", Lever=1)
    push("cranes", needs="levers, inches <2, ropes <2", Crane="Lever")
    push("inches", version="2", Inch=77)
    push("ropes", version="2", Cord=0)
    push("levers", needs="inches", Lever=2)
    assert cluster.ok("eval", printing("Crane")) == "[2]\n"
    for needs, value in [("inches", "Inch"), ("ropes >=2", "Cord")]:
        push("levers", needs=needs, Lever=value)
        assert "`build-depends` has " in cluster.fails(1, "eval", printing("Crane"))


def test_the_bounds_of_a_package_that_exports_a_module_again_hold(cluster, push, printing):
    again = {"fields": "reexported-modules: Dial", "Front": 0}
    push("dials", Dial=1)
    push("fronts", needs="dials <2", **again)
    push("spires", needs="fronts <3", Spire="Dial")
    push("dials", version="2", Dial=77)
    assert "fronts.cabal:7: " in cluster.fails(1, "eval", printing("Spire"))
    push("fronts", version="3", needs="dials", **again)
    assert "spires.cabal:7: " in cluster.fails(1, "eval", printing("Spire"))
    push("fronts", version="2", Front=0)
    assert "no longer export" in cluster.fails(1, "eval", printing("Spire"))
    push("fronts", version="2.1", needs="dials", **again)
    assert cluster.ok("eval", printing("Spire")) == "[77]\n"


def test_a_module_that_is_exported_again_is_of_the_package_that_is_named(cluster, push, package, program):
    cluster.ok("push", program(module_text("Nail", 1), "plain/Nail.hs").parent)
    push("irons", Nail=77)
    push("chests", needs="coppers, irons", fields="reexported-modules: coppers:Nail", Chest=0)
    assert "is of the package irons" in cluster.fails(1, "push", package("huts", needs="chests", Hut="Nail"))
    chests = package("chests", fields="reexported-modules: irons:Nail", Chest=0)
    assert "chests.cabal:8" in cluster.fails(1, "push", chests)


def test_pushed_code_never_imports_a_file_whatever_its_text(cluster, push, printing, program):
    push("reeds", Reed=1)
    push("oboes", needs="reeds", Oboe="Reed")
    for value in (1, 77):
        file = program(module_text("Reed", value), "Reed.hs")
        assert cluster.ok("eval", printing("Oboe")) == "[1]\n"
        assert f"{file}: rename that module, or add --pin Reed=1" in cluster.fails(1, "eval", printing("Oboe", "Reed"))
        assert cluster.ok("eval", "--pin=Reed=1", printing("Oboe", "Reed")) == "[1,1]\n"


def test_a_file_that_is_a_copy_does_not_lead_into_another_package(cluster, push, printing, program):
    push("harps", Harp="Frame", Frame="Peg", Peg=1)
    program(module_text("Frame", "Peg"), "Frame.hs")
    push("tents", Peg=77)
    program(module_text("Peg", 2), "Peg.hs")
    assert cluster.ok("eval", printing("Harp")) == "[1]\n"


def test_a_bound_holds_though_its_owner_later_has_a_package_of_that_name(cluster, push, package, printing):
    cluster.ok("push", "--user=amy", package("kits", Awl=1))
    push("shoes", needs="kits <2", Shoe="Awl")
    push("kits", Brush=1)
    cluster.ok("push", "--user=amy", package("kits", version="2", Awl=77))
    assert "shoes.cabal:7: " in cluster.fails(1, "eval", printing("Shoe"))
    cluster.ok("push", "--user=amy", package("belts", needs="kits", Belt="Awl"))
    push("suits", needs="kits <2, belts", Suit="Belt", Hat="Brush")
    cluster.ok("push", "--user=amy", package("kits", version="2", Awl=2))
    assert cluster.ok("eval", printing("Suit")) == "[2]\n"


def test_a_programs_prelude_does_not_replace_that_of_a_package(cluster, push, package, printing, program):
    push("flutes", Flute=1)
    lutes = package("lutes", fields="default-extensions: NoImplicitPrelude", Lute=0)
    program("module Lute where\nimport Data.Int\nvalue = 2 :: Int\n", "lutes/Lute.hs")
    cluster.ok("push", lutes)
    program("module Prelude (print, Int) where\nimport Data.Int\nimport System.IO\n", "Prelude.hs")
    assert "Flute=1 imports the library's Prelude" in cluster.fails(1, "eval", printing("Flute"))
    assert cluster.ok("eval", printing("Lute")) == "[2]\n"


def test_a_file_in_the_place_of_a_packages_module_is_of_no_other(cluster, push, printing, program):
    push("drums", Drum=1)
    push("bands", needs="drums <2, unpushed <2", Band="Drum")
    cluster.ok("push", program(module_text("Drum", 2), "alone/Drum.hs"))
    assert cluster.ok("eval", printing("Band")) == "[2]\n"
    push("gigs", needs="bands", Gig="Band")


def test_a_bound_does_not_hold_for_a_namesake_that_a_dependency_needs(cluster, package, printing):
    def push_as(user, *names, file="", **modules):
        cluster.ok("push", f"--user={user}", package(*names, **modules) / file)
    push_as("amy", "commons", Glue=1)
    push_as("cy", "commons", version="5", Tape=2)
    push_as("cy", "boxes", needs="commons >=5", Box="Tape")
    for file in ("", "Crate.hs"):
        push_as("bob", "crates", file=file, needs="commons <2, boxes", Crate="Box", Lid="Glue")
    for file in ("", "Parcel.hs"):
        push_as("amy", "parcels", file=file, needs="commons <2, boxes", Parcel="Box", Label="Glue")
    push_as("cy", "commons", version="5", Tape=3)
    assert cluster.ok("eval", printing("Crate", "Parcel")) == "[3,3]\n"
    push_as("cy", "wraps", version="5", Wrap=1)
    push_as("cy", "gifts", needs="wraps >=5", Gift="Wrap")
    push_as("amy", "wraps", needs="gifts", Ribbon="Gift")


def test_a_file_may_lift_a_bound_that_its_siblings_do_not_use(cluster, push, package, printing, program):
    push("oils", Oil=1)
    push("salads", needs="oils <2", Salad="Oil", Herb=1)
    push("oils", version="2", Oil=2)
    package("salads", needs="oils <3", Salad=0, Herb=1)
    salad = "module Salad where\nimport qualified Herb\nimport qualified Oil\nvalue = Herb.value + Oil.value\n"
    cluster.ok("push", program(salad, "salads/Salad.hs"))
    assert cluster.ok("eval", printing("Salad")) == "[3]\n"


def test_one_pin_goes_back_past_many_packages_that_have_moved_on(cluster, push, printing):
    twigs = {f"twig{i}x": f"Twig{i}" for i in range(10)}
    push("trunks", Trunk=1)
    push("barks", Bark=1)
    for name, module in twigs.items():
        push(name, needs="trunks <2", **{module: "Trunk"})
    crowns = {"Crown": "Bark"} | {f"Bud{module}": module for module in twigs.values()}
    push("crowns", needs=f"{', '.join(twigs)}, barks, trunks <2", **crowns)
    push("trunks", version="2", Trunk=1)
    for name, module in twigs.items():
        push(name, version="2", needs="trunks >=2", **{module: "Trunk"})
    push("barks", Bark=2)
    assert "add --pin Crown=1," in cluster.fails(1, "eval", printing(*crowns))
    assert cluster.ok("eval", "--pin=Crown=1", printing(*crowns)) == f"[1{',1' * 10}]\n"


def test_an_import_follows_what_its_dependency_now_exports_again(cluster, push, printing):
    push("pines", Cone=2)
    push("firs", Cone=77)
    push("groves", needs="firs", fields="reexported-modules: Cone", Grove=0)
    push("jays", needs="groves", Jay="Cone")
    push("groves", version="2", needs="pines", fields="reexported-modules: Cone", Grove=0)
    push("hawks", needs="jays, groves >=2", Hawk="Jay")
    assert cluster.ok("eval", printing("Hawk")) == "[2]\n"
    assert cluster.ok("eval", "--pin=Jay=1", printing("Jay")) == "[77]\n"


def test_a_file_that_is_a_copy_keeps_the_bounds_of_its_package(cluster, push, printing, program):
    push("salts", Salt=1)
    push("soups", needs="salts", Soup=0)
    push("soups", version="2", needs="salts <2", Soup="Salt")
    push("meals", needs="soups", Meal="Soup")
    push("salts", version="2", Salt=77)
    program(module_text("Soup", "Salt"), "Soup.hs")
    assert "soups.cabal:7: " in cluster.fails(1, "eval", printing("Meal"))


def test_a_pin_of_a_third_module_does_not_mix_two_pushes_of_a_dependency(cluster, push, printing, program):
    push("codes", Encode=77, Decode=77)
    cluster.ok("push", program(module_text("Spy", "Encode"), "alone/Spy.hs"))
    push("codes", version="2", Encode=2, Decode=2)
    push("radios", needs="codes", Send="Encode", Hear="Decode")
    assert cluster.ok("eval", "--pin=Spy=1", printing("Spy", "Send", "Hear")) == "[77,77,77]\n"


def test_a_pin_does_not_meet_a_bound_with_a_module_of_no_version(cluster, push, printing, program):
    cluster.ok("push", program(module_text("Key", 77), "alone/Key.hs"))
    cluster.ok("push", program(module_text("Thief", "Key"), "alone/Thief.hs"))
    push("keys", version="2", Key=2)
    push("locks", needs="keys >=2", Lock="Key")
    assert "two pushes with a module Key" in cluster.fails(1, "eval", "--pin=Thief=1", printing("Thief", "Lock"))


def test_a_folder_inside_a_package_does_not_lose_its_options(cluster, program):
    def cabal(fields):
        program("cabal-version: 2.2\nname: kites\nversion: 1\nlibrary\n  exposed-modules: Kite\n"
                f"  hs-source-dirs: src\n  build-depends: base\n  {fields}\n", "kites/kites.cabal")
    folder = program(module_text("Kite", 1), "kites/src/Kite.hs").parent
    cabal("ghc-options: -Wall")
    cluster.ok("push", folder)
    cabal("default-extensions: BangPatterns")
    assert "would lose the options of the package kites" in cluster.fails(1, "push", folder)
    cluster.ok("push", "-XBangPatterns", folder)
    outside = folder.rename(folder.parent.with_name("outside"))
    folder.symlink_to(outside)
    assert "outside the package" in cluster.fails(1, "push", folder)
    cluster.ok("push", outside)


def test_a_pin_does_not_mix_two_pushes_if_the_later_is_of_one_file(cluster, push, package, printing, program):
    push("scales", Left=77, Right=77)
    cluster.ok("push", program(module_text("Cheat", "Left"), "alone/Cheat.hs"))
    push("scales", Left=2, Right=2)
    cluster.ok("push", package("scales", Left=2, Right=3) / "Right.hs")
    push("shops", needs="scales", Buy="Left", Sell="Right")
    assert cluster.ok("eval", printing("Cheat", "Buy", "Sell")) == "[2,2,3]\n"
    assert cluster.ok("eval", "--pin=Cheat=1", printing("Cheat", "Buy", "Sell")) == "[77,77,77]\n"


def test_a_job_runs_past_the_versions_of_unrelated_packages(cluster, push, printing):
    def push_chain(version, bound):
        push("rocks", version=version, Rock=0)
        push("sands", version=version, needs=f"rocks {bound}", Sand=0)
        push("dunes", version=version, needs=f"sands {bound}", Dune=0)
    shells = [f"shell{i}x" for i in range(5)]
    push_chain("1", "<2")
    push("waves", Wave=1)
    push("coasts", needs=f"dunes, {', '.join(shells)}, waves, rocks <2", Coast="Wave")
    for version in "1234":
        for shell in shells:
            push(shell, version=version, **{shell.title(): 0})
    push_chain("2", ">=2")
    push("waves", Wave=2)
    assert cluster.ok("eval", printing("Coast")) == "[2]\n"


def test_a_copy_keeps_its_bounds_under_an_importer_with_no_cabal_file(cluster, push, printing, program):
    push("teas", Tea=1)
    push("pots", needs="teas <2", Pot="Tea")
    cluster.ok("push", program(module_text("Table", "Pot"), "plain/Table.hs").parent)
    push("teas", version="2", Tea=77)
    program(module_text("Pot", "Tea"), "Pot.hs")
    assert "pots.cabal:7: " in cluster.fails(1, "eval", printing("Table"))


def test_a_pin_does_not_mix_two_pushes_under_two_pushes_of_the_importer(cluster, push, package, printing, program):
    push("ciphers", Seal=77, Unseal=77)
    cluster.ok("push", program(module_text("Mole", "Seal"), "alone/Mole.hs"))
    push("ciphers", version="2", Seal=2, Unseal=2)
    push("posts", needs="ciphers", Mail="Seal", Fetch="Unseal")
    cluster.ok("push", package("posts", needs="ciphers >=1", Mail="Seal", Fetch="Unseal") / "Fetch.hs")
    job = printing("Mole", "Mail", "Fetch")
    assert cluster.ok("eval", job) == "[2,2,2]\n"
    assert cluster.ok("eval", "--pin=Mole=1", job) == "[77,77,77]\n"
    assert cluster.ok("eval", "--pin=Mole=1", "--pin=Unseal=1", job) == "[77,77,77]\n"


def test_a_pin_of_a_file_that_was_pushed_alone_brings_its_siblings(cluster, push, package, printing):
    push("organs", Bellows=1, Flue=0, Pedal=0)
    push("chapels", needs="organs", Hymn="Flue", Psalm="Pedal")
    folder = package("organs", Bellows=2, Flue="Bellows", Pedal=7)
    for file in ("Flue.hs", "Bellows.hs", "Pedal.hs"):
        cluster.ok("push", folder / file)
    assert cluster.ok("eval", "--pin=Flue=2", printing("Hymn", "Psalm")) == "[1,0]\n"
    assert cluster.ok("eval", printing("Hymn", "Psalm")) == "[2,7]\n"


@pytest.mark.parametrize("importers", ["Packages", "Folder", "Job"])
def test_a_pin_does_not_mix_two_pushes_outside_one_package(cluster, push, printing, program, importers):
    pack, unpack, old, packer, unpacker = (
        importers + name for name in ("Pack", "Unpack", "Old", "Packer", "Unpacker"))
    push(f"zips{importers}", **{pack: 77, unpack: 77})
    cluster.ok("push", program(module_text(old, pack), f"alone/{old}.hs"))
    push(f"zips{importers}", version="2", **{pack: 2, unpack: 2})
    for importer, module in ((packer, pack), (unpacker, unpack)):
        if importers == "Packages":
            push(importer, needs=f"zips{importers}", **{importer: module})
        elif importers == "Folder":
            folder = program(module_text(importer, module), f"plain/{importer}.hs").parent
    if importers == "Folder":
        cluster.ok("push", folder)
    job = printing(old, pack, unpack) if importers == "Job" else printing(old, packer, unpacker)
    assert cluster.ok("eval", job) == "[2,2,2]\n"
    assert cluster.ok("eval", f"--pin={old}=1", job) == "[77,77,77]\n"


@pytest.mark.parametrize("importer", ["File", "Copy"])
def test_a_copy_keeps_its_bounds_under_a_lone_file_or_another_copy(cluster, push, printing, program, importer):
    bean, brew, cup, tray = (importer + name for name in ("Bean", "Brew", "Cup", "Tray"))
    push(bean, **{bean: 1})
    push(brew, needs=f"{bean} <2", **{brew: bean})
    if importer == "File":
        cluster.ok("push", program(module_text(tray, brew), f"alone/{tray}.hs"))
    else:
        cluster.ok("push", program(module_text(cup, brew), f"cups/{cup}.hs").parent)
        cluster.ok("push", program(module_text(tray, cup), f"trays/{tray}.hs").parent)
    push(bean, version="2", **{bean: 77})
    assert f"{brew}.cabal:7: " in cluster.fails(1, "eval", printing(tray))
    program(module_text(brew, bean), f"{brew}.hs")
    program(module_text(cup, brew), f"{cup}.hs")
    assert f"{brew}.cabal:7: " in cluster.fails(1, "eval", printing(tray))


def test_a_job_runs_past_a_long_chain_of_releases(cluster, push, printing):
    links = [f"link{i}x" for i in range(7)]
    push(links[0], Link0=0)
    for version, bound in (("1", ""), ("2.1", ">=2"), ("2.2", ">=2"), ("2.3", ">=2"), ("2.4", ">=2")):
        for i in range(1, len(links)):
            push(links[i], version=version, needs=f"{links[i - 1]} {bound}", **{f"Link{i}": 0})
        if version == "1":
            push("winds", Wind=1)
            push("ships", needs=f"{links[-1]}, winds, {links[0]} <2", Ship="Wind")
            push(links[0], version="2", Link0=0)
    assert cluster.ok("eval", printing("Ship")) == "[1]\n"
    push("winds", Wind=2)
    assert cluster.ok("eval", printing("Ship")) == "[2]\n"


def test_a_job_runs_past_a_dropped_reexport(cluster, push, printing):
    tiles = [f"tile{i}x" for i in range(5)]
    push("clays", Clay=1)
    push("bricks", needs="clays", fields="reexported-modules: Clay", Brick=0)
    push("rains", Rain=1)
    push("roofs", needs=f"bricks, {', '.join(tiles)}, rains", Roof="Clay", Gutter="Rain")
    push("bricks", version="2", needs="clays", Brick=0)
    for version in "1234":
        for tile in tiles:
            push(tile, version=version, **{tile.title(): 0})
    assert cluster.ok("eval", printing("Roof", "Gutter")) == "[1,1]\n"
    push("rains", Rain=2)
    assert cluster.ok("eval", printing("Roof", "Gutter")) == "[1,2]\n"


@pytest.fixture
def plain(cluster, program):
    def push_folder(path, **modules):
        folder = program("", f"{path}/notes").parent
        for earlier in folder.glob("*.hs"):
            earlier.unlink()
        for module, value in modules.items():
            program(module_text(module, value), f"{path}/{module}.hs")
        cluster.ok("push", folder)
        return folder
    return push_folder


@pytest.mark.parametrize("path, kept", [("first", "Cost"), ("elsewhere", "Cost"), ("first", "Price")])
def test_a_module_that_a_plain_folder_has_dropped_is_gone(cluster, plain, printing, program, path, kept):
    cost, plan, kept, planner = (name + path + kept for name in ("Cost", "Plan", kept, "Planner"))
    plain("first", **{cost: 1, plan: cost})
    folder = plain(path, **{kept: 2, planner: kept})
    assert f"{plan}=1 is stale" in cluster.fails(1, "eval", printing(plan))
    assert cluster.ok("eval", f"--pin={plan}=1", printing(plan)) == "[1]\n"
    cluster.ok("push", program(module_text(kept, 3), folder / f"{kept}.hs"))
    assert cluster.ok("eval", printing(planner)) == "[3]\n"


def test_so_is_one_of_a_folder_that_is_moved_and_has_all_its_modules_renamed(cluster, plain, printing, program):
    old = plain("before", Bodkin=1, Cobbler="Bodkin")
    old.rename(old.with_name("after"))
    folder = plain("after", Tack=2, Saddler="Tack")
    assert "Cobbler=1 is stale" in cluster.fails(1, "eval", printing("Cobbler"))
    assert cluster.ok("eval", "--pin=Cobbler=1", printing("Cobbler")) == "[1]\n"
    assert "Cobbler=1" in cluster.fails(1, "eval", "--pin=Cobbler=1", printing("Cobbler", "Saddler"))
    cluster.ok("push", program(module_text("Tack", 3), folder / "Tack.hs"))
    assert cluster.ok("eval", printing("Saddler")) == "[3]\n"
    # The file does not bring back the rest of the old push.
    cluster.ok("push", program(module_text("Bodkin", 4), folder / "Bodkin.hs"))
    assert cluster.ok("eval", printing("Bodkin", "Saddler")) == "[4,3]\n"
    assert "Cobbler=1 is stale" in cluster.fails(1, "eval", printing("Cobbler"))


def test_so_is_one_of_a_folder_that_gains_a_cabal_file_and_renames_all_modules(cluster, plain, package, printing):
    plain("weavers", Shuttle=1)
    folder = package("weavers", Bobbin=2)
    assert cluster.ok("push", folder) == cluster.ok("push", folder)
    assert "Shuttle=1 is stale" in cluster.fails(1, "eval", printing("Shuttle"))
    assert cluster.ok("eval", printing("Bobbin")) == "[2]\n"


def test_a_file_takes_its_plain_folder_along_to_a_new_checkout_or_path(cluster, plain, printing, program):
    folder = plain("quay", Capstan=1)
    shutil.rmtree(folder)
    cluster.ok("push", program(module_text("Capstan", 2), "quay/Capstan.hs"))
    folder.rename(folder.with_name("pier"))
    folder = plain("pier", Bollard=3)
    assert "is stale" in cluster.fails(1, "eval", printing("Capstan"))
    folder = folder.rename(folder.with_name("jetty"))
    cluster.ok("push", program(module_text("Bollard", 4), "jetty/Bollard.hs"))
    plain("pier", Gangway=5)
    assert cluster.ok("eval", printing("Bollard", "Gangway")) == "[4,5]\n"
    shutil.rmtree(folder)
    plain("jetty", Hawser=6)
    assert "is stale" in cluster.fails(1, "eval", printing("Bollard"))


def test_a_new_folder_does_not_replace_a_deleted_one_whose_inode_it_may_have(cluster, plain, printing):
    shutil.rmtree(plain("deleted", Potter=1))
    plain("new", Glaze=2)
    assert cluster.ok("eval", printing("Potter", "Glaze")) == "[1,2]\n"


def test_a_file_is_not_given_to_another_plain_folder_that_has_its_name(cluster, plain, printing):
    first = plain("one", Mason="Trowel", Trowel=1)
    plain("other", Gardener="Trowel", Trowel=2)
    assert "push its folder" in cluster.fails(1, "push", first / "Trowel.hs")
    assert cluster.ok("eval", printing("Gardener")) == "[2]\n"
    cluster.ok("push", first)
    cluster.ok("push", first / "Trowel.hs")
    assert cluster.ok("eval", printing("Mason")) == "[1]\n"
    assert "is stale" in cluster.fails(1, "eval", printing("Gardener"))


def test_a_file_is_not_given_to_another_plain_folder_if_its_own_has_no_seal(cluster, plain, printing, program):
    first = plain("one", Joiner="Chisel", Chisel=1)
    plain("other", Sculptor="Chisel", Chisel=2)
    moved = first.rename(first.with_name("moved"))
    assert "push its folder" in cluster.fails(1, "push", program(module_text("Chisel", 11), moved / "Chisel.hs"))
    assert cluster.ok("eval", printing("Sculptor")) == "[2]\n"


@pytest.mark.parametrize("top, detour", [("Dot", "."), ("Dots", "Inner/..")])
def test_a_file_finds_its_plain_folder_however_its_path_is_spelt(cluster, printing, program, top, detour):
    def write(folder, value):
        program("", f"{folder}/{top}/Inner/notes")
        program(module_text(top + folder, f"{top}.Util"), f"{folder}/{top}{folder}.hs")
        return program(module_text(f"{top}.Util", value), f"{folder}/{top}/Util.hs").parent
    cluster.ok("push", write("U", 1).parent)
    cluster.ok("push", write("V", 2).parent)
    assert "push its folder" in cluster.fails(1, "push", f"{write('U', 11)}/{detour}/Util.hs")
    assert cluster.ok("eval", printing(f"{top}V")) == "[2]\n"
    cluster.ok("push", f"{write('V', 3)}/{detour}/Util.hs")
    assert cluster.ok("eval", printing(f"{top}V")) == "[3]\n"


def test_an_importer_follows_a_plain_folder_that_has_renamed_another_module(cluster, plain, printing):
    plain("lib", Spade=1, Rake=0)
    plain("user", Digger="Spade")
    plain("lib", Spade=2, Hoe=0)
    assert cluster.ok("eval", printing("Digger")) == "[2]\n"


def test_two_users_packages_of_one_name_may_hide_the_same_module(cluster, package, printing, tmp_path):
    cluster.ok("push", "--user=amy", package("utils", ["Inside"], Lathe="Inside", Inside=1))
    folder = package("utils", ["Inside"], Drill="Inside", Inside=2)
    assert "utils@b+b:Inside=1" in cluster.ok("push", "--user=b.b", folder)
    (folder / "Drill.hs").write_text(module_text("Drill", "Inside") + "more = ()\n")
    assert cluster.ok("push", "--user=b.b", folder / "Drill.hs") == "Drill=2\n"
    cluster.ok("get", cluster.submit("--time-limit=60", printing("Lathe", "Drill")), tmp_path / "again")
    assert cluster.ok("eval", tmp_path / "again/Main.hs") == "[1,2]\n"


def test_a_file_is_pushed_unless_a_hidden_module_that_it_needs_has_changed(cluster, push, printing, program):
    folder = push("mines", ["Shaft", "Seam"], Mine="Shaft", Shaft="Seam", Seam=1)
    file = program("module Mine where\nimport qualified Shaft\nvalue = 10 * Shaft.value\n", folder / "Mine.hs")
    assert cluster.ok("push", file) == "Mine=2\n"
    assert cluster.ok("eval", printing("Mine")) == "[10]\n"
    program(module_text("Seam", 2), folder / "Seam.hs")
    assert "mines:Seam, which has changed" in cluster.fails(1, "push", file)


def test_a_bound_is_not_met_by_what_a_dependency_has_with_no_version(cluster, push, plain, printing):
    push("winches", Winch=1)
    push("docks", needs="winches, cables <2", Dock="Winch")
    plain("cables", Cable=77)
    push("winches", needs="cables", Winch="Cable")
    assert "docks.cabal:7: " in cluster.fails(1, "eval", printing("Dock"))
