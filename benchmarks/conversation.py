"""Time to the first token, and price, of each turn of a chat with a long system prompt.

Usage: python benchmarks/conversation.py --cluster FILE [--turns 10] [--runs 3]

Each run holds two conversations with the co-op's first model. In the second, every turn starts with a new
random line, so that no prefix can be reused.
"""

import argparse
import asyncio
import itertools
import secrets
import statistics
import time
from pathlib import Path
from typing import NamedTuple

from shardex.cluster.api_client import ApiClient
from shardex.cluster.description import read_cluster_file

SYSTEM_PROMPT_WORD_COUNT = 1130  # About 1,500 tokens.
QUESTIONS = (
    "Summarize this licence in three sentences, for a reader who is not a lawyer.",
    "May I sell a product that includes the work? Explain what I then have to do.",
    "What does the text say about patents, and when does that grant end?",
    "I changed two files. Which notices must they carry?",
    "Does the licence let me use the licensor's trademarks in my advertising?",
)


class Turn(NamedTuple):
    first_token_s: float
    credit: int  # Of one job.
    total_token_count: int


async def run_conversation(client: ApiClient, model: str, turn_count: int, is_reusable: bool) -> list[Turn]:
    text = " ".join((Path(__file__).parent.parent / "LICENSE").read_text().split()[:SYSTEM_PROMPT_WORD_COUNT])
    messages, turns = [{"role": "system", "content": ""}], []
    for question in itertools.islice(itertools.cycle(QUESTIONS), turn_count):
        if not (turns and is_reusable):
            messages[0]["content"] = f"Reference {secrets.token_hex(4)}. Answer from this licence.\n{text}"
        messages.append({"role": "user", "content": question})
        body = {"model": model, "messages": messages, "max_tokens": 64, "stream_options": {"include_usage": True}}
        started_at_s, first_token_s, reply = time.monotonic(), 0.0, ""
        async for event in client.stream_events("/v1/chat/completions", {**body, "temperature": 0}):
            first_token_s = first_token_s or time.monotonic() - started_at_s
            reply += "".join(choice["delta"].get("content") or "" for choice in event["choices"])
        jobs = event["shardex"]["jobs"]
        credit = sum(job["credit"] for job in jobs if job["block_index"] == 0)
        turns.append(Turn(first_token_s, credit, event["usage"]["total_tokens"]))
        messages.append({"role": "assistant", "content": reply})
    return turns


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--turns", type=int, default=10)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    cluster = read_cluster_file(arguments.cluster)
    async with ApiClient(cluster.api_urls, cluster.api_key, cluster.api_authority_pem) as client:
        model = (await client.get_json("/v1/models"))["data"][0]["id"]
        for _, is_reusable in itertools.product(range(arguments.runs), (True, False)):
            turns = await run_conversation(client, model, arguments.turns, is_reusable)
            later_s = [turn.first_token_s for turn in turns[1:]]
            credit_per_position = turns[0].credit / (turns[0].total_token_count - 1)
            price_ratio = sum(turn.credit for turn in turns) / credit_per_position / turns[-1].total_token_count
            print(
                f"reuse={is_reusable!s:5} first turn {turns[0].first_token_s:.2f} s, "
                f"later turns median {statistics.median(later_s):.2f} s and maximum {max(later_s):.2f} s, "
                f"{price_ratio:.2f}x the price of {turns[-1].total_token_count} distinct tokens",
                flush=True,
            )


if __name__ == "__main__":
    asyncio.run(main())
