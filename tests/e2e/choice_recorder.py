"""Shows a test which experts a running co-op chose."""

from pathlib import Path

import numpy as np

from shardex.member.behavior import Behavior


class ChoiceRecorder(Behavior):
    """An honest member. In the last block, it saves each job's experts to the directory in its argument."""

    def alter_output(self, job, step_input, step_output):
        if step_output and job.loaded.is_last and job.loaded.layout.has_experts:
            path = Path(self.argument) / f"{job.ticket.sampling.seed}-{job.prompt_token_count}.npy"
            temporary_path = path.with_name(f"partial-{job.ticket.ticket_id.hex()}.npy")
            np.save(temporary_path, job.block.layout.read_trace_choices(bytes(job.cache.expert_choices)))
            temporary_path.replace(path)
        return step_output


def read_recorded_choices(directory, seed):
    """Return the choices of each attempt of the request with `seed`, by ascending prompt_token_count."""
    return dict(sorted((int(path.stem.split("-")[1]), np.load(path)) for path in directory.glob(f"{seed}-*.npy")))
