"""The official client against a real model, with transformers as the oracle."""

import openai
import pytest
import torch
import transformers

from shardex.errors import ShardexError
from shardex.model.checkpoints.hub import resolve_model_directory
from tests.support import run_up_command, skip_missing_dependency

# The client marks /v1/completions as deprecated.
pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

MODEL_NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
MESSAGES = [{"role": "user", "content": "What is the capital of France? Réponds en français 🙂"}]


@pytest.fixture(scope="module")
def model_directory():
    try:
        return resolve_model_directory(MODEL_NAME)
    except ShardexError as error:
        skip_missing_dependency(f"cannot download {MODEL_NAME}: {error}")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, model_directory):
    with run_up_command(tmp_path_factory.mktemp("co-op"), "--model", MODEL_NAME, "--members", "4") as cluster:
        yield cluster.description


@pytest.fixture(scope="module")
def client(cluster):
    with openai.OpenAI(base_url=f"{cluster.api_urls[0]}/v1", api_key=cluster.api_key, max_retries=0) as client:
        yield client


@pytest.fixture(scope="module")
def tokenizer(model_directory):
    return transformers.AutoTokenizer.from_pretrained(model_directory)


@pytest.fixture(scope="module")
def generate_greedily(model_directory):
    model = transformers.AutoModelForCausalLM.from_pretrained(model_directory, dtype=torch.float32)

    def generate(prompt_ids, max_tokens):
        output = model.generate(torch.tensor([prompt_ids]), max_new_tokens=max_tokens, do_sample=False)
        return output[0, len(prompt_ids) :].tolist()

    return generate


def test_streamed_chat_equals_transformers(cluster, client, tokenizer, generate_greedily):
    prompt_ids = tokenizer.apply_chat_template(MESSAGES, add_generation_prompt=True)["input_ids"]
    expected_ids = generate_greedily(prompt_ids, 32)
    *chunks, last_chunk = client.chat.completions.create(
        model=MODEL_NAME,
        messages=MESSAGES,
        max_completion_tokens=32,
        temperature=0,
        stream=True,
        stream_options={"include_usage": True},
        extra_body={"return_token_ids": True},
    )
    assert [token_id for chunk in chunks for token_id in chunk.choices[0].token_ids] == expected_ids
    text = "".join(chunk.choices[0].delta.content for chunk in chunks)
    assert text == tokenizer.decode(expected_ids, skip_special_tokens=True)
    assert chunks[0].choices[0].delta.role == "assistant"
    assert chunks[-1].choices[0].finish_reason == ("stop" if expected_ids[-1] == tokenizer.eos_token_id else "length")
    assert (last_chunk.usage.prompt_tokens, last_chunk.usage.completion_tokens) == (len(prompt_ids), len(expected_ids))
    member_ids = {job["member_id"] for job in last_chunk.shardex["jobs"]}
    assert len({node.pid for node in cluster.nodes if node.id in member_ids}) >= 4


def test_completion_ends_before_stop_string(client, tokenizer, generate_greedily):
    prompt = "Monday, Tuesday, Wednesday,"
    expected_text, stop, _ = tokenizer.decode(generate_greedily(tokenizer.encode(prompt), 12)).partition("day, Sat")
    assert stop
    (choice,) = client.completions.create(model=MODEL_NAME, prompt=prompt, temperature=0, stop=stop).choices
    assert (choice.text, choice.finish_reason) == (expected_text, "stop")


def test_seed_repeats_sampled_output(client):
    def sample_text(seed):
        parameters = {"temperature": 1.5, "top_p": 0.9, "seed": seed, "max_tokens": 8}
        return client.completions.create(model=MODEL_NAME, prompt="Once", **parameters).choices[0].text

    assert sample_text(1) == sample_text(1) != sample_text(2)


def test_reply_can_be_sent_back_as_history(client):
    first = client.chat.completions.create(model=MODEL_NAME, messages=MESSAGES, max_tokens=2)
    for reply in (first.choices[0].message, first.choices[0].message.model_dump()):
        messages = [*MESSAGES, reply, {"role": "user", "content": [{"type": "text", "text": "Why?"}]}]
        second = client.chat.completions.create(model=MODEL_NAME, messages=messages, max_tokens=1)
        assert second.usage.prompt_tokens > first.usage.total_tokens


def test_models_and_errors_have_the_types_of_the_client(client):
    assert [model.id for model in client.models.list()] == [client.models.retrieve(MODEL_NAME).id] == [MODEL_NAME]
    with pytest.raises(openai.NotFoundError):
        client.completions.create(model="unknown", prompt="a")
    with pytest.raises(openai.BadRequestError, match="`best_of` is not supported"):
        client.completions.create(model=MODEL_NAME, prompt="a", best_of=2)
    with pytest.raises(openai.AuthenticationError):
        client.with_options(api_key="unknown").models.list()
