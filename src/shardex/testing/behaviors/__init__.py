"""Behaviors that make a member misbehave."""

import importlib
from pathlib import Path

from shardex.errors import InvalidInputError
from shardex.member.behavior import Behavior

BUILT_IN_BEHAVIORS = {
    "skip": "shardex.testing.behaviors.cheater:Cheater",
    "tamper": "shardex.testing.behaviors.tamperer:Tamperer",
}


def create_behavior(specification: str, data_directory: Path) -> Behavior:
    """Create the behavior of `NAME`, `NAME=ARGUMENT`, `module:Class` or `module:Class=ARGUMENT`."""
    name, _, argument = specification.partition("=")
    module_name, _, class_name = BUILT_IN_BEHAVIORS.get(name, name).partition(":")
    if not class_name:
        raise InvalidInputError(f"behavior={name!r} is neither module:Class nor one of {', '.join(BUILT_IN_BEHAVIORS)}")
    try:
        behavior_type = getattr(importlib.import_module(module_name), class_name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InvalidInputError(f"cannot load behavior={name!r}: {error}") from None
    if not (isinstance(behavior_type, type) and issubclass(behavior_type, Behavior)):
        raise InvalidInputError(f"behavior={name!r} is not a subclass of shardex.member.behavior.Behavior")
    return behavior_type(argument, data_directory)


def parse_share(argument: str, default: float) -> float:
    """Parse a behavior's argument as a fraction."""
    try:
        share = float(argument or default)
    except ValueError:
        share = -1.0
    if not 0 <= share <= 1:
        raise InvalidInputError(f"behavior argument={argument!r} is not a fraction in [0, 1]")
    return share
