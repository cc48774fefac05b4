#!/usr/bin/python3
"""Lists the journal's entries at the end of their areas' pages. With --check it changes nothing, and fails if a list is stale.

An entry's first line is its title, and its third names its kind and area, which a summary may follow:

    > Decision, [store](areas/store.md). Can every read be checked? Yes.
"""
import argparse
import re
import sys
from dataclasses import dataclass
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"
AREAS = sorted((JOURNAL / "areas").glob("*.md"))
HEADER = re.compile(r"# (?P<title>.+)\n\n> (?P<kind>Decision|Bug), \[(?P<area>\w+)]\(areas/(?P=area)\.md\)\.(?P<summary>.*)")
FIRST_LIST = "## Decisions\n"


@dataclass(frozen=True, order=True)
class Entry:
    number: int
    kind: str
    area: str
    line: str


def read(path: Path) -> Entry:
    header = HEADER.match(path.read_text(encoding="utf-8"))
    if not header or header["area"] not in (page.stem for page in AREAS):
        sys.exit(f"journal/{path.name} needs a title and then a line such as: > Bug, [store](areas/store.md).")
    number = path.name.split("-")[0]
    summary = re.sub(r"]\((?=\d)", "](../", header["summary"])
    return Entry(int(number), header["kind"], header["area"], f"- [{number}](../{path.name}) {header['title']}{summary and '.'}{summary}\n")


def with_lists(page: Path, entries: list[Entry]) -> str:
    def listed(kind: str) -> str:
        return "".join(entry.line for entry in entries if (entry.area, entry.kind) == (page.stem, kind))

    story = page.read_text(encoding="utf-8").split(FIRST_LIST)[0]
    return f"{story}{FIRST_LIST}\n{listed('Decision')}\n## Bugs\n\n{listed('Bug')}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--check", action="store_true")
    check = parser.parse_args().check
    entries = sorted(map(read, JOURNAL.glob("[0-9]*.md")))
    for page in AREAS:
        text = with_lists(page, entries)
        if not check:
            page.write_text(text, encoding="utf-8")
        elif text != page.read_text(encoding="utf-8"):
            sys.exit(f"journal/areas/{page.name} is stale: run scripts/journal_index.py")


if __name__ == "__main__":
    main()
