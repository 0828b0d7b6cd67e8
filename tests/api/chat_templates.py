"""Small chat templates, written for these tests, in the syntax of each family of models."""

from typing import NamedTuple

from tokenizers import Tokenizer

from shardex.model.text.reply_format import HarmonyTag

_TOOLS = "{% for tool in tools or () %}{{ tool.function | tojson }}{% endfor %}"
_CALLS = "{% for call in m.tool_calls or () %}{% set call = call.function %}CALL{% endfor %}"
_VALUE = "{{ value if value is string else value | tojson }}"
_TURNS = (
    _TOOLS
    + "{% for m in messages %}<|im_start|>{{ m.role }}\n"
    + "{% if m.role == 'system' and not loop.first %}{{ raise_exception('late system message') }}{% endif %}"
    + "{% if m.reasoning_content %}<think>\n{{ m.reasoning_content }}\n</think>\n\n{% endif %}"
    + "{% if m.role == 'tool' %}<tool_response>{{ m.content }}</tool_response>{% else %}{{ m.content }}{% endif %}"
    + _CALLS
    + "<|im_end|>{% endfor %}<|im_start|>{{ 'assistant\n' }}"
)
_THINKING_SWITCH = "{{ '<think>\n\n</think>\n\n' if enable_thinking is false }}"
_OPEN_THINKING = "{{ '<think>\n' }}"


class Family(NamedTuple):
    template: str
    special_texts: tuple[str, ...]
    reasoning: str  # What the model writes, with %s for its thoughts.
    answer: str  # Likewise, for its content.
    call: str  # Likewise, for the argument `text` of the tool `echo`.


class ScriptedFamily(NamedTuple):
    """Writes the scripts of a `ScriptedEngine`."""

    family: Family
    tokenizer: Tokenizer

    def encode_reply(self, text):
        return [*self.tokenizer.encode(text, add_special_tokens=False).ids, self.tokenizer.token_to_id("<|im_end|>")]

    def write_answer(self, thoughts, content):
        return self.encode_reply(self.family.reasoning % thoughts + self.family.answer % content)

    def write_call(self, thoughts, *texts):
        return self.encode_reply(self.family.reasoning % thoughts + "".join(self.family.call % text for text in texts))

    def decode_tokens(self, token_ids):
        return self.tokenizer.decode(token_ids, skip_special_tokens=False)


FAMILIES = {
    "json": Family(
        _TURNS.replace("CALL", "<tool_call>\n{{ call | tojson }}\n</tool_call>") + _THINKING_SWITCH,
        (),
        "<think>\n%s\n</think>\n\n",
        "%s",
        '<tool_call>\n{"name": "echo", "arguments": {"text": "%s"}}\n</tool_call>',
    ),
    "xml": Family(
        _TURNS.replace(
            "CALL",
            "<tool_call>\n<function={{ call.name }}>\n{% for key, value in call.arguments | items %}"
            + f"<parameter={{{{ key }}}}>\n{_VALUE}\n</parameter>\n{{% endfor %}}</function>\n</tool_call>",
        )
        + _OPEN_THINKING,
        (),
        "%s\n</think>\n\n",
        "%s",
        "<tool_call>\n<function=echo>\n<parameter=text>\n%s\n</parameter>\n</function>\n</tool_call>",
    ),
    "glm": Family(
        _TURNS.replace(
            "CALL",
            "<tool_call>{{ call.name }}{% for key, value in call.arguments | items %}"
            + f"<arg_key>{{{{ key }}}}</arg_key><arg_value>{_VALUE}</arg_value>{{% endfor %}}</tool_call>",
        )
        + _OPEN_THINKING,
        (
            "<think>",
            "</think>",
            "<tool_call>",
            "</tool_call>",
            "<arg_key>",
            "</arg_key>",
            "<arg_value>",
            "</arg_value>",
        ),
        "%s\n</think>\n\n",
        "%s",
        "<tool_call>echo<arg_key>text</arg_key><arg_value>%s</arg_value></tool_call>",
    ),
    "mistral": Family(
        "{{ raise_exception('effort') if reasoning_effort | default('none') not in ['none', 'high'] }}"
        + "effort={{ reasoning_effort }};"
        + _TURNS.replace("CALL", "[TOOL_CALLS]{{ call.name }}[ARGS]{{ call.arguments | tojson }}")
        .replace("<think>\n", "[THINK]")
        .replace("\n</think>\n\n", "[/THINK]"),
        ("[THINK]", "[/THINK]", "[TOOL_CALLS]", "[ARGS]"),
        "[THINK]%s[/THINK]",
        "%s",
        '[TOOL_CALLS]echo[ARGS]{"text": "%s"}',
    ),
    "harmony": Family(
        "effort={{ reasoning_effort }};"
        + _TOOLS
        + "{% for m in messages if m.role != 'system' or messages[0] == m %}<|start|>{{ m.role }}"
        + "{{ raise_exception('both') if m.tool_calls and m.thinking and m.content }}"
        + "{% if m.thinking %}<|channel|>analysis<|message|>{{ m.thinking }}<|end|><|start|>assistant{% endif %}"
        + "{% if m.tool_calls %}{% set call = m.tool_calls[0].function %}"
        + "<|channel|>commentary to=functions.{{ call.name }}<|message|>{{ call.arguments | tojson }}<|call|>"
        + "{% else %}<|channel|>final<|message|>{{ m.content }}<|end|>{% endif %}{% endfor %}<|start|>assistant",
        tuple(HarmonyTag),
        "<|channel|>analysis<|message|>%s<|end|><|start|>assistant",
        "<|channel|>final<|message|>%s",
        '<|channel|>commentary to=functions.echo<|message|>{"text": "%s"}',
    ),
}
ECHO_SCHEMA = {"type": "object", "properties": {"text": {"type": "string"}}, "required": ["text"]}
ECHO_TOOL = {"type": "function", "function": {"name": "echo", "parameters": ECHO_SCHEMA}}
