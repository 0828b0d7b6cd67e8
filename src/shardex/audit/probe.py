"""Seeded probes: a job that a member and a replica both derive from a seed."""

import numpy as np
from blake3 import blake3

from shardex.manifest.schema import Manifest
from shardex.model.arrays import TOKEN_DTYPE
from shardex.model.expert_routing import insert_choices
from shardex.model.job import JobInput, Sampling, get_routing_size_bytes
from shardex.model.wire import encode_states

PROBE_TOKEN_COUNT = 16


def create_probe_input(manifest: Manifest, block_index: int, seed: int) -> JobInput:
    """Return an admissible job whose bytes are the same on every machine."""
    architecture, contract = manifest.architecture, manifest.contract
    token_count = min(PROBE_TOKEN_COUNT, architecture.context_length)
    stream = blake3(f"{seed} {block_index}".encode(), derive_key_context="shardex probe 1")
    integers = np.frombuffer(stream.digest(4 * token_count * architecture.hidden_size), "<u4")
    if block_index == 0:
        payload = (integers[:token_count] % architecture.vocabulary_size).astype(TOKEN_DTYPE).tobytes()
    else:
        # Uniform values in [-amplitude, amplitude) have an RMS of 0.58 * amplitude.
        amplitude = min(max(1.0, 4 * contract.min_input_rms), contract.max_input_rms)
        payload = encode_states(((integers * 2.0**-31 - 1) * amplitude).reshape(token_count, -1), contract.wire_dtype)
        payload = insert_choices(
            payload, token_count, bytes(token_count * get_routing_size_bytes(manifest, block_index - 1)), 0
        )
    return JobInput(payload, (token_count + 1) // 2, Sampling(temperature=1.0, top_p=0.9, seed=seed % (1 << 64)))
