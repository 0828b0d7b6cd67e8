"""Describes a GGUF file as a Hugging Face directory, in the Hub's cache of assets."""

import logging
from pathlib import Path

import msgspec
from blake3 import blake3
from huggingface_hub import cached_assets_path

from shardex.errors import InvalidInputError
from shardex.files import write_atomically
from shardex.model.checkpoints.checkpoint import GGUF_LINK_NAME, open_checkpoint
from shardex.model.checkpoints.gguf_input.reader import read_gguf
from shardex.model.checkpoints.gguf_input.settings import create_settings
from shardex.model.checkpoints.gguf_input.vocabulary import create_tokenizer_files

logger = logging.getLogger(__name__)


def create_gguf_directory(path: Path) -> Path:
    """Return a directory that `open_checkpoint` reads, and that holds no weights."""
    path = path.absolute()  # In the Hub's cache, only the links have the names by which parts find each other.
    model = read_gguf(path)
    try:
        files = {"config.json": msgspec.json.encode(create_settings(model)), **create_tokenizer_files(model.metadata)}
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None
    except Exception as error:  # The tokenizers package raises this base class.
        raise InvalidInputError(f"{path}: missing or malformed metadata: {error!r:.200}") from None
    digest = blake3(msgspec.json.encode([str(path), files])).hexdigest(16)
    try:
        directory = cached_assets_path("shardex", "gguf", digest)
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot create a directory in HF_ASSETS_CACHE for {path}: {error}") from None
    for name, content in files.items():
        if not (directory / name).exists():  # A new modification time would interrupt a running `publish`.
            (directory / name).parent.mkdir(exist_ok=True)
            write_atomically(directory / name, content)
    if not (directory / GGUF_LINK_NAME).is_symlink():
        (directory / GGUF_LINK_NAME).symlink_to(path)
    extents = (tensor.extent for tensor in open_checkpoint(directory).tensors.values())
    if count := sum(extent.group_dtype is not None and extent.groups is None for extent in extents):
        logger.warning(
            "%s: %d matrices are neither Q8_0 nor Q4_0, so they become Q8_0, which is larger, unless you pass "
            "--quantize q4, which rounds them a second time; a Q4_0 or Q8_0 file avoids both",
            path,
            count,
        )
    return directory
