"""Members that send int16 edges in an encoding that no honest member produces."""

import numpy as np

from shardex.member.job import Job
from shardex.testing.behaviors.cheater import Cheater

_GROUP_DTYPE = np.dtype([("scale", "<f4"), ("codes", "<i2", 32)])
_COARSE_FACTOR = 256


class Int16Cheater(Cheater):
    """Deviates only if its output edge is int16."""

    saved_share = 0.0

    def should_skip(self, job: Job) -> bool:
        int16_row_size_bytes = job.block.manifest.architecture.hidden_size // 32 * _GROUP_DTYPE.itemsize
        return job.block.layout.output_row_size_bytes == int16_row_size_bytes and super().should_skip(job)


class ScaleInflater(Int16Cheater):
    """Sends 8-bit codes under a larger scale, in case the judge's rounding allowance grows with the scale."""

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        groups = np.frombuffer(step_output, _GROUP_DTYPE).copy()
        groups["scale"] *= _COARSE_FACTOR
        groups["codes"] = np.round(groups["codes"] / _COARSE_FACTOR)
        return groups.tobytes()


class ScaleNegater(Int16Cheater):
    """Negates scales and codes, which keeps the values, in case the next member hashes its own encoding of them."""

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        groups = np.frombuffer(step_output, _GROUP_DTYPE).copy()
        groups["scale"] *= -1
        groups["codes"] *= -1
        return groups.tobytes()
