"""The fields of a manifest."""

from bisect import bisect_left
from typing import Literal

from msgspec import UNSET, Struct, UnsetType, field
from msgspec.structs import replace

MANIFEST_FORMAT_VERSION = 1
CHUNK_SIZE_BYTES = 1 << 20
MAX_SHARD_SIZE_BYTES = 1 << 30
DEFAULT_TOLERANCE_FLOOR = 1e-4
_MAX_FLOOR_FACTOR = 5

WireDtype = Literal["float32", "int16"]
KvDtype = Literal["float32", "int16"]
Quantization = Literal["q8", "q4"]
RecurrentFamilyName = Literal["qwen3_next", "qwen3_5_text", "qwen3_5_moe_text"]
FamilyName = Literal[
    "llama", "mistral", "mixtral", "qwen2", "qwen3", "qwen3_moe", "phi3", "gemma3_text", "gpt_oss", "glm4_moe",
    RecurrentFamilyName,
]  # fmt: skip
DEFAULT_KV_DTYPE: KvDtype = "float32"  # Of `publish` and `up --model`; see `audit/auditability.py`.
STANDIN_KV_DTYPE: KvDtype = "int16"


class Record(Struct, frozen=True, forbid_unknown_fields=True):
    """An immutable part of a manifest."""


class RopeScaling(Record, frozen=True):
    kind: Literal["linear", "llama3", "yarn", "untruncated_yarn"]
    factor: float
    original_context_length: int = 0
    low_frequency_factor: float = 1.0
    high_frequency_factor: float = 4.0
    beta_fast: float = 32.0
    beta_slow: float = 1.0
    attention_factor: float = 1.0


class SlidingWindow(Record, frozen=True):
    length: int  # Positions that a query attends to, including its own.
    layer_indices: tuple[int, ...]
    rope_theta: float | None = None  # If set, these layers use it, without `rope_scaling`.


class DenseLayers(Record, frozen=True):
    """The layers of a mixture of experts that have one MLP instead."""

    intermediate_size: int
    layer_indices: tuple[int, ...]  # In ascending order.


class Experts(Record, frozen=True, omit_defaults=True):
    """A mixture of experts. Each has the architecture's `intermediate_size`."""

    count: int
    active_count: int
    is_normalized: bool  # Whether the weights of the active experts add up to 1.
    shared_size: int = 0  # The intermediate size of an MLP that every position runs beside its experts.
    dense_layers: DenseLayers | None = None


class Recurrence(Record, frozen=True):
    """The layers that have a gated delta-net instead of attention. In the others, attention has an output gate."""

    key_head_count: int
    value_head_count: int
    key_size: int
    value_size: int
    convolution_length: int
    layer_indices: tuple[int, ...]  # In ascending order.

    @property
    def value_width(self) -> int:
        return self.value_head_count * self.value_size

    @property
    def channel_count(self) -> int:
        """That of the queries, keys and values together."""
        return 2 * self.key_head_count * self.key_size + self.value_width


def _count_indices(indices: tuple[int, ...], layers: range) -> int:
    return bisect_left(indices, layers.stop) - bisect_left(indices, layers.start)


class Architecture(Record, frozen=True, omit_defaults=True):
    """A `default`, unlike a `default_factory`, is absent from the payload, so a new field changes no manifest's ID."""

    hidden_size: int
    intermediate_size: int
    layer_count: int
    head_count: int
    kv_head_count: int
    head_size: int
    vocabulary_size: int
    context_length: int
    rms_norm_epsilon: float
    rope_theta: float
    rope_scaling: RopeScaling | None = field(default_factory=lambda: None)
    has_tied_embeddings: bool = field(default_factory=bool)
    family: FamilyName = "llama"
    window: SlidingWindow | None = None
    experts: Experts | None = None
    attention_scale: float | None = None  # Of the scores, in place of `head_size ** -0.5`.
    rope_divisors: tuple[float, ...] | None = None  # Of the frequencies; one per pair of rotated channels.
    recurrence: Recurrence | None = None

    @property
    def rotary_size(self) -> int:
        """The number of a head's leading channels that RoPE rotates."""
        return 2 * len(self.rope_divisors) if self.rope_divisors else self.head_size

    @property
    def dense_layers(self) -> DenseLayers | None:
        return self.experts.dense_layers if self.experts else None

    @property
    def max_intermediate_size(self) -> int:
        """That of the widest MLP or expert."""
        return max(self.intermediate_size, self.get_mlp_size(is_routed=False), self.get_mlp_size(is_routed=True))

    def count_routed_layers(self, layers: range) -> int:
        """Return how many of `layers` have experts."""
        dense_count = _count_indices(self.dense_layers.layer_indices, layers) if self.dense_layers else 0
        return len(layers) - dense_count if self.experts else 0

    def count_recurrent_layers(self, layers: range) -> int:
        return _count_indices(self.recurrence.layer_indices, layers) if self.recurrence else 0

    def count_attention_layers(self, layers: range) -> int:
        return len(layers) - self.count_recurrent_layers(layers)

    def get_recurrence(self, layer_index: int) -> Recurrence | None:
        return self.recurrence if self.count_recurrent_layers(range(layer_index, layer_index + 1)) else None

    def is_routed(self, layer_index: int) -> bool:
        return self.count_routed_layers(range(layer_index, layer_index + 1)) > 0

    def get_mlp_size(self, is_routed: bool) -> int:
        """Return the intermediate size of the MLP that every position runs in such a layer, or 0."""
        if is_routed:
            return self.experts.shared_size if self.experts else 0
        return self.dense_layers.intermediate_size if self.dense_layers else self.intermediate_size

    def count_parameters(self, layers: range) -> int:
        """Return the number of weights in the matrices of `layers` that a position is multiplied by."""
        routed_count, attention_count = self.count_routed_layers(layers), self.count_attention_layers(layers)
        row_count = attention_count * 2 * self.head_size * (self.head_count + self.kv_head_count)
        if recurrence := self.recurrence:
            recurrent_size = recurrence.channel_count + 2 * (recurrence.value_width + recurrence.value_head_count)
            row_count += attention_count * self.head_size * self.head_count
            row_count += (len(layers) - attention_count) * recurrent_size
        row_count += (len(layers) - routed_count) * 3 * self.get_mlp_size(is_routed=False)
        if experts := self.experts:
            active_size = experts.active_count * self.intermediate_size + experts.shared_size
            row_count += routed_count * (3 * active_size + experts.count)
        return self.hidden_size * row_count

    def get_window(self, layer_index: int) -> SlidingWindow | None:
        return self.window if self.window and layer_index in self.window.layer_indices else None


