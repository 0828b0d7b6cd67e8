"""The HTTP routes and commands of an honest co-op, with valid and invalid input."""

import asyncio
import io
import json
import random
import signal
from pathlib import Path
from urllib.parse import urlsplit

from promise_check.client import Client, create_body
from promise_check.coop import Coop, Json, run_shardex, send_signal, wait_until
from promise_check.history import check_history
from promise_check.oracle import list_wrong_answers, load_tokenizer
from promise_check.report import Report

CONTEXT_LENGTH = 8192
FULL_VERIFICATION_CONTEXT_LENGTH = 2048
RECORD_TIMEOUT_S = 20  # Shorter than the interval of interim records.
MAX_OUTPUT_TOKEN_COUNT = 131072  # Of all choices.
CONCURRENT_STREAM_COUNT = 120
# Changes to a valid body, and the expected status.
_INVALID_CHANGES: list[tuple[Json, int]] = [
    ({"model": "missing"}, 404),
    ({"model": "../../etc\0"}, 404),
    ({"prompt": "x" * (2 << 20)}, 413),
    *(({"prompt": prompt}, 400) for prompt in ([], "", [[]], [-1], [1024], [2**70], [1.5], [True], None, [1, "a"])),
    *(({"prompt": prompt}, 400) for prompt in ("\ud800", [5] * CONTEXT_LENGTH, [[1], []])),
    *(({"max_tokens": count}, 400) for count in (0, -1, 2**63, "4")),
    *(({"temperature": value}, 400) for value in (-1, 3, float("nan"), float("inf"))),
    *(({"stop": stop}, 400) for stop in (["a"] * 17, [1], "x" * 300)),
    *(({key: value}, 400) for key, value in {"top_p": -1, "seed": 2**64, "n": 129, "logprobs": 21, "x": 1}.items()),
    ({"n": 128, "max_tokens": MAX_OUTPUT_TOKEN_COUNT // 128 + 1}, 400),
    ({"verification": "none"}, 400),
    ({"verification": "full", "prompt": [5] * FULL_VERIFICATION_CONTEXT_LENGTH}, 400),
]
_EXTREME_CHANGES: list[Json] = [
    {"temperature": 5e-324, "seed": -1},
    {"temperature": 2, "top_p": 5e-324, "seed": 2**64 - 1},
    {"temperature": 1e-30, "top_p": 0.999999999999, "seed": 0},
]


async def run_interface(report: Report, directory: Path, seed: int) -> None:
    generator = random.Random(seed)
    async with Coop(directory / "coop", "--standin-count", 2, "--gateways", 2) as coop, Client(coop) as client:
        await _check_text(report, client, generator)
        await _check_invalid_input(report, client, generator)
        await _send_extreme_requests(report, client, generator)
        await _check_disconnect(report, client, generator)
        await check_history(report, client, cheater_ids=())
        await _check_commands(report, client, directory)


async def _check_text(report: Report, client: Client, generator: random.Random) -> None:
    tokenizer = await asyncio.to_thread(load_tokenizer, client.coop.description["models"][0]["directory"])
    violations = []
    for index in range(40):
        body = create_body(generator, "standin-0", 0, 40, prompt=f"ba ke lo {index}")
        whole = await client.send_completion(body)
        start = generator.randrange(len(whole.text) - 4)
        stop = whole.text[start : start + generator.randint(1, 4)]
        if whole.text != tokenizer.decode(whole.token_ids, skip_special_tokens=True):
            violations.append((whole.token_ids, whole.text))
        for options in ({}, {"stream": True, "stream_options": {"include_usage": True}}):
            stopped = await client.send_completion(body | options | {"stop": ["never occurs", stop]})
            if (stopped.text, stopped.finish_reason) != (whole.text.partition(stop)[0], "stop"):
                violations.append((stop, whole.text, stopped.text, stopped.finish_reason))
    report.check_violations("text equals the tokenizer's, and ends before the first stop string", violations)
    messages = [{"role": "system", "content": "Sé breve."}, {"role": "user", "content": "Hello 🌍"}]
    prompt = tokenizer.apply_chat_template(messages, add_generation_prompt=True, return_dict=False)
    completion = await client.send_completion(create_body(generator, "standin-0", 0, 16, prompt=prompt))
    chat = await client.send_completion(
        {key: value for key, value in completion.body.items() if key != "prompt"} | {"messages": messages}
    )
    report.check_condition("chat applies the model's template", chat.token_ids == completion.token_ids, chat.error)


async def _check_invalid_input(report: Report, client: Client, generator: random.Random) -> None:
    valid = create_body(generator, "standin-0", 4, 4)
    bodies = [(json.dumps(valid | change).encode(), status) for change, status in _INVALID_CHANGES]
    bodies += [(body, 400) for body in (b"", b"{", b"[]", b"\xff\xfe", b'{"tools":' + b"[" * 100_000)]
    cases = [("POST", "/v1/completions", "", body, status) for body, status in bodies]
    cases += [("GET", path, "wrong", b"", 401) for path in ("/v1/models", "/v1/members", "/v1/audits")]
    cases += [("GET", f"/v1/requests/{name}", "", b"", 404) for name in ("x", "0" * 54, "f" * 54, "%00", "é" * 54)]
    violations = []
    for method, path, key, body, expected_status in cases:
        async with client.send_request(method, path, key=key, data=io.BytesIO(body) if body else None) as response:
            text = await response.text()
            if response.status != expected_status or not json.loads(text)["error"]["message"]:
                violations.append((path, body[-80:], response.status, text[:200]))
    report.check_violations(f"{len(cases)} invalid requests get the documented error", violations)
    for path in ("/", "/metrics", "/healthz"):
        async with client.send_request("GET", path, key="none") as response:
            report.check_condition(f"GET {path} needs no key", response.status == 200, response.status)


def _create_extreme_bodies(generator: random.Random) -> list[Json]:
    lengths = [(1, 1), (127, 2), (128, 1), (129, 3), (256, 2), (CONTEXT_LENGTH - 1, 1), (4000, 50)]
    bodies = [create_body(generator, "standin-1", *each) for each in lengths]
    for change in _EXTREME_CHANGES:
        bodies += [create_body(generator, "standin-0", 8, 8, verification="full", **change)]
    return [*bodies, create_body(generator, "standin-0", 1900, 100, verification="full", stream=True)]


async def _send_extreme_requests(report: Report, client: Client, generator: random.Random) -> None:
    """Send one at a time, so that a slow machine refuses none. `check_history` checks their tokens and credit."""
    exchanges = [await client.send_completion(body) for body in _create_extreme_bodies(generator)]
    for length, options in (CONTEXT_LENGTH, {}), (FULL_VERIFICATION_CONTEXT_LENGTH, {"verification": "full"}):
        body = create_body(generator, "standin-0", length - 100, MAX_OUTPUT_TOKEN_COUNT, **options)
        exchanges.append(exchange := await client.send_completion(body))
        exchange.context_length = length
        report.check_condition(
            f"an answer that reaches context_length={length} ends with `length`",
            exchange.finish_reason == "length",
            exchange.error,
        )
    report.check_violations(
        "extreme lengths and parameters are served", [exchange.error for exchange in exchanges if exchange.error]
    )


async def run_bursts(report: Report, directory: Path, seed: int) -> None:
    """Admission refuses a part of each burst unless the machine is idle."""
    generator = random.Random(seed)
    async with Coop(directory / "coop", "--standin-count", 2, "--gateways", 2) as coop, Client(coop) as client:
        await asyncio.gather(*map(client.send_completion, _create_extreme_bodies(generator)))
        report.check_violations("concurrent extreme requests are served", client.list_errors())
        bodies = [create_body(generator, f"standin-{index % 2}", 300, 200, stream=True) for index in range(10)]
        exchanges = await asyncio.gather(
            *(client.send_completion(bodies[index % 10], index // 10 % 2) for index in range(CONCURRENT_STREAM_COUNT))
        )
        errors = [exchange.error for exchange in exchanges if exchange.error]
        report.check_violations(f"{CONCURRENT_STREAM_COUNT} concurrent long generations complete", errors)
        await check_history(report, client, cheater_ids=())


async def _check_disconnect(report: Report, client: Client, generator: random.Random) -> None:
    body = create_body(generator, "standin-0", 8, 8000, stream=True)
    exchange, record = await client.send_completion(body, disconnect_after=5), {}

    async def has_record() -> bool:
        record.update(await client.get_json(f"/v1/requests/{exchange.request_id}"))
        return "jobs" in record

    await wait_until(has_record, RECORD_TIMEOUT_S)
    credits = [job["credit"] for job in record.get("jobs", [])]
    is_stopped = len(credits) >= 4 and 4 * 12 <= sum(credits) < 4 * 1000
    report.check_condition("a disconnect stops the generation, and the tokens done are paid", is_stopped, record)


async def _check_commands(report: Report, client: Client, directory: Path) -> None:
    cluster = ("--cluster", client.coop.cluster_path)
    trace_path, fetched_directory = directory / "trace.jsonl", directory / "fetched"
    arrival = {"arrival_s": 0.1, "model_index": 1, "prompt_tokens": 9, "output_tokens": 3, "seed": 1}
    trace_path.write_text(json.dumps(arrival) + "\n")
    commands = [
        ("status", "--json", *cluster),
        ("balance", "--json", *cluster),
        ("selftest", "--json", *cluster),
        ("chat", "Hello", "--max-tokens", 8, *cluster),
        ("invite", *cluster),
        ("grant", "alice", 5, "--force", *cluster),
        ("fetch", "standin-0", "--output-dir", fetched_directory, *cluster),
        ("cache", "verify", "--json", "--data-dir", client.coop.list_nodes("member")[0]["data_dir"]),
        ("bench", "inference", "--workload", "short", "--rate", 10, "--duration-s", 2, "--json", *cluster),
        ("bench", "inference", "--trace", trace_path, "--json", *cluster),
        ("bench", "storm", "--joiners", 3, "--shards", 2, "--shard-bytes", 1 << 20, "--upload-bytes-per-s", 4 << 20),
    ]
    for command in commands:
        status, output, errors = await run_shardex(*command)
        holds = status == 0 and ("--json" not in command or json.loads(output))
        name = " ".join(command[:2]) if command[0] in ("bench", "cache") else command[0]
        report.check_condition(f"`{name}` succeeds", holds, errors + output)
    exchanges = [
        each for each in client.exchanges if each.body["model"] == "standin-0" and each.body["max_tokens"] == 8
    ]
    wrong = await list_wrong_answers(client.coop, exchanges, str(fetched_directory))
    report.check_violations("transformers gets the co-op's answers from the fetched directory", wrong)
    invalid_commands = [
        ("fetch", "missing", "--output-dir", directory / "missing", *cluster),
        ("publish", directory, *cluster),
        ("revoke", "--manifest", "xyz", *cluster),
        ("status", "--cluster", trace_path.with_suffix(".missing")),
        ("cache", "verify", "--data-dir", directory / "missing"),
        ("audit", "verify", trace_path),
        ("join", "invalid", "--data-dir", directory / "joiner"),
        ("up", "--data-dir", client.coop.directory),
    ]
    for command in invalid_commands:
        status, _, errors = await run_shardex(*command)
        is_explained = status > 0 and errors.strip() and "Traceback" not in errors
        report.check_condition(f"an invalid `{command[0]}` fails with a message", is_explained, errors)
    report.check_condition("a second `up` leaves cluster.json in place", client.coop.cluster_path.exists())


async def run_long_prompts(report: Report, directory: Path, seed: int) -> None:
    """Overload one model with long prompts. Then queue them behind a pause, which must leave no lasting refusal."""
    generator = random.Random(seed)
    async with Coop(directory / "coop", "--standin-count", 2) as coop, Client(coop) as client:
        await client.send_completion(create_body(generator, "standin-0", 4, 4))
        long_body = create_body(generator, "standin-0", 4000, 2)
        async with (
            client.run_background_load(lambda: long_body, 80),
            client.run_background_load(lambda: create_body(generator, "standin-1", 255, 2), 5),
        ):
            await asyncio.sleep(10)
        refusals = [each for each in client.exchanges if each.error]
        report.check_condition(f"long prompts are refused under overload ({len(refusals)})", refusals)
        report.check_violations(
            "only long prompts are refused, with 429",
            [(each.status, each.error) for each in refusals if each.status != 429 or each.body is not long_body],
        )
        async with client.run_background_load(lambda: create_body(generator, "standin-0", 300, 2), 5):
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                for node in coop.list_nodes("member"):
                    send_signal(node["process"], signal_number)
                await asyncio.sleep(3)
        exchange = await client.send_completion(long_body)
        report.check_condition("a long prompt is served after the overload", exchange.is_complete, exchange.error)
        await check_history(report, client, cheater_ids=())


async def run_malformed_http(report: Report, directory: Path, _seed: int) -> None:
    async with Coop(directory / "coop") as coop:
        url, key = urlsplit(coop.description["api_urls"][0]), coop.description["api_key"]
        status_lines = []
        for headers in (f"Authorization: Bearer {key}\r", "\r\n".join(f"X-{index}: 1" for index in range(65))):
            reader, writer = await asyncio.open_connection(url.hostname, url.port)
            writer.write(f"GET /v1/models HTTP/1.1\r\nHost: test\r\n{headers}\r\n\r\n".encode())
            status_lines.append(await reader.readline())
            writer.close()
        report.check_violations("malformed HTTP gets 400", [line for line in status_lines if b" 400 " not in line])
        log = Path(coop.list_nodes("gateway")[0]["data_dir"], "node.log").read_text()
        report.check_condition("the log contains no key", key not in log)
        report.check_violations("no node logs an unhandled exception", coop.list_tracebacks())
