"""Renders chat templates. A publisher supplies them, so a service calls this only through `IsolatedTokenizer`."""

import functools
import json
from collections.abc import Mapping
from datetime import datetime
from typing import Any, NoReturn

import jinja2
from jinja2.ext import Extension, loopcontrols
from jinja2.meta import find_undeclared_variables
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from shardex.errors import InvalidInputError

MAX_TEMPLATE_LENGTH = 1 << 16
MAX_RENDERED_LENGTH = 2 << 20


class _GenerationBlock(Extension):
    """`{% generation %}` marks the assistant's text for training, and renders as its body."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Parser) -> jinja2.nodes.Node:
        next(parser.stream)
        return jinja2.nodes.Scope(parser.parse_statements(("name:endgeneration",), drop_needle=True))


class _Namespace(jinja2.utils.Namespace):
    """The interpreter reads a namespace's attributes, such as `__html__`, and calls them outside the sandbox."""

    def __init__(self, /, *arguments: Any, **keywords: Any) -> None:
        super().__init__()
        for name, value in dict(*arguments, **keywords).items():
            self[name] = value

    def __setitem__(self, name: str, value: Any) -> None:
        if str(name).startswith("_"):
            raise jinja2.exceptions.SecurityError(f"the namespace attribute name={name!r} is unsafe")
        super().__setitem__(name, value)


class _DictFactory:
    """Replaces `dict`, whose unbound methods, such as `dict.update`, the sandbox does not recognize."""

    fromkeys = staticmethod(dict.fromkeys)

    def __call__(self, /, *arguments: Any, **keywords: Any) -> dict[Any, Any]:
        return dict(*arguments, **keywords)


def _raise_template_error(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)


def _encode_json(
    value: object, ensure_ascii: bool = False, indent: Any = None, separators: Any = None, sort_keys: bool = False
) -> str:
    return json.dumps(value, ensure_ascii=ensure_ascii, indent=indent, separators=separators, sort_keys=sort_keys)


@functools.lru_cache(maxsize=32)
def _compile_template(source: str) -> jinja2.Template:
    """Compile with the options, filter and globals of transformers."""
    environment = ImmutableSandboxedEnvironment(
        trim_blocks=True, lstrip_blocks=True, extensions=[_GenerationBlock, loopcontrols]
    )
    environment.filters["tojson"] = _encode_json
    environment.globals["namespace"] = _Namespace
    environment.globals["dict"] = _DictFactory()
    environment.globals["raise_exception"] = _raise_template_error
    environment.globals["strftime_now"] = lambda format: datetime.now().strftime(format)
    return environment.from_string(source)


@functools.lru_cache(maxsize=32)
def list_template_variables(source: str) -> set[str]:
    """Return the variables that a template reads. `render_template` must have accepted it."""
    return find_undeclared_variables(_compile_template(source).environment.parse(source))


def render_template(source: str, variables: Mapping[str, object]) -> str:
    """Render a Hugging Face chat template."""
    if len(source) > MAX_TEMPLATE_LENGTH:
        raise InvalidInputError(f"the model's chat template exceeds {MAX_TEMPLATE_LENGTH} characters")
    try:
        text = _compile_template(source).render(variables)
        if len(text) > MAX_RENDERED_LENGTH:
            raise jinja2.TemplateError(f"its output exceeds {MAX_RENDERED_LENGTH} characters")
    except MemoryError:
        raise
    except Exception as error:  # A template can cause an exception of any type.
        raise InvalidInputError(f"the model's chat template failed on messages: {str(error)[:500]!r}") from None
    return text
