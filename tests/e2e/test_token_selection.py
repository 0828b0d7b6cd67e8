"""Sampling options, log probabilities and constrained decoding on a running co-op, through the OpenAI SDK."""

import json
import math
import time
import urllib.request
from typing import Literal

import openai
import psutil
import pydantic
import pytest
import torch
import transformers

from shardex.gateway.scheduler.running.watchdog import MIN_STEP_TIMEOUT_S
from shardex.model.standin import write_standin
from tests.support import run_up_command

PROMPT = [5, 300, 301, 302, 300, 17, 400]
MESSAGES = [{"role": "user", "content": "Describe a pet."}]
TEMPLATE = "{{ tools | tojson if tools }}{% for message in messages %}{{ message.content }}<|im_end|>{% endfor %}"


class Owner(pydantic.BaseModel):
    name: str = pydantic.Field(max_length=8)


class Pet(pydantic.BaseModel):
    kind: Literal["cat", "dög"]
    age: int = pydantic.Field(ge=0, le=30)
    owners: list[Owner] = pydantic.Field(min_length=1, max_length=2)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    write_standin(directory := tmp_path_factory.mktemp("model"), "tiny", 0)
    (directory / "chat_template.jinja").write_text(TEMPLATE)
    (directory / "generation_config.json").write_text('{"top_k": 1, "temperature": 0.7}')
    return directory


@pytest.fixture(scope="module")
def cluster(directory, tmp_path_factory):
    options = "--model", directory, "--drift", 1e-6, "--gateways", 2
    with run_up_command(tmp_path_factory.mktemp("co-op"), *options) as cluster:
        yield cluster.description


@pytest.fixture(scope="module")
def client(cluster):
    """Another gateway schedules its requests, so every option and result is encoded in messages."""
    headers = {"Authorization": f"Bearer {cluster.api_key}"}
    with urllib.request.urlopen(urllib.request.Request(cluster.api_urls[0] + "/v1/members", None, headers)) as response:
        scheduler_ids = {member["scheduler_id"] for member in json.load(response)["data"]}
    gateways = [node for node in cluster.nodes if node.role == "gateway"]
    (url,) = [url for node, url in zip(gateways, cluster.api_urls, strict=True) if node.id not in scheduler_ids]
    with openai.OpenAI(base_url=url + "/v1", api_key=cluster.api_key) as client:
        yield client


@pytest.fixture(scope="module")
def compute_logits(directory):
    torch.set_num_threads(1)
    model = transformers.AutoModelForCausalLM.from_pretrained(directory)
    return torch.inference_mode()(lambda token_ids: model(torch.tensor([token_ids])).logits[0])


def generate_tokens(client, directory, max_tokens=60, **options):
    extra_body = {"return_token_ids": True, "ignore_eos": True, **options}
    response = client.completions.create(
        model=str(directory), prompt=PROMPT, max_tokens=max_tokens, extra_body=extra_body
    )
    return response.choices[0].token_ids


def test_defaults_of_the_model_apply_unless_overridden(client, directory):
    greedy_ids = generate_tokens(client, directory, temperature=0)
    assert generate_tokens(client, directory) == greedy_ids != generate_tokens(client, directory, top_k=0)


@pytest.mark.parametrize("verification", ["sampled", "full"])
def test_top_k_and_min_p_bound_every_token(client, directory, compute_logits, verification):
    token_ids = generate_tokens(client, directory, temperature=1, top_k=4, min_p=0.6, seed=1, verification=verification)
    logits = compute_logits(PROMPT + token_ids[:-1])[len(PROMPT) - 1 :]
    chosen = logits[range(len(token_ids)), token_ids]
    assert (logits > chosen[:, None]).sum(1).max() == 3
    assert (chosen >= logits.max(1).values + math.log(0.6) - 1e-4).all()


