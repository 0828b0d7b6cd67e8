"""The result of judging one job."""

from msgspec import Struct


class Verdict(Struct, frozen=True, array_like=True, gc=False):
    is_mismatch: bool  # The output is outside the numeric contract, which convicts its signer.
    has_unverified_token: bool  # The input is inadmissible or ill-conditioned, so the previous hop needs a check.
    score: float  # The largest token score; infinite for a malformed output or a wrong token.
    reason: str  # Empty for a plain pass.
