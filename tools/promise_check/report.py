"""The outcome of each check."""

from collections.abc import Sequence

MAX_EXAMPLE_COUNT = 3


class Report:
    def __init__(self, scenario_name: str) -> None:
        self.scenario_name = scenario_name
        self.check_count = 0
        self.failure_count = 0

    def check_condition(self, promise: str, holds: object, detail: object = "") -> None:
        self.check_count += 1
        self.failure_count += not holds
        self.print_line(f"ok    {promise}" if holds else f"FAIL  {promise}: {str(detail)[:900]}")

    def check_violations(self, promise: str, violations: Sequence[object]) -> None:
        detail = f"{len(violations)} violations, such as {violations[:MAX_EXAMPLE_COUNT]}"
        self.check_condition(promise, not violations, detail)

    def print_line(self, text: str) -> None:
        print(f"[{self.scenario_name}] {text}", flush=True)
