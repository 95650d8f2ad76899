#!/usr/bin/env python3
"""Checks the links, test names, configuration keys and Rust snippets of the documentation."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]
# The source file and the name of each struct, and the page and the section that list its keys.
CONFIGURATION_TABLES = [
    ("crates/host/src/config.rs", "HostConfig", "docs/configuration.md", "Hosts"),
    ("crates/engine/src/options.rs", "StorageTable", "docs/configuration.md", "Nodes"),
    ("crates/controller/src/options.rs", "ControllerOptions", "docs/configuration.md", "Nodes"),
    (
        "crates/store/src/server/archive/options.rs",
        "ArchiveOptions",
        "docs/history.md",
        "Configure",
    ),
]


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


def check_configuration_keys() -> Iterator[str]:
    for path, struct, page, heading in CONFIGURATION_TABLES:
        body = (ROOT / path).read_text().split(f"struct {struct} {{")[1].split("\n}")[0]
        keys = set(re.findall(r"^    (?:pub )?(\w+):", body, re.MULTILINE)) - {"cluster"}
        section = (ROOT / page).read_text().split(f"## {heading}\n")[1].split("\n## ")[0]
        for key in sorted(keys):
            if not re.search(rf"^(\| [^|]*)?\b{key}\b", section, re.MULTILINE):
                yield f"{page}: the section {heading} lacks the key {key} of {struct}"
        if struct == "HostConfig":
            for key in sorted(set(re.findall(r"^\| `(\w+)`", section, re.MULTILINE)) - keys):
                yield f"{page}: {struct} has no key {key}"


def main() -> None:
    errors = [*check_test_names(), *check_configuration_keys()]
    for page in PAGES:
        errors += [*check_links(page), *check_rust_snippets(page)]
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
