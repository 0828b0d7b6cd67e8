"""A file of random bytes with a valid manifest. It can be transferred, but not executed."""

import os
from pathlib import Path

from shardex.cache.source_shard import ReadInto
from shardex.manifest.merkle import compute_root, hash_leaf
from shardex.manifest.schema import (
    CHUNK_SIZE_BYTES,
    MANIFEST_FORMAT_VERSION,
    Architecture,
    BlockEntry,
    FileEntry,
    Manifest,
    NumericContract,
    Shard,
    VerifiedManifest,
)
from shardex.trust.identity import Identity
from shardex.trust.manifest_signing import sign_manifest

_STAMP_SIZE_BYTES = 8


class RandomContent:
    """Repeats one shard of random bytes, with each chunk's offset stamped on it so that no two are equal."""

    def __init__(self, path: Path, shard_size_bytes: int) -> None:
        self._path = path
        self._shard_size_bytes = shard_size_bytes
        with open(path, "wb") as file:
            for offset in range(0, shard_size_bytes, CHUNK_SIZE_BYTES):
                file.write(os.urandom(min(CHUNK_SIZE_BYTES, shard_size_bytes - offset)))
            file.flush()
            os.fsync(file.fileno())  # Otherwise its writeback would compete with the measured transfer.

    def read_into(self, chunk: memoryview, offset: int) -> None:
        descriptor = os.open(self._path, os.O_RDONLY)  # As the cache does for each chunk.
        try:
            os.preadv(descriptor, [chunk], offset % self._shard_size_bytes)
        finally:
            os.close(descriptor)
        stamp = offset.to_bytes(_STAMP_SIZE_BYTES, "little")[: len(chunk)]
        chunk[: len(stamp)] = stamp


def hash_content(
    read_into: ReadInto, size_bytes: int, shard_size_bytes: int, chunk_size_bytes: int
) -> tuple[FileEntry, dict[str, list[bytes]]]:
    """Return the file's entry, and the leaves of each shard by root."""
    buffer = memoryview(bytearray(chunk_size_bytes))
    shards, leaves_by_root = [], {}
    for start in range(0, size_bytes, shard_size_bytes):
        stop, leaves = min(start + shard_size_bytes, size_bytes), []
        for offset in range(start, stop, chunk_size_bytes):
            read_into(chunk := buffer[: stop - offset], offset)
            leaves.append(hash_leaf(chunk))
        shards.append(Shard(compute_root(leaves), stop - start))
        leaves_by_root[shards[-1].root] = leaves
    return FileEntry("storm.bin", tuple(shards)), leaves_by_root


def create_manifest(file: FileEntry, chunk_size_bytes: int, identity: Identity) -> VerifiedManifest:
    architecture = Architecture(
        hidden_size=2,
        intermediate_size=2,
        layer_count=1,
        head_count=1,
        kv_head_count=1,
        head_size=2,
        vocabulary_size=2,
        context_length=2,
        rms_norm_epsilon=1e-5,
        rope_theta=1e4,
    )
    manifest = Manifest(
        format_version=MANIFEST_FORMAT_VERSION,
        name="storm",
        signer_id=identity.node_id,
        architecture=architecture,
        contract=NumericContract(),
        blocks=(BlockEntry(0, 1, file),),
        metadata_files=(),
        eos_token_ids=(),
        credit_per_token=1,
        chunk_size_bytes=chunk_size_bytes,
    )
    return sign_manifest(manifest, identity)
