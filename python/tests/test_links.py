"""The manual's links lead somewhere, and its index leads to every page."""

import re
from pathlib import Path

from manual import DOCS, ROOT

PAGES = sorted(DOCS.rglob("*.md"))
OTHERS = [*ROOT.glob("*.md"), *ROOT.glob("[bho]*/*.md"), *(ROOT / "journal").rglob("*.md")]


def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def links(page: Path) -> list[tuple[Path, str]]:
    """The file and the anchor of each link that stays within the repository."""
    found = re.findall(r"\]\(([^):#\s]*)#?([^):\s]*)\)", re.sub(r"`[^`\n]*`", "", prose(page)))
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in found]


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in headings}


def test_links_from_and_into_the_manual() -> None:
    broken = [
        f"{page.relative_to(ROOT)} -> {target}#{anchor}"
        for page in PAGES + OTHERS
        for target, anchor in links(page)
        if DOCS in (*page.parents, *target.parents)
        and not (target.exists() and (not anchor or anchor in anchors(target)))
    ]
    assert not broken, "\n".join(broken)


def test_every_page_can_be_found() -> None:
    indexes = [DOCS / "README.md", DOCS / "operations.md", ROOT / "ARCHITECTURE.md"]
    listed = {target for index in indexes for target, _ in links(index)}
    assert {page for page in PAGES if page not in listed} <= {DOCS / "README.md"}
