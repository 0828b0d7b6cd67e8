"""Unmodified SDKs run a tool loop on a co-op, whose model reasons and writes its calls as XML."""

import agents
import anthropic
import openai

from shardex.model.standin import write_standin
from tests.api.chat_templates import ECHO_TOOL, FAMILIES
from tests.model.scripted_checkpoint import write_scripted_checkpoint

CALL_REPLY = [
    "I should call it.",
    "\n</think>\n\n<tool_call>\n<function=echo>\n<parameter=text>\nhello",
    " again\n</parameter>\n</function>\n</tool_call>",
]
ANSWER_REPLY = ["It has run.\n</think>\n\n", "It printed hello."]
USER_MESSAGE = {"role": "user", "content": "Print it. " * 30}


async def run_chat_loop(sdk, name):
    options = {"model": name, "tools": [ECHO_TOOL]}
    async with sdk.chat.completions.stream(messages=[USER_MESSAGE], **options) as stream:
        first = await stream.get_final_completion()
    message, (call,) = first.choices[0].message, first.choices[0].message.tool_calls
    assert (message.reasoning_content, call.function.arguments) == (CALL_REPLY[0], '{"text": "hello again"}')
    result = {"role": "tool", "tool_call_id": call.id, "content": "hello again"}
    second = await sdk.chat.completions.create(messages=[USER_MESSAGE, message, result], **options)
    assert second.choices[0].message.content == ANSWER_REPLY[1]
    assert second.usage.prompt_tokens_details.cached_tokens > 0
    completion = await sdk.chat.completions.create(
        model=name, messages=[USER_MESSAGE, message, result], response_format={"type": "json_object"}, max_tokens=3
    )
    assert completion.choices[0].message.reasoning_content == "It has run."
    assert completion.choices[0].message.content.startswith("{")


async def run_agents_loop(sdk, name):
    texts = []

    @agents.function_tool
    def echo(text: str) -> str:
        texts.append(text)
        return text

    agent = agents.Agent("Printer", instructions="Print.", tools=[echo], model=name)
    config = agents.RunConfig(model_provider=agents.OpenAIProvider(openai_client=sdk), tracing_disabled=True)
    assert (await agents.Runner.run(agent, "Print it.", run_config=config)).final_output == ANSWER_REPLY[1]
    result = agents.Runner.run_streamed(agent, "Print it.", run_config=config)
    assert [event async for event in result.stream_events()] and result.final_output == ANSWER_REPLY[1]
    assert texts == ["hello again"] * 2


async def run_anthropic_loop(sdk, name):
    texts = []

    @anthropic.beta_async_tool
    async def echo(text: str) -> str:
        """Print a text."""
        texts.append(text)
        return text

    for is_streamed in (False, True):
        options = {"model": name, "max_tokens": 100, "tools": [echo], "messages": [USER_MESSAGE], "stream": is_streamed}
        message = await sdk.beta.messages.tool_runner(**options).until_done()
        assert (message.content[-1].text, message.usage.cache_read_input_tokens > 0) == (ANSWER_REPLY[1], True)
    assert texts == ["hello again"] * 2


async def test_sdks_finish_a_tool_loop(start_cluster, tmp_path):
    write_standin(tmp_path / "standin", "tiny", 0)
    directory, template = tmp_path / "model", FAMILIES["xml"].template
    write_scripted_checkpoint(directory, tmp_path / "standin/tokenizer.json", template, CALL_REPLY, ANSWER_REPLY)
    name, settings = str(directory), {"min_prefix_multiplication_count": 1}
    cluster = await start_cluster(models=(name,), standin_count=0, member_count=4, node_settings=settings)
    url, api_key = cluster.description.api_urls[0], cluster.description.api_key
    agents.set_tracing_disabled(True)
    async with openai.AsyncOpenAI(base_url=url + "/v1", api_key=api_key) as sdk:
        await run_chat_loop(sdk, name)
        await run_agents_loop(sdk, name)
    async with anthropic.AsyncAnthropic(base_url=url, api_key=api_key) as sdk:
        await run_anthropic_loop(sdk, name)
