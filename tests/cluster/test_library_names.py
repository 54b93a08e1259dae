"""A module that was pushed before the library had one of its name."""

import re
import signal
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from harness import Lazuli
from replica_set import ReplicaSet

MAIN = "import System.Random\nmain = putStrLn (take 6 (show (mkStdGen 1)))\n"
PUSHED, LIBRARYS = '"pushe\n', "StdGen\n"
COMMANDS = [["run", "--time-limit=60"], ["eval"]]


@pytest.fixture
def upgraded(tmp_path):
    dump = (Path(__file__).with_name("old_stores") / "9238bc0_random.sql").read_text()
    replicas = ReplicaSet(tmp_path)
    key = re.search(r"cluster_key = (\w+)", dump)[1]
    (tmp_path / "conf/cluster.toml").write_text(f"version = 1\nreplicas = {replicas.addresses[:3]}\nkey = '{key}'\n")
    for number in range(3):
        replicas.data(number).mkdir()
        with closing(sqlite3.connect(replicas.file(number))) as database:
            database.executescript(dump)
    try:
        replicas.up(0, 1, 2)
        replicas.node()
        yield replicas
    finally:
        replicas.stop(*replicas.processes, how=signal.SIGKILL)


def test_an_import_that_could_mean_either_is_refused_until_it_is_pinned(upgraded, program):
    main, through = program(MAIN), program("import Dice\nmain = putStrLn (take 6 dice)\n", "Through.hs")
    for command in COMMANDS:
        for file in (main, through):
            assert "--pin System.Random=1" in upgraded.fails(1, *command, file)
            assert upgraded.ok(*command, "--pin=System.Random=1", file) == PUSHED
        assert upgraded.ok(*command, "--pin=Dice=1", through) == PUSHED
    assert "--retire" in upgraded.fails(1, "push", program("module Coin where\nimport System.Random\n", "a/Coin.hs"))
    program("module System.Random where\nmkStdGen :: Int -> Int\nmkStdGen = id\n", "System/Random.hs")
    for command in COMMANDS:
        assert upgraded.ok(*command, main) == "1\n"


def test_only_its_owner_or_the_operator_leaves_the_name_to_the_library(upgraded, program, tmp_path):
    upgraded.ok("user", "add", "bob", "--output", tmp_path / "bob.toml")
    bob = Lazuli(LAZULI_CLUSTER=tmp_path / "bob.toml")
    assert "belongs to ada" in bob.fails(1, "modules", "--retire", "System.Random")
    assert "not both in the library and pushed" in upgraded.fails(1, "modules", "--retire", "Dice")
    upgraded.ok("modules", "--retire", "System.Random")
    through = program("import Dice\nmain = putStrLn (take 6 dice)\n", "Through.hs")
    for command in COMMANDS:
        assert bob.ok(*command, program(MAIN)) == LIBRARYS
        assert bob.ok(*command, through) == LIBRARYS
        assert bob.ok(*command, "--pin=System.Random=1", program(MAIN)) == PUSHED


def test_a_pin_does_not_give_the_retired_module_to_an_importer_of_the_librarys(upgraded, program):
    upgraded.ok("modules", "--retire", "System.Random")
    upgraded.ok("push", program("module Coin where\nimport System.Random\ncoin = show (mkStdGen 1)\n", "a/Coin.hs"))
    both = program("import Coin\nimport Dice\nmain = putStrLn (take 6 coin)\n")
    assert "Coin=1 imports the library's System.Random" in upgraded.fails(1, "eval", "--pin=Dice=1", both)
    assert upgraded.ok("eval", both) == LIBRARYS


def test_eval_says_so_if_it_cannot_ask(upgraded, program):
    upgraded.stop(0, 1, 2)
    done = upgraded.call("eval", program(MAIN))
    assert (done.returncode, done.stdout.decode()) == (0, LIBRARYS)
    assert b"Imports are taken from the library" in done.stderr
