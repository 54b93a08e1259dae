"""What the manual points to exists: pages, headings and tests."""

import fnmatch
import re
import subprocess
from pathlib import Path

from programs import LAZULI, REPOSITORY

PAGES = [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md"), REPOSITORY / "tests/promises.md"]


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def dead_links(pages):
    for page in pages:
        for path, anchor in re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                yield f"{page.name}: {path}#{anchor}"


def test_every_link_leads_somewhere():
    assert not (dead := list(dead_links(PAGES))), "\n".join(dead)


def test_so_does_every_link_of_the_installed_manual(tmp_path):
    subprocess.run(["cmake", "--install", Path(LAZULI).parents[1], "--prefix", tmp_path], check=True)
    pages = list(tmp_path.glob("share/doc/**/*.md"))
    assert pages and list(dead_links(pages)) == []


def test_every_test_that_is_named_exists():
    tests = set()
    for file in [*REPOSITORY.glob("tests/**/*.py"), *REPOSITORY.glob("tests/**/*.cc")]:
        text = file.read_text()
        tests |= {file.name, *re.findall(r"def (test_\w+)", text)}
        tests |= set(map(".".join, re.findall(r"^TEST\w*\((\w+),\s+(\w+)\)", text, re.MULTILINE)))
    pages = [REPOSITORY / name for name in ("docs/promises.md", "docs/known-issues.md", "tests/promises.md")]
    named = re.findall(r"`(test_[\w.*]+|(?!Data|Control)[A-Z]\w+\.[A-Z*][\w*]*)`", "".join(map(Path.read_text, pages)))
    assert not (gone := [name for name in named if not fnmatch.filter(tests, name)]), "\n".join(gone)
