"""A plug-in that makes streams last, as a large model's do."""

import time

from shardex.member.behavior import Behavior


class SlowSteps(Behavior):
    def alter_output(self, job, step_input, step_output):
        time.sleep(float(self.argument))
        return step_output
