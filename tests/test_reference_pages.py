"""The reference pages cover every command and configuration key."""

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
