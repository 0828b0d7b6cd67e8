"""An answer that crosses the loss of its scheduler or front end equals an uninterrupted one, with every API feature."""

import asyncio
import collections
import dataclasses
import functools
import json
import random
import shutil
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import aiohttp

from promise_check.client import PROXY_INDEX, Client, create_body
from promise_check.control import has_recovered, map_schedulers, open_proxy, restore_node
from promise_check.coop import Coop, Json, send_signal, wait_until
from promise_check.history import wait_for_checks
from promise_check.report import Report

MODEL_NAME = "standin-0"
GATEWAY_COUNT = 4
MEMBER_COUNT = 12
TOKEN_COUNT = 200
REQUEST_TIMEOUT_S = 150
RECOVERY_TIMEOUT_S = 60
MIN_INTERRUPTED_SHARE = 0.75
SCHEMA = {
    "type": "object",
    "properties": {
        "names": {"type": "array", "items": {"type": "string", "maxLength": 8}, "minItems": 40, "maxItems": 40}
    },
    "required": ["names"],
    "additionalProperties": False,
}
# Each target gets its signal after so many seconds. Only the proxy's requests can survive their front ends.
FAULTS = (
    {"scheduler": (0, signal.SIGKILL)},
    {"scheduler": (0, signal.SIGSTOP)},
    {"front ends": (0, signal.SIGKILL)},
    {"front ends": (0, signal.SIGSTOP)},
    {"front ends": (0, signal.SIGKILL), "scheduler": (4, signal.SIGKILL)},
)
OUTAGE_DURATION_S = 8
TOOL_TEMPLATE = (
    "{% for tool in tools or [] %}{{ tool.function.name }}\n{% endfor %}"
    "{% for message in messages %}<|im_start|>{{ message.role }}\n{{ message.content or '' }}"
    "{% for call in message.tool_calls or [] %}<tool_call>\n{{ call.function | tojson }}\n</tool_call>{% endfor %}"
    "<|im_end|>\n{% endfor %}{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}"
)
CONTENT_KEYS = ("text", "content", "arguments", "name", "delta", "partial_json")
FINAL_KEYS = ("finish_reason", "stop_reason", "stop_sequence", "completion_tokens", "output_tokens")


@dataclasses.dataclass
class Answer:
    """A response's content, without what differs between equal requests: IDs, times, members and the events' sizes."""

    content: dict[str, object] = dataclasses.field(default_factory=dict)  # By the path within an event.
    error: str = ""
    ended_at_s: float = 0.0

    def add_event(self, event: Json) -> None:
        if event.get("error") or event.get("type") == "response.failed":
            self.error = json.dumps(event)[:300]
        for path, key, value in _iterate_fields(event, event.get("type", "")):
            if (key in CONTENT_KEYS and isinstance(value, str)) or (key in ("token_ids", "tokens") and value):
                self.content[path] = self.content.get(path, type(value)()) + value
            elif key in FINAL_KEYS and value:
                self.content[path] = value


def _iterate_fields(value: object, path: str) -> Iterator[tuple[str, str, object]]:
    for key, child in value.items() if isinstance(value, dict) else ():
        yield f"{path}.{key}", key, child
        for index, item in enumerate(child if isinstance(child, list) else [child]):
            if isinstance(item, dict) and key not in ("shardex", "top_logprobs"):
                yield from _iterate_fields(item, f"{path}.{key}[{item.get('index', index)}]")


def create_cases(generator: random.Random) -> dict[str, tuple[str, Json]]:
    """Return the route and body of each case."""

    def create_completion(**fields: object) -> tuple[str, Json]:
        return "/v1/completions", create_body(generator, MODEL_NAME, 24, TOKEN_COUNT, **sampling | fields)

    def create_chat(route: str = "/v1/chat/completions", **fields: object) -> tuple[str, Json]:
        messages = [{"role": "user", "content": f"List {generator.getrandbits(32)} names."}]
        return route, {"model": MODEL_NAME, "messages": messages, "max_tokens": 400, **fields}

    sampling = {"stream": True, "temperature": 1, "seed": generator.getrandbits(31)}
    greedy = {"stream": True, "temperature": 0}
    tools = {
        "tools": [{"type": "function", "function": {"name": "save", "parameters": SCHEMA}}],
        "tool_choice": "required",
    }
    schema = {"response_format": {"type": "json_schema", "json_schema": {"name": "names", "schema": SCHEMA}}}
    response_tool = {"type": "function", "name": "save", "parameters": SCHEMA}
    return {
        "stop string": create_completion(),
        "penalties": create_completion(repetition_penalty=1.3, frequency_penalty=0.5, logprobs=2),
        "three choices": create_completion(n=3),
        "not streamed": create_completion(n=2, stream=False),
        "schema": create_chat(**sampling, **schema, stream_options={"include_usage": True}),
        "tool": create_chat(**sampling, **tools, stream_options={"include_usage": True}),
        "two choices with tools": create_chat(**sampling, **tools, n=2),
        "Messages tool": create_chat(
            "/v1/messages", **greedy, tools=[{"name": "save", "input_schema": SCHEMA}], tool_choice={"type": "any"}
        ),
        "Responses tool": (
            "/v1/responses",
            {"model": MODEL_NAME, "input": "List names.", "max_output_tokens": 400, **greedy}
            | {"tools": [response_tool], "tool_choice": "required"},
        ),
    }


