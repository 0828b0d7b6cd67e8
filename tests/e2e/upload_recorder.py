"""Shows a test how many bytes the last member sent for each first token."""

import json
from pathlib import Path

from shardex.member.behavior import Behavior


class UploadRecorder(Behavior):
    """An honest member. In the last block, it logs each step of a prompt to the file in its argument."""

    def alter_steps(self, job, step):
        if job.loaded.is_last and job.computed_count <= job.prompt_token_count:
            with Path(self.argument).open("a") as file:
                file.write(json.dumps([job.ticket.ticket_id.hex(), len(step.payload)]) + "\n")
        return (step,)


def read_upload_sizes_bytes(path):
    """Return the total of each job, oldest first."""
    sizes_bytes = {}
    for ticket_id, size_bytes in map(json.loads, path.read_text().splitlines()):
        sizes_bytes[ticket_id] = sizes_bytes.get(ticket_id, 0) + size_bytes
    return list(sizes_bytes.values())
