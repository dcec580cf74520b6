"""The README's known issues, the tests of open bugs and the journal agree."""

import re

from support.program import REPOSITORY

OPEN_BUGS = REPOSITORY / "tests/open_bugs"


def marked():
    names = set()
    for file in OPEN_BUGS.glob("test_*.py"):
        names.update(re.findall(r'@open_bug\("([\w-]+)"', file.read_text()))
    return names


def test_each_open_bug_has_a_line_and_a_test():
    section = (REPOSITORY / "README.md").read_text().partition("\n## Known issues\n")[2]
    lines = re.findall(r"^- .*?(?:\(`([\w-]+)`\))?$", section, re.M)
    assert sorted(lines) == sorted(marked())
    assert [name for name in lines if not (REPOSITORY / f"journal/bugs/{name}.md").exists()] == []


def test_the_journal_has_no_other_bug_as_open():
    pages = (REPOSITORY / "journal/bugs").glob("*.md")
    unfixed = {page.stem for page in pages if "**Fix.** None yet" in page.read_text()}
    assert unfixed <= marked()
