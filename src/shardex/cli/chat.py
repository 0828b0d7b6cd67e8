"""`shardex chat`."""

import asyncio
import contextlib
import re
import sys
from typing import Annotated, Any

import typer

from shardex.cli.options import ApiKeyOption, ClusterOption, run_async
from shardex.cluster.api_client import ApiClient
from shardex.cluster.description import read_cluster_file
from shardex.errors import InvalidInputError, NotFoundError, ShardexError, UnavailableError
from shardex.proxy.upstream import ResumingClient

LOOKUP_TIMEOUT_S = 15.0
LOOKUP_ATTEMPT_COUNT = 20
LOOKUP_RETRY_DELAY_S = 0.25


def run_chat(
    cluster_path: ClusterOption,
    message: Annotated[str | None, typer.Argument(help="Send this message and exit.")] = None,
    model: Annotated[str | None, typer.Option(help="Default: the first servable model.")] = None,
    system: Annotated[str | None, typer.Option(help="A system message.")] = None,
    max_tokens: Annotated[int, typer.Option(help="The length limit of each reply.")] = 256,
    temperature: float = 0.7,
    seed: int | None = None,
    verification: Annotated[str, typer.Option(help="`sampled` or `full`.")] = "sampled",
    api_key: ApiKeyOption = None,
) -> None:
    """Chat with a model. Without MESSAGE, each line of standard input is a message."""
    description = read_cluster_file(cluster_path)
    parameters: dict[str, Any] = {
        "model": model,
        "messages": [{"role": "system", "content": system}] if system else [],
        "max_tokens": max_tokens,
        "temperature": temperature,
        "seed": seed,
        "verification": verification,
    }

    async def send_message(content: str) -> None:
        if re.search(r"[\ud800-\udfff]", content + (system or "")):  # Python's escapes of undecodable bytes.
            raise InvalidInputError(f"the message or --system is not valid text in encoding={sys.stdin.encoding}")
        async with ResumingClient(
            description.api_urls, api_key or description.api_key, description.api_authority_pem
        ) as client:
            parameters["model"] = parameters["model"] or await _find_default_model(client)
            parameters["messages"].append({"role": "user", "content": content})
            parameters["messages"].append({"role": "assistant", "content": await _stream_reply(client, parameters)})

    if message is not None:
        run_async(send_message(message))
        return
    while (line := _read_line()) is not None:
        if line.strip():
            run_async(send_message(line))


def _read_line() -> str | None:
    try:
        return input("> " if sys.stdin.isatty() else "")
    except EOFError:
        return None
    except UnicodeDecodeError as error:
        raise InvalidInputError(f"standard input is not valid text in encoding={error.encoding}") from None


async def _find_default_model(client: ApiClient) -> str:
    models = (await client.get_json("/v1/models"))["data"]
    if not models:
        raise NotFoundError("the co-op has no models; `shardex publish` adds one")
    name: str = next((model for model in models if model["is_servable"]), models[0])["id"]
    return name


async def _stream_reply(client: ApiClient, parameters: dict[str, Any]) -> str:
    """Print the reply as it arrives, and its reasoning and cost on standard error. Return its text."""
    texts, is_reasoning = [], False
    event: dict[str, Any] = {}

    def print_cost(cost: str) -> None:
        typer.secho(f"[{parameters['model']}: {cost}]", dim=True, err=True)

    try:
        async for event in client.stream_events("/v1/chat/completions", parameters):
            delta = event["choices"][0]["delta"]
            if reasoning := delta.get("reasoning_content"):
                typer.secho(remove_control_characters(reasoning), nl=False, dim=True, err=True)
                is_reasoning = True
            if is_reasoning and (delta["content"] or "shardex" in event):
                typer.echo(err=True)
                is_reasoning = False
            texts.append(delta["content"])
            typer.echo(remove_control_characters(texts[-1]), nl=False)
        if "shardex" not in event:
            raise UnavailableError("the stream ended before its last event")
    except ShardexError:
        if event:  # The tokens that were sent are charged.
            typer.echo()
            print_cost(await _describe_interrupted_cost(client, event["id"]))
        raise
    typer.echo()
    if event["choices"][0].get("finish_reason") == "length":
        typer.secho("[the reply was cut at --max-tokens, the context length or your credit]", dim=True, err=True)
    print_cost(await _describe_cost(client, event["id"], event["shardex"]))
    return "".join(texts)


async def _describe_interrupted_cost(client: ApiClient, request_id: str) -> str:
    """The final record may follow the end of the stream, and a gateway that has crashed writes none."""
    cost = f"cost unknown, request {request_id}"
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(LOOKUP_TIMEOUT_S):
            for _ in range(LOOKUP_ATTEMPT_COUNT):
                with contextlib.suppress(ShardexError):
                    record = await client.get_json(f"/v1/requests/{request_id}")
                    if not record.get("interim"):
                        return _format_cost(record)
                    cost = f"{_format_cost(record)} so far"
                await asyncio.sleep(LOOKUP_RETRY_DELAY_S)
    return cost


async def _describe_cost(client: ApiClient, request_id: str, provenance: dict[str, Any]) -> str:
    """The last event says what was charged. Only the ledger knows what a conviction has refunded since."""
    try:
        record, qualifier = await asyncio.wait_for(client.get_json(f"/v1/requests/{request_id}"), LOOKUP_TIMEOUT_S), ""
    except (ShardexError, TimeoutError):
        if provenance["jobs"] is None:
            return f"cost unknown, request {request_id}"
        record, qualifier = provenance, "at most "
    return _format_cost(record, qualifier)


def _format_cost(record: dict[str, Any], qualifier: str = "") -> str:
    credit = sum(job["credit"] for job in record["jobs"] if job.get("state") != "voided") + record.get("fee", 0)
    return f"{len(record['jobs'])} jobs, {qualifier}{0 if record.get('subsidized') else credit:,} credit"


def remove_control_characters(text: str) -> str:
    """Strangers compute the text, so it must not reach a terminal as escape sequences."""
    return re.sub(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]", "", text)
