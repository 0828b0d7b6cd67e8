"""Chat templates. A publisher supplies them, so they run in a sandbox with limits on time and output."""

import itertools
import json
import sys
import time
from collections.abc import Mapping, Sequence
from types import FrameType
from typing import Any, NoReturn

import jinja2
from jinja2.runtime import Context
from jinja2.sandbox import ImmutableSandboxedEnvironment

from shardex.errors import InvalidInputError

MAX_TEMPLATE_LENGTH = 1 << 16
MAX_RENDERED_LENGTH = 2 << 20
MAX_RENDER_CPU_TIME_S = 1.0
_EVENTS_PER_CLOCK_READ = 16  # Reading the CPU clock is a system call.
_TEMPLATE_FILE_NAME = "<template>"  # The file name that Jinja gives to code compiled from a string.


class _RenderTimeout(BaseException):
    """Not an Exception, because Jinja discards those when it evaluates constants at compile time."""


class _Sandbox(ImmutableSandboxedEnvironment):
    """Also bounds the operators that build a huge value in one step, which the time limit cannot interrupt."""

    intercepted_binops = frozenset({"*", "**"})

    def call_binop(self, context: Context, operator: str, left: Any, right: Any) -> Any:
        left_size, right_size = (len(value) if hasattr(value, "__len__") else abs(value) for value in (left, right))
        if operator == "**" or left_size * right_size > MAX_RENDERED_LENGTH:
            raise jinja2.TemplateError(f"the result of operator {operator!r} may exceed {MAX_RENDERED_LENGTH}")
        return super().call_binop(context, operator, left, right)


def _raise_template_error(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)


def _encode_json(value: object, indent: int | None = None) -> str:
    return json.dumps(value, ensure_ascii=False, indent=indent)


# The options, filter and globals that templates written for transformers expect.
_environment = _Sandbox(trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols"])
_environment.filters["tojson"] = _encode_json
_environment.globals.update(raise_exception=_raise_template_error, strftime_now=time.strftime)


class ChatTemplate:
    """A Hugging Face chat template. It is compiled at first use, so a broken one disables only chat."""

    def __init__(self, source: str, special_tokens: Mapping[str, str]) -> None:
        self._source = source
        self._special_tokens = special_tokens
        self._template: jinja2.Template | None = None

    def render_prompt(self, messages: Sequence[Mapping[str, str]]) -> str:
        """Return the prompt for the assistant's next message. Blocks for up to MAX_RENDER_CPU_TIME_S."""
        deadline_s = time.thread_time() + MAX_RENDER_CPU_TIME_S
        event_indices, is_expired = itertools.count(), False

        # A trace function is the only way to interrupt a loop that produces no output.
        def check_deadline(frame: FrameType, event: str, argument: object) -> Any:
            nonlocal is_expired
            if not next(event_indices) % _EVENTS_PER_CLOCK_READ:
                is_expired = time.thread_time() > deadline_s
            if is_expired and event == "line":  # Other events also occur in finalizers, which discard exceptions.
                raise _RenderTimeout(f"rendering exceeded {MAX_RENDER_CPU_TIME_S} s of CPU time")
            return check_deadline if is_expired or frame.f_code.co_filename == _TEMPLATE_FILE_NAME else None

        previous_trace = sys.gettrace()
        sys.settrace(check_deadline)
        try:
            return self._render_bounded(messages)
        except (Exception, _RenderTimeout) as error:  # A template can cause an exception of any type.
            raise InvalidInputError(f"the model's chat template failed on messages: {error}") from error
        finally:
            sys.settrace(previous_trace)

    def _render_bounded(self, messages: Sequence[Mapping[str, str]]) -> str:
        if len(self._source) > MAX_TEMPLATE_LENGTH:
            raise jinja2.TemplateError(f"its length {len(self._source)} exceeds {MAX_TEMPLATE_LENGTH} characters")
        if self._template is None:
            self._template = _environment.from_string(self._source)
        parts = []
        length = 0
        for part in self._template.generate(messages=messages, add_generation_prompt=True, **self._special_tokens):
            length += len(part)
            if length > MAX_RENDERED_LENGTH:
                raise jinja2.TemplateError(f"its output exceeds {MAX_RENDERED_LENGTH} characters")
            parts.append(part)
        return "".join(parts)
