"""The process that renders chat templates. The kernel enforces its limits on memory and CPU time.

Each line of stdin is the JSON array [source, variables, cpu_time_s]. Each line of stdout is [is_rendered, text].
"""

import functools
import json
import resource
import signal
import sys
from datetime import datetime
from typing import Any, NoReturn

import jinja2
from jinja2.ext import Extension, loopcontrols
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

MAX_MEMORY_BYTES = 256 << 20
MAX_RENDERED_LENGTH = 2 << 20


class _GenerationBlock(Extension):
    """`{% generation %}` marks the assistant's text for training, and renders as its body."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Parser) -> jinja2.nodes.Node:
        next(parser.stream)
        return jinja2.nodes.Scope(parser.parse_statements(("name:endgeneration",), drop_needle=True))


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
    environment.globals["raise_exception"] = _raise_template_error
    environment.globals["strftime_now"] = lambda format: datetime.now().strftime(format)
    return environment.from_string(source)


def _render_template(source: str, variables: dict[str, Any]) -> str:
    text = _compile_template(source).render(variables)
    if len(text) > MAX_RENDERED_LENGTH:
        raise jinja2.TemplateError(f"its output exceeds {MAX_RENDERED_LENGTH} characters")
    return text


def serve_requests() -> None:
    if sys.platform == "linux":  # macOS does not enforce RLIMIT_DATA.
        resource.setrlimit(resource.RLIMIT_DATA, (MAX_MEMORY_BYTES, MAX_MEMORY_BYTES))
    for line in sys.stdin.buffer:
        try:
            source, variables, cpu_time_s = json.loads(line)
            signal.setitimer(signal.ITIMER_PROF, cpu_time_s)  # SIGPROF terminates the process, also in native code.
            reply = True, _render_template(source, variables)
        except MemoryError:
            reply = False, f"rendering exceeded {MAX_MEMORY_BYTES} bytes of memory"
        except Exception as error:  # A template can cause an exception of any type.
            reply = False, str(error)[:500]
        signal.setitimer(signal.ITIMER_PROF, 0)
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    serve_requests()