@pytest.mark.parametrize("verification", ["sampled", "full"])
@pytest.mark.parametrize(
    "options",
    [
        {"repetition_penalty": 1.3},
        {"frequency_penalty": 0.4, "presence_penalty": 0.3},
        {"presence_penalty": -0.5, "logit_bias": {"7": 2.5}},
    ],
)
def test_adjusted_tokens_follow_the_logits_of_transformers(client, directory, compute_logits, options, verification):
    token_ids = generate_tokens(client, directory, temperature=0, verification=verification, **options)
    assert token_ids != generate_tokens(client, directory, temperature=0)
    penalize = transformers.RepetitionPenaltyLogitsProcessor(options.get("repetition_penalty", 1.0))
    for index, row in enumerate(compute_logits(PROMPT + token_ids[:-1])[len(PROMPT) - 1 :]):
        row = row.clone()  # noqa: PLW2901
        row[7] += options.get("logit_bias", {}).get("7", 0)
        (logits,) = penalize(torch.tensor([PROMPT + token_ids[:index]]), row[None])
        counts = torch.bincount(torch.tensor(token_ids[:index], dtype=torch.long), minlength=len(logits))
        logits -= options.get("frequency_penalty", 0) * counts + options.get("presence_penalty", 0) * (counts > 0)
        assert logits.argmax() == token_ids[index]


@pytest.mark.parametrize("max_tokens", [0, 3])
def test_echoed_log_probabilities_equal_those_of_transformers(client, directory, compute_logits, max_tokens):
    prompts = [PROMPT * 11, PROMPT[:1]]
    options = {"model": str(directory), "echo": True, "logprobs": 2, "max_tokens": max_tokens}
    response = client.completions.create(prompt=prompts, extra_body={"return_token_ids": True}, **options)
    for prompt, choice in zip(prompts, response.choices, strict=True):
        token_ids, logprobs = prompt + choice.token_ids, choice.logprobs
        assert len(logprobs.tokens) == len(logprobs.text_offset) == len(prompt) + max_tokens
        expected = compute_logits(token_ids).log_softmax(1)[:-1]
        assert logprobs.token_logprobs[0] is logprobs.top_logprobs[0] is None
        assert logprobs.token_logprobs[1:] == pytest.approx(
            expected[range(len(expected)), token_ids[1:]].tolist(), abs=1e-3
        )
        maxima = [max(alternatives.values()) for alternatives in logprobs.top_logprobs[1:]]
        assert maxima == pytest.approx(expected.max(1).values.tolist(), abs=1e-3)
    chunks = list(client.completions.create(prompt="ba ko", stream=True, **options))
    assert "".join(chunk.choices[0].text for chunk in chunks).startswith("ba ko")
    assert "".join(chunks[0].choices[0].logprobs.tokens).startswith("ba ko")


def test_scored_prompt_may_fill_the_context(client, directory, compute_logits):
    context_length = client.models.retrieve(str(directory)).context_length
    prompt = torch.randint(3, 1000, [context_length - 1], generator=torch.Generator().manual_seed(0)).tolist()
    options = {"model": str(directory), "prompt": prompt, "echo": True, "logprobs": 1}
    (choice,) = client.completions.create(max_tokens=1, extra_body={"return_token_ids": True}, **options).choices
    expected = compute_logits(prompt).log_softmax(1)[range(len(prompt)), prompt[1:] + choice.token_ids]
    assert len(prompt) > 2048 and choice.logprobs.token_logprobs[1:] == pytest.approx(expected.tolist(), abs=1e-3)
    response = client.completions.create(**options | {"prompt": prompt[:2047]}, max_tokens=2)
    assert (response.usage.total_tokens, response.choices[0].finish_reason) == (2048, "length")
    with pytest.raises(openai.BadRequestError, match="limit of full verification"):
        client.completions.create(**options | {"prompt": prompt[:2048]}, max_tokens=2)
    with pytest.raises(openai.BadRequestError, match="scored prompts"):
        client.completions.create(max_tokens=1, n=128, **options)


def test_chat_log_probabilities_change_no_token_and_spell_the_reply(client, directory):
    options = {"model": str(directory), "messages": MESSAGES, "max_tokens": 40, "seed": 3, "extra_body": {"top_k": 0}}
    content = client.chat.completions.create(**options).choices[0].message.content
    entries = client.chat.completions.create(logprobs=True, top_logprobs=3, **options).choices[0].logprobs.content
    assert bytes(byte for entry in entries for byte in entry.bytes).decode(errors="replace") == content
    assert {len(entry.top_logprobs) for entry in entries} == {3}
    chunks = list(client.chat.completions.create(stream=True, logprobs=True, top_logprobs=3, **options))
    streamed = [entry for chunk in chunks[:-1] for entry in chunk.choices[0].logprobs.content]
    assert [entry.logprob for entry in streamed] == pytest.approx([entry.logprob for entry in entries], abs=1e-3)


