"""A block that reads each layer's weights when a run reaches it, for a replica that cannot hold them all.

It runs only whole jobs, in the reference implementation. So it reaches the verdicts of any other block, more slowly.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence

from shardex.manifest.schema import Manifest
from shardex.model.arrays import Array
from shardex.model.execution.block import Block
from shardex.model.execution.weights import LayerWeights, WeightLoader
from shardex.model.expert_routing import Router
from shardex.model.job import JobInput

# Returns the verified tensors of one layer, or for None those outside the layers.
ReadTensors = Callable[[int | None], Mapping[str, Array]]


class StreamedBlock(Block):
    """It keeps the embedding and the output head. Each concurrent run holds up to two layers."""

    def __init__(
        self,
        manifest: Manifest,
        block_index: int,
        read_tensors: ReadTensors,
        thread_count: int = 1,
        on_copied: Callable[[Array], None] = lambda _: None,
    ) -> None:
        self._read_tensors, self._thread_count, self._on_copied = read_tensors, thread_count, on_copied
        super().__init__(manifest, block_index, read_tensors(None), 0.0, thread_count, on_copied)

    def _load_layers(self, loader: WeightLoader, thread_count: int) -> None:
        """`_iterate_layers` does."""

    def _iterate_layers(self) -> Iterator[LayerWeights]:
        layers = self.manifest.blocks[self.block_index].layers
        for index in layers:
            options = 0.0, self._on_copied, self._thread_count
            yield WeightLoader(self.manifest.architecture, layers, self._read_tensors(index), *options).load_layer(
                index
            )

    def _run_jobs(self, jobs: Sequence[JobInput]) -> list[tuple[Array, bytes | bytearray]]:
        results: list[tuple[Array, bytes | bytearray]] = []
        for job in jobs:
            states = self.compute_routed_states(job, router := Router())
            results.append((states, router.encode_choices(self.layout.read_input_choices(job.payload))))
        return results