async def fetch_answer(client: Client, route: str, body: Json, gateway_index: int, answer: Answer) -> None:
    try:
        async with client.send_request("POST", route, gateway_index, json=body) as response:
            if response.content_type != "text/event-stream":
                answer.add_event(await response.json())
            async for line in response.content:
                if line.startswith(b"data: {"):
                    answer.add_event(json.loads(line.removeprefix(b"data: ")))
    except (aiohttp.ClientError, TimeoutError) as error:
        answer.error = repr(error)
    answer.ended_at_s = time.monotonic()


async def fetch_net_credit(report: Report, client: Client) -> int:
    await wait_for_checks(report, client)
    balance = await client.get_json("/v1/balance")
    return int(balance["spent_credit"] - balance["refunded_credit"])


async def run_continuations(report: Report, directory: Path, seed: int) -> None:
    generator, logger = random.Random(seed), f"{MEMBER_COUNT}:promise_check.plugins:AttemptLogger={directory}"
    options = "--store", "etcd", "--gateways", GATEWAY_COUNT, "--members", MEMBER_COUNT, "--behavior", logger
    coop = Coop(directory / "coop", *options, "--drift", 0, "--set", "drafting=off")
    async with coop, Client(coop, timeout_s=REQUEST_TIMEOUT_S) as client, open_proxy(client):
        await _publish_tool_template(client, directory / "model")
        cases = create_cases(generator)
        await fetch_answer(client, *cases["stop string"], 0, unstopped := Answer())
        text = str(unstopped.content[".choices[0].text"])
        cases["stop string"][1]["stop"] = [text[-len(text) // 4 : -20][:150]]  # It spans many tokens.
        spent_credits = [await fetch_net_credit(report, client)]
        expected = await _send_cases(client, cases, generator, {})
        spent_credits.append(await fetch_net_credit(report, client))
        report.check_violations(
            "each case is answered without a fault", [each.error for each in expected.values() if each.error]
        )
        report.check_condition(
            "the stop string ends its answer", expected["stop string"].content[".choices[0].finish_reason"] == "stop"
        )
        for fault in FAULTS:
            name = "; ".join(f"{signal_number.name} to the {target}" for target, (_, signal_number) in fault.items())
            answers = await _send_cases(client, cases, generator, fault)
            (directory / f"{name}.json").write_text(json.dumps([expected, answers], default=vars))
            differences = [
                (key, each.error)
                for key, each in answers.items()
                if each.error or each.content != expected[key].content
            ]
            report.check_violations(f"{name}: every answer equals the uninterrupted one", differences)
            report.check_condition(
                f"{name}: recovery", await wait_until(functools.partial(has_recovered, client), RECOVERY_TIMEOUT_S)
            )
            spent_credits.append(await fetch_net_credit(report, client))
            cost, expected_cost = spent_credits[-1] - spent_credits[-2], spent_credits[1] - spent_credits[0]
            report.check_condition(f"{name}: P5: they cost the same ({cost})", cost == expected_cost, expected_cost)
        report.check_violations("no node logs an unhandled exception", coop.list_tracebacks())


async def _publish_tool_template(client: Client, directory: Path) -> None:
    """Replace the stand-in with a copy whose chat template has tools."""
    shutil.copytree(client.coop.description["models"][0]["directory"], directory)
    config_path = directory / "tokenizer_config.json"
    config_path.write_text(json.dumps(json.loads(config_path.read_text()) | {"chat_template": TOOL_TEMPLATE}))
    status, _, errors = await client.coop.run_command("publish", directory, "--name", MODEL_NAME, "--immediate")
    await asyncio.sleep(OUTAGE_DURATION_S)
    if status or not await wait_until(functools.partial(has_recovered, client), RECOVERY_TIMEOUT_S):
        raise RuntimeError(f"the model with tools is not served: {errors}")


async def _send_cases(
    client: Client, cases: dict[str, tuple[str, Json]], generator: random.Random, fault: dict[str, tuple[float, int]]
) -> dict[str, Answer]:
    gateways, answers = client.coop.list_nodes("gateway"), collections.defaultdict[str, Answer](Answer)
    (scheduler_index,) = (await map_schedulers(client))[MODEL_NAME]
    other_indices = generator.sample(sorted(set(range(GATEWAY_COUNT)) - {scheduler_index}), GATEWAY_COUNT - 1)
    targets = {"scheduler": [scheduler_index], "front ends": other_indices[:-1]}

    async def interrupt_gateway(index: int, delay_s: float, signal_number: int) -> None:
        await asyncio.sleep(delay_s)
        running_count = sum(not each.ended_at_s for each in answers.values())
        if running_count < MIN_INTERRUPTED_SHARE * len(cases):
            raise RuntimeError(f"only running_count={running_count} of {len(cases)} answers can be interrupted")
        send_signal(gateways[index]["process"], signal_number)
        await asyncio.sleep(OUTAGE_DURATION_S)
        await restore_node(client.coop, gateways[index], signal_number)

    async def have_started() -> bool:
        return all(answers[name].content or answers[name].ended_at_s for name in cases if cases[name][1]["stream"])

    async with asyncio.TaskGroup() as group:
        for name, case in cases.items():
            index = PROXY_INDEX if "front ends" in fault else generator.choice(other_indices)
            group.create_task(fetch_answer(client, *case, index, answers[name]))
        await wait_until(have_started, REQUEST_TIMEOUT_S)
        await asyncio.sleep(generator.uniform(1, 3))
        for target, step in fault.items():
            for index in targets[target]:
                group.create_task(interrupt_gateway(index, *step))
    return dict(answers)
