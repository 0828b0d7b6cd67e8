import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.errors import InvalidInputError
from shardex.gateway.frontend.formats.completions_encoder import CompletionsEncoder
from shardex.gateway.frontend.formats.encoder import ResponseEncoder
from shardex.gateway.frontend.parameters import ChatParameters, CompletionParameters, parse_body
from shardex.model.sampling import is_valid_sampling


def parse_completion(**fields):
    return parse_body(json.dumps({"model": "m", "prompt": "p", **fields}).encode(), CompletionParameters)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("n", 129),
        ("best_of", 3),
        ("suffix", "end"),
        ("logprobs", 21),
        ("top_logprobs", 2),
        ("frequency_penalty", 2.1),
        ("repetition_penalty", 0),
        ("logit_bias", {"5": 101}),
        ("tools", [{"type": "function"}]),
        ("response_format", {"type": "json_schema"}),
        ("top_k", -2),
        ("temprature", 0),
        ("temperature", -0.1),
        ("temperature", "1"),
        ("top_p", -1),
        ("max_tokens", 0),
        ("max_tokens", 1.5),
        ("seed", 1 << 64),
        ("tool_choice", "required"),
        ("stop", ["a"] * 17),
        ("verification", "none"),
        ("stream_options", {"unknown": True}),
    ],
)
def test_refusal_names_parameter(name, value):
    with pytest.raises(InvalidInputError, match=name):
        parse_completion(**{name: value})


def test_neutral_values_and_nulls_select_defaults():
    parameters = parse_completion(n=1, presence_penalty=0.0, logprobs=None, echo=False, temperature=None, seed=-2)
    sampling = parameters.create_sampling()
    assert (sampling.temperature, sampling.top_p, sampling.seed) == (1.0, 1.0, (1 << 64) - 2)


@pytest.mark.parametrize(("prompt", "expected"), [("a", "a"), (["a"], "a"), ([1], [1]), ([[1, 2]], [1, 2])])
def test_single_prompt_forms(prompt, expected):
    assert parse_completion(prompt=prompt).get_prompts() == [expected]


@pytest.mark.parametrize("prompt", [["a"] * 129, [[1], 2], [1, "a"]])
def test_invalid_prompt_batch_is_refused(prompt):
    with pytest.raises(InvalidInputError, match="prompts"):
        parse_completion(prompt=prompt).get_prompts()


def test_conflicting_token_limits_are_refused():
    body = {"model": "m", "messages": [{"role": "user", "content": ""}], "max_tokens": 1, "max_completion_tokens": 2}
    with pytest.raises(InvalidInputError, match="differ"):
        parse_body(json.dumps(body).encode(), ChatParameters)


json_values = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.floats(0, 1) | st.text(max_size=3),
    lambda children: st.lists(children, max_size=2) | st.dictionaries(st.text(max_size=2), children, max_size=2),
    max_leaves=3,
)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.dictionaries(st.sampled_from(CompletionParameters.__struct_fields__), json_values, max_size=2))
def test_any_body_is_refused_or_gives_sampling_that_members_accept(fields):
    try:
        parameters = parse_completion(**fields)
    except InvalidInputError:
        return
    assert is_valid_sampling(parameters.create_sampling())


SCHEMA = {"type": "object", "required": ["ok"]}


@pytest.mark.parametrize(
    "fields",
    [
        {"response_format": {"type": "json_schema", "json_schema": SCHEMA}},
        {"response_format": {"type": "json_object", "schema": SCHEMA}},
        {"response_format": {"type": "json_object", "json_schema": {"schema": SCHEMA}}},
        {"tools": [{"function": {"name": "f"}, "parameters": SCHEMA}], "tool_choice": "required"},
        {"tools": [{"function": {"name": "f", "input_schema": SCHEMA}}], "tool_choice": "required"},
    ],
)
def test_misplaced_schema_is_refused(fields):
    body = {"model": "m", "messages": [{"role": "user", "content": ""}]}
    with pytest.raises(InvalidInputError, match=r"schema"):
        parse_body(json.dumps(body | fields).encode(), ChatParameters)


def test_schema_with_the_fields_of_openai_is_accepted():
    json_schema = {"name": "reply", "description": "", "strict": True, "schema": SCHEMA}
    parameters = parse_completion(response_format={"type": "json_schema", "json_schema": json_schema})
    assert parameters.response_format.get_schema() == SCHEMA


def test_seed_of_minus_one_is_random():
    assert len({parse_completion(seed=-1).create_sampling().seed for _ in range(3)}) == 3


def test_tools_of_a_system_message_reach_the_template():
    message = {"role": "system", "content": "Hi", "tools": "[]"}
    parameters = parse_body(json.dumps({"model": "m", "messages": [message]}).encode(), ChatParameters)
    assert parameters.messages[0].convert_for_template() == message


@pytest.mark.parametrize("has_token_ids", [False, True])
@pytest.mark.parametrize(
    ("parameters_type", "fields"),
    [(CompletionParameters, {"prompt": "a"}), (ChatParameters, {"messages": [{"role": "user", "content": "a"}]})],
)
@settings(derandomize=True, deadline=None, max_examples=30)
@given(st.text('%bd"\\\n\u00e9', max_size=4), st.text())
def test_preformatted_event_equals_the_general_one(parameters_type, fields, has_token_ids, model_name, text):
    body = {"model": model_name, "stream": True, "return_token_ids": has_token_ids, **fields}
    encoder = CompletionsEncoder(parse_body(json.dumps(body).encode(), parameters_type), 1, 2)
    encoder.set_request_id("id")
    assert encoder.encode_text_event(1, text, 7) == ResponseEncoder.encode_text_event(encoder, 1, text, 7)
