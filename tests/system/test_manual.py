"""Every link in the project's pages resolves, and so does every page that its other files name."""

import re

import pytest

from support.offline import Packet, send, world
from support.program import REPOSITORY

FOLDERS = ("bench", "docs", "examples", "journal", "packaging", "presets", "src", "tests", "tools")
FILES = [
    path for folder in FOLDERS for path in (REPOSITORY / folder).rglob("*") if "vendor" not in path.parts
]
PAGES = [*REPOSITORY.glob("*.md"), *(path for path in FILES if path.suffix == ".md")]


def prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links(page):
    return [link for link in re.findall(r"\]\(([^) ]+)\)", prose(page)) if "://" not in link]


def resolves(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_links_resolve():
    assert sum(len(links(page)) for page in PAGES) > 100
    assert [(str(page), link) for page in PAGES for link in links(page) if not resolves(page, link)] == []


def test_no_users_page_needs_the_source_or_the_journal():
    """The package ships neither. The figures' page may cite the journal for the runs behind them."""
    pages = {REPOSITORY / "README.md", *REPOSITORY.glob("docs/*.md"), *REPOSITORY.glob("examples/**/*.md")}
    pages.remove(REPOSITORY / "docs/architecture.md")
    folders = {(page.name, link.lstrip("./").partition("/")[0]) for page in pages for link in links(page)}
    assert ("recipes.md", "examples") in folders
    unshipped = {(page, folder) for page, folder in folders if folder in ("src", "journal")}
    assert unshipped <= {("performance.md", "journal")}


def test_pages_that_code_and_scenarios_name_exist():
    sources = (path for path in FILES if path.suffix in (".cc", ".hh", ".py", ".toml", ".js"))
    named = {name for path in sources for name in re.findall(r"\w[\w-]*/[\w/.-]+\.md\b", path.read_text())}
    assert named and [name for name in named if not (REPOSITORY / name).exists()] == []


@pytest.mark.parametrize("folder", ["journal", "journal/bugs", "journal/logs"])
def test_the_journals_index_has_every_entry(folder):
    index = REPOSITORY / folder / "README.md"
    assert {page.name for page in index.parent.glob("*.md")} - {index.name, *links(index)} == set()


def test_the_manual_gives_the_format_that_results_state(skein):
    stated = skein.run({"duration": "100 ms", "presets": ["iridium"]}, "--offline").scenario_text.split()[2]
    assert f"| `format` | {stated} |" in (REPOSITORY / "docs/scenario.md").read_text()


def words_of_the_manual():
    return {word for page in REPOSITORY.glob("docs/*.md") for word in re.findall(r"[\w-]+", page.read_text())}


def test_the_manual_names_every_option(skein):
    def options(*command):
        usage, _, commands = skein(*command, "--help").stdout.partition("Subcommands:")
        own = set(re.findall(r"--[a-z][a-z-]+", usage))
        return own.union(*(options(*command, name) for name in re.findall(r"^  (\w+)", commands, re.M)))

    named = options()
    assert {"--offline", "--ssh"} <= named and named - words_of_the_manual() == set()


def test_the_manual_names_every_column_and_every_key_of_the_summary(skein):
    settings = world() | {"record": {"hops": True, "buckets": True, "loads": True}}
    result = send(skein, settings, [Packet(0, "a", "v")])
    headers = [table.read_text().partition("\n")[0] for table in result.folder.glob("*.csv")]
    names = {*result.summary, *",".join(headers).replace("_h0_", "_NAME_").split(",")}
    assert "backlog_ns" in names and names - words_of_the_manual() == set()