@pytest.mark.parametrize("extra_body", [{"top_k": 0}, {"top_k": 30}, {"top_k": 0, "verification": "full"}])
def test_random_weights_produce_valid_structured_output(client, directory, extra_body):
    options = {"model": str(directory), "messages": MESSAGES, "max_tokens": 500, "extra_body": extra_body}
    choices = client.chat.completions.parse(response_format=Pet, n=3, seed=0, **options).choices
    assert len({choice.message.parsed.model_dump_json() for choice in choices}) > 1
    tools = [openai.pydantic_function_tool(Owner), openai.pydantic_function_tool(Pet)]
    for tool_choice in ("required", {"type": "function", "function": {"name": "Pet"}}):
        with client.chat.completions.stream(tools=tools, tool_choice=tool_choice, **options) as stream:
            (choice,) = stream.get_final_completion().choices
        assert choice.finish_reason == "tool_calls"
        assert isinstance(
            choice.message.tool_calls[0].function.parsed_arguments, Pet if tool_choice != "required" else Pet | Owner
        )


def test_json_object_is_valid_once_it_ends(client, directory):
    closing_ids = transformers.AutoTokenizer.from_pretrained(directory).convert_tokens_to_ids(['"', "}", "]"])
    (choice,) = client.chat.completions.create(
        model=str(directory),
        messages=MESSAGES,
        response_format={"type": "json_object"},
        logit_bias=dict.fromkeys(map(str, closing_ids), 3),
    ).choices
    assert choice.finish_reason == "stop"
    assert isinstance(json.loads(choice.message.content), dict)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"logit_bias": {"1024": 1}}, "logit_bias"),
        *(
            ({"response_format": {"type": "json_schema", "json_schema": {"name": "x", "schema": schema}}}, "schema")
            for schema in ({"type": "x"}, {"$ref": "#/missing"}, {"type": "integer", "minimum": 2, "maximum": 1})
        ),
    ],
)
def test_invalid_option_is_refused(client, directory, options, message):
    with pytest.raises(openai.BadRequestError, match=message):
        client.chat.completions.create(model=str(directory), messages=MESSAGES, **options)


def test_paused_replica_delays_a_stream_without_a_failover(cluster, client, directory):
    (replica,) = (psutil.Process(node.pid) for node in cluster.nodes if node.role == "replica")
    options = {"max_tokens": 200, "logprobs": 0, "extra_body": {"ignore_eos": True}}
    stream = client.completions.create(model=str(directory), prompt=PROMPT, stream=True, **options)
    next(stream)
    replica.suspend()
    time.sleep(2 * MIN_STEP_TIMEOUT_S)
    replica.resume()
    *chunks, last_chunk = stream
    assert (len(chunks), len(last_chunk.shardex["jobs"])) == (199, 4)


def test_penalized_stream_survives_the_loss_of_members_and_nobody_is_blamed(cluster, client, directory):
    options = {"temperature": 0, "frequency_penalty": 1}
    expected_ids, token_ids = generate_tokens(client, directory, 300, **options), []
    extra_body = {"return_token_ids": True, "ignore_eos": True, **options}
    members = client.get("/members", cast_to=object)["data"]
    assert {member["state"] for member in members} == {"active"}
    processes = [
        psutil.Process(node.pid)
        for node in cluster.nodes
        if node.id in {each["id"] for each in members if each["block_index"] == 3}
    ]
    chunks = client.completions.create(
        model=str(directory), prompt=PROMPT, max_tokens=300, stream=True, extra_body=extra_body
    )
    try:
        for chunk in chunks:
            token_ids += chunk.choices[0].token_ids
            if len(token_ids) == 5:
                processes[0].suspend()
            elif len(token_ids) == 100:
                processes[0].resume()
                processes[1].kill()
    finally:
        processes[0].resume()
    assert token_ids == expected_ids
    assert len(chunk.shardex["jobs"]) > 4
