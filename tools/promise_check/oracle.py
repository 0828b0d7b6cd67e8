"""Checks tokens against transformers, in a thread so that other scenarios keep running."""

import asyncio
import functools
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import torch
import transformers

from promise_check.client import Exchange
from promise_check.coop import Coop

LOGIT_MARGIN = 1e-3  # Logits this close are a tie.
MIN_TEMPERATURE = 1e-6  # A lower one is greedy within the margin, and would overflow float32.
_executor = ThreadPoolExecutor(1, initializer=torch.set_num_threads, initargs=(1,))
transformers.logging.disable_progress_bar()


@functools.cache
def load_model(directory: str) -> Any:
    return transformers.AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)


@functools.cache
def load_tokenizer(directory: str) -> Any:
    return transformers.AutoTokenizer.from_pretrained(directory)


@functools.cache
@torch.inference_mode()
def _are_tokens_possible(
    directory: str, prompt: tuple[int, ...], token_ids: tuple[int, ...], temperature: float, top_p: float
) -> bool:
    """A greedy token must have the largest logit, and a sampled token must lie in the nucleus."""
    logits = load_model(directory)(torch.tensor([prompt + token_ids[:-1]])).logits[0, len(prompt) - 1 :]
    is_more_probable = logits > logits.gather(1, torch.tensor(token_ids)[:, None]) + LOGIT_MARGIN
    if temperature < MIN_TEMPERATURE:
        return not is_more_probable.any()
    return bool(((logits / temperature).softmax(1) * is_more_probable).sum(1).max() < top_p + LOGIT_MARGIN)


async def list_wrong_answers(coop: Coop, exchanges: Iterable[Exchange], directory: str = "") -> list[Exchange]:
    """Return the exchanges, partial ones included, with a token that the model cannot produce."""
    directories = {model["name"]: directory or model["directory"] for model in coop.description["models"]}

    def is_wrong(exchange: Exchange) -> bool:
        body = exchange.body
        arguments = tuple(body["prompt"]), tuple(exchange.token_ids), body["temperature"], body.get("top_p", 1)
        return not _are_tokens_possible(directories[body["model"]], *arguments)

    answered = [exchange for exchange in exchanges if exchange.token_ids]
    return await asyncio.get_running_loop().run_in_executor(_executor, lambda: list(filter(is_wrong, answered)))
