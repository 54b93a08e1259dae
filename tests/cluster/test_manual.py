"""The manual's commands work. A page's `sh` blocks are one script, and a line `#> TEXT` must be in its output."""

import re
import shutil
import subprocess

import pytest
from harness import EXAMPLES, LAZULI, REPOSITORY, TIMEOUT_SECONDS, Lazuli


@pytest.mark.parametrize("page", ["docs/tutorial.md", "docs/operations.md", "docs/tables.md", "docs/data.md",
                                  "docs/kernels.md", "docs/sweeps.md"])
def test_page(page, tmp_path):
    script = "".join(re.findall(r"^```sh\n(.*?)^```", (REPOSITORY / page).read_text(), re.S | re.M))
    expected = re.findall(r"^#> (.*)", script, re.M)
    shutil.copytree(EXAMPLES, tmp_path / "examples")
    lazuli = Lazuli(TMPDIR=tmp_path)
    environment = lazuli.environment | {"PATH": f"{LAZULI.parent}:{lazuli.environment['PATH']}"}
    try:
        done = subprocess.run(["bash", "-euo", "pipefail", "-c", script], cwd=tmp_path, env=environment, text=True,
                              stdin=subprocess.DEVNULL, capture_output=True, timeout=TIMEOUT_SECONDS)
    finally:
        for record in tmp_path.glob("*/local.json"):
            lazuli.ok("cluster", "down", record.parent)
    assert done.returncode == 0, done.stderr
    output = iter(done.stdout.splitlines())
    assert expected and all(line in output for line in expected), done.stdout


def test_every_command_and_option_is_in_the_reference(lazuli):
    reference = (REPOSITORY / "docs/cli.md").read_text()
    arms = re.findall(r"lazuli/(\S+)\) options='(.*?)'", lazuli.ok("completion", "bash"))
    names = {name for command, options in arms for name in ["lazuli " + command.replace("/", " "), *options.split()]}
    assert len(arms) > 20 and [name for name in names if name not in reference] == []


def test_links_lead_somewhere():
    pages = [REPOSITORY / "README.md", *REPOSITORY.glob("docs/*.md")]
    links = [(page, link) for page in pages for link in re.findall(r"\]\(([\w./-]+\.\w+)[)#]", page.read_text())]
    assert links and [(page.name, link) for page, link in links if not (page.parent / link).exists()] == []
