"""Reading the examples in the manual's pages."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
DOCS = ROOT / "docs"


def blocks(text: str) -> list[tuple[str, str]]:
    """The language and the content of each fenced block."""
    return re.findall(r"^```(\w+)\n(.*?)^```", text, re.DOTALL | re.MULTILINE)


def python_of(text: str) -> str:
    return "".join(code for language, code in blocks(text) if language == "python")


def chapter(number: int) -> str:
    """A chapter of the guide."""
    (path,) = (DOCS / "guide").glob(f"{number:02}-*.md")
    return path.read_text()


def example(number: int, containing: str) -> str:
    """The one block of a chapter that contains some text."""
    (code,) = (code for _, code in blocks(chapter(number)) if containing in code)
    return code
