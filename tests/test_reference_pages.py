"""The reference pages cover every command and configuration key, and no link in the manual is dead."""

import re
from pathlib import Path

from shardex.cli.main import COMMANDS
from shardex.node.config import NodeConfig

DOCS = Path(__file__).parents[1] / "docs"


def test_every_command_is_documented():
    page = (DOCS / "cli.md").read_text()
    assert [name for name in COMMANDS if f"`{name}`" not in page and f"`{name} " not in page] == []


def test_every_configuration_key_is_documented():
    page = (DOCS / "configuration.md").read_text()
    assert [key for key in NodeConfig.__struct_fields__ if f"`{key}`" not in page] == []


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    """GitHub's anchor for each heading."""
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_has_a_target():
    dead_links = []
    for page in (*DOCS.glob("*.md"), *DOCS.parent.glob("*.md")):
        for name, anchor in re.findall(r"\]\((?!\w+:)([^)#]*)#?([^)]*)\)", read_prose(page)):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                dead_links.append(f"{page.name}: {name}#{anchor}")
    assert not dead_links, "\n".join(dead_links)
