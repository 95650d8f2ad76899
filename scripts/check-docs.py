#!/usr/bin/env python3
"""Checks the links, test names, configuration keys and Rust snippets of the documentation."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def check_links(page: Path) -> Iterator[str]:
    prose = re.sub(r"```.*?```|`[^`]*`", "", page.read_text(), flags=re.DOTALL)
    for link in re.findall(r"\]\((?!\w+:)([^)]+)\)", prose):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield f"{page}: the link target {link} does not exist"


def check_rust_snippets(page: Path) -> Iterator[str]:
    library = (ROOT / "crates/pagegate/src/lib.rs").read_text()
    if "```rust" in page.read_text() and f'/{page.relative_to(ROOT)}")' not in library:
        yield f"{page}: no doctest in crates/pagegate/src/lib.rs includes its Rust snippets"


def check_test_names() -> Iterator[str]:
    page = ROOT / "docs/internals/testing.md"
    sources = "".join(path.read_text() for path in ROOT.glob("crates/*/tests/**/*.rs"))
    for name in re.findall(r"`([a-z]+(?:_[a-z]+)+)`", page.read_text().split("## Tests")[1]):
        if f"fn {name}(" not in sources:
            yield f"{page}: the test {name} does not exist"


def check_host_keys() -> Iterator[str]:
    page = ROOT / "docs/rust.md"
    source = (ROOT / "crates/host/src/config.rs").read_text()
    keys = set(re.findall(r"^    pub (\w+):", source, re.MULTILINE))
    table = page.read_text().split("## Configuration")[1].split("\n## ")[0]
    for key in sorted(keys ^ set(re.findall(r"^\| `(\w+)`", table, re.MULTILINE))):
        yield f"{page}: the key {key} is in only one of HostConfig and the table"


def main() -> None:
    errors = [*check_test_names(), *check_host_keys()]
    for page in PAGES:
        errors += [*check_links(page), *check_rust_snippets(page)]
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
