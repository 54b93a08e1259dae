"""What `get` writes runs the same job again."""

import os
import subprocess

import pytest
from programs import LAZULI


def saved(cluster, *words):
    job = cluster.submit("--time-limit=60", *words)
    return job, cluster.ok("result", "--wait", job)


def shell(cluster, script, *words):
    environment = cluster.environment | {"PATH": f"{LAZULI.parent}:{os.environ['PATH']}"}
    return subprocess.check_output(["sh", "-c", script, "sh", *words], env=environment, timeout=180, text=True)


def run_again(cluster, job, folder):
    return shell(cluster, 'lazuli get "$1" "$2" && sh "$2/run.sh" -q', job, folder)


@pytest.mark.parametrize("name, track", [("Main.hs", ""), ("Main.lhs", "> ")])
def test_the_preprocessor_does_not_run_twice(cluster, program, tmp_path, name, track):
    program("module Once where\n#undef linux_HOST_OS\nlinux_HOST_OS = 5\n", "Once.hs")
    main = program(f"{track}import Once\n#undef linux_HOST_OS\n{track}main = print linux_HOST_OS\n", name)
    job, result = saved(cluster, "-XCPP", "--id", f"once {name}", main)
    assert result == run_again(cluster, job, tmp_path / "again") == "5\n"
    assert cluster.submit("--id", f"once {name}", tmp_path / "again" / name) == job


@pytest.mark.parametrize("name", ["run.sh", "input"])
def test_a_main_file_never_takes_the_name_of_the_script_or_the_input(cluster, program, tmp_path, name):
    job, _ = saved(cluster, program("-- 2>/dev/null; echo as a script; exit\nmain = print 7\n", name))
    assert run_again(cluster, job, tmp_path / "again") == "7\n"
    assert (tmp_path / "again/input").read_text() == ""


def test_what_another_get_left_changes_no_name(cluster, program, tmp_path):
    job, _ = saved(cluster, program("main = print 7\n"))
    folder = tmp_path / "again"
    # In a container the repeat has the same process id, after which earlier releases named their folder.
    shell(cluster, """for left in "$2/.lazuli-$$" "$2/.lazuli-get-killed"; do
                        mkdir -p "$left" && touch "$left/Main.hs" "$left/run.sh"
                      done; exec lazuli get "$1" "$2" """, job, folder)
    assert sorted(path.name for path in folder.glob("[!.]*")) == ["Main.hs", "input", "run.sh"]
    # For all that this machine knows, another is still writing it.
    assert [path.name for path in folder.glob(".lazuli-get-*")] == [".lazuli-get-killed"]


def test_a_file_in_the_folder_does_not_take_the_place_of_an_import(cluster, program, tmp_path):
    job, _ = saved(cluster, program("import Data.List\nmain = print (sort [2, 1])\n"))
    program("module Data.List where\nsort = id\n", "again/Data/List.hs")
    assert "would take the place of the job's Data.List" in cluster.fails(1, "get", job, tmp_path / "again")


def test_a_file_that_is_already_there_keeps_its_mode(cluster, program, tmp_path):
    main = program("main = print 7\n")
    main.chmod(0o600)
    cluster.ok("get", saved(cluster, main)[0], tmp_path)
    assert main.stat().st_mode & 0o777 == 0o600


def test_a_row_with_a_word_too_long_for_a_command_line_runs_again(cluster, program, tmp_path):
    main = program("import System.Environment\nmain = getArgs >>= print . map length\n")
    sweep, result = saved(cluster, "--each", program(f"'' {'x' * 200000} \"it's\"\n", "rows"), main)
    assert result == run_again(cluster, f"{sweep}:1", tmp_path / "again") == "[0,200000,4]\n"
