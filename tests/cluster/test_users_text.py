"""What one user writes stays text in the terminals and scripts of others."""

import json
import os
import pty
import re
import subprocess

import pytest
from programs import LAZULI

# ESC [, its form as one character, and that character's byte alone.
TEXTS = ["a\x1b[2Jb", "a\x9b2Jb", os.fsdecode(b"a\x9b2Jb")]


def is_text(output):
    return not re.search("[\0-\x08\x0b-\x1f\x7f-\x9f\udc80-\udcff]", output.decode(errors="surrogateescape"))


@pytest.mark.parametrize("text", TEXTS, ids=["escape", "character", "byte"])
def test_a_jobs_words_reach_no_terminal(cluster, program, tmp_path, text):
    main = program("import System.Environment\nmain = getArgs >>= print\n", f"{text}.hs")
    job = cluster.submit("--time-limit=60", "--label", text, "--id", text, main, "--", text, "it's\r\n")
    result = cluster.ok("result", "--wait", job)
    for words in (["jobs"], ["jobs", "--json"], ["status", job], ["status", "--json", job],
                  ["get", job, tmp_path / "a"]):
        done = cluster.call(*words)
        assert done.returncode == 0 and is_text(done.stdout + done.stderr), words
    assert is_text((tmp_path / "a/run.sh").read_bytes())
    environment = cluster.environment | {"PATH": f"{LAZULI.parent}:{os.environ['PATH']}"}
    assert subprocess.check_output([tmp_path / "a/run.sh", "-q"], env=environment, timeout=180, text=True) == result


def test_json_keeps_what_it_escapes(cluster, program):
    label = "é\x7f\x9b\x1b"
    job = cluster.submit("--time-limit=60", "--label", label, program("main = print 1\n"))
    status = cluster.ok("status", "--wait", "--json", job)
    assert is_text(status.encode()) and json.loads(status)["label"] == label


def test_a_jobs_error_reaches_no_terminal(cluster, program):
    job = cluster.submit("--time-limit=60", program('main = error "a\\ESC[2J\\155b\\n\\tc"\n'))
    assert "a [2J b\n\tc" in cluster.fails(1, "result", "--wait", job)


def test_a_name_of_data_has_no_control_character(cluster):
    assert "control character" in cluster.fails(1, "put", "table\x9b2J", "-")


@pytest.mark.parametrize("command", ["result", "watch", "log"])
@pytest.mark.parametrize("user, shown", [("operator", b"a\x1b[2Jb"), ("mallory", b"a [2Jb")])
def test_only_ones_own_output_can_control_ones_terminal(cluster, program, command, user, shown):
    main = program('import System.IO\nmain = mapM_ (`hPutStr` "a\\ESC[2Jb") [stdout, stderr]\n')
    job = cluster.submit("--time-limit=60", "--user", user, main)
    assert cluster.ok("result", "--wait", job) == cluster.ok(command, job) == "a\x1b[2Jb"
    screen, terminal = pty.openpty()
    with open(screen, "rb", buffering=0) as reader, open(terminal, "wb"):
        assert cluster.start(command, job, stdout=terminal, stderr=subprocess.DEVNULL).wait(180) == 0
        assert reader.read(100) == shown