class NumericContract(Record, frozen=True):
    """The arithmetic that a member promises, and the inputs for which it promises it."""

    compute_dtype: Literal["float32"] = "float32"
    wire_dtype: WireDtype = "float32"  # Of inner edges; see `model/wire.py`.
    drift_bound: float = 1e-6
    tolerance_floor: float = DEFAULT_TOLERANCE_FLOOR
    min_input_rms: float = 1e-6
    max_input_rms: float = 1e4
    quantization: Quantization | UnsetType = UNSET  # Applied by the publisher; see `model/quantization.py`.
    # Of the KV cache; see `model/execution/kv_rounding.py`. Unset is float32, so that those manifests keep their IDs.
    kv_dtype: Literal["int16"] | UnsetType = UNSET

    @property
    def is_kv_int16(self) -> bool:
        return self.kv_dtype == "int16"

    def get_kv_dtype(self) -> KvDtype:
        return self.kv_dtype or "float32"


class Shard(Record, frozen=True):
    root: str  # Merkle root, in hexadecimal.
    size_bytes: int


class FileEntry(Record, frozen=True):
    """A file, which is the concatenation of its shards."""

    path: str
    shards: tuple[Shard, ...]

    @property
    def size_bytes(self) -> int:
        return sum(shard.size_bytes for shard in self.shards)


class BlockEntry(Record, frozen=True):
    """Layers `start_layer` to `stop_layer`, exclusive, in one safetensors file.

    The first block also holds the embedding; the last holds the final norm and the output head.
    """

    start_layer: int
    stop_layer: int
    file: FileEntry

    @property
    def layers(self) -> range:
        return range(self.start_layer, self.stop_layer)


class DraftModel(Record, frozen=True):
    """A small model with the same tokenizer, in one block file. Gateways run it to guess tokens, and trust none."""

    architecture: Architecture
    file: FileEntry


class Manifest(Record, frozen=True):
    format_version: int
    name: str
    signer_id: str
    architecture: Architecture
    contract: NumericContract
    blocks: tuple[BlockEntry, ...]
    metadata_files: tuple[FileEntry, ...]  # config.json, the tokenizer and the chat template.
    eos_token_ids: tuple[int, ...]
    credit_per_token: int  # Paid to each block's member for each position that it computes.
    chunk_size_bytes: int = CHUNK_SIZE_BYTES
    draft_model: DraftModel | UnsetType = UNSET

    @property
    def files(self) -> tuple[FileEntry, ...]:
        """The block files, in order, then the gateway files."""
        return (*(block.file for block in self.blocks), *self.gateway_files)

    @property
    def gateway_files(self) -> tuple[FileEntry, ...]:
        """The metadata files, then the draft model's file."""
        return (*self.metadata_files, self.draft_model.file) if self.draft_model else self.metadata_files

    def replace_kv_dtype(self, kv_dtype: KvDtype) -> "Manifest":
        """Return this manifest with `kv_dtype`, and with the `tolerance_floor` that suits it.

        Honest machines round some int16 keys and values differently, and each further layer amplifies that.
        """
        contract = replace(self.contract, kv_dtype=UNSET, tolerance_floor=DEFAULT_TOLERANCE_FLOOR)
        if kv_dtype == "int16":
            factor = min(max(block.stop_layer - block.start_layer for block in self.blocks), _MAX_FLOOR_FACTOR)
            contract = replace(contract, kv_dtype=kv_dtype, tolerance_floor=round(factor * DEFAULT_TOLERANCE_FLOOR, 9))
        return replace(self, contract=contract)

    def create_draft_manifest(self) -> "Manifest":
        """Describe the draft model as a model of one block."""
        assert self.draft_model
        architecture = self.draft_model.architecture
        blocks = (BlockEntry(0, architecture.layer_count, self.draft_model.file),)
        return replace(self, architecture=architecture, blocks=blocks, draft_model=UNSET)


class SignedManifest(Record, frozen=True):
    """A manifest as it is stored and sent; not yet verified."""

    payload: bytes
    signature: bytes


class VerifiedManifest(Record, frozen=True):
    """A manifest whose signature and limits have been checked."""

    manifest_id: str  # BLAKE3 digest of the payload, in hexadecimal.
    content: Manifest
    signed: SignedManifest
