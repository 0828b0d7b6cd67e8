"""Behaviors that make a member misbehave."""

import importlib
from pathlib import Path

from shardex.errors import InvalidInputError
from shardex.member.behavior import Behavior

# Each is MODULE:CLASS within this package. docs/behaviors.md gives the expected outcomes.
BUILT_IN_BEHAVIORS = {
    "skip": "cheater:Cheater",
    "evade": "selection:Evader",
    "relayed-only": "selection:RelayedSkipper",
    "sleeper": "selection:Sleeper",
    "long-jobs": "selection:LongJobSkipper",
    "burst": "selection:BurstSkipper",
    "one-token": "outputs:TokenSkipper",
    "decode-only": "outputs:DecodeSkipper",
    "after-first": "outputs:LaterPositionSkipper",
    "one-layer": "outputs:LayerSkipper",
    "one-mlp": "outputs:MlpSkipper",
    "fewer-experts": "experts:ExpertSkipper",
    "false-routing": "experts:RoutingFalsifier",
    "tie-experts": "experts:TieFramer",
    "int8": "outputs:Quantizer",
    "float16": "outputs:HalfPrecisionCheater",
    "one-channel": "outputs:ChannelChanger",
    "cached": "outputs:OutputReuser",
    "wrong-token": "outputs:TokenSwapper",
    "second-token": "outputs:SecondTokenChooser",
    "steer": "outputs:Steerer",
    "accept-drafts": "drafts:DraftAccepter",
    "stale-prefix": "prefixes:StalePrefixUser",
    "forge-prefix": "prefixes:PrefixMisquoter",
    "force-failover": "prefixes:FailoverForcer",
    "poison-resume": "prefixes:ResumptionPoisoner",
    "replay-rollback": "rollbacks:RollbackReplayer",
    "rollback-abort": "rollbacks:RollbackAborter",
    "poison-drafts": "rollbacks:DraftPoisoner",
    "coarse-scale": "encodings:ScaleInflater",
    "negative-scale": "encodings:ScaleNegater",
    "nan": "outputs:NanSender",
    "frame": "outputs:Framer",
    "perturb": "outputs:Perturber",
    "equivocate": "concealment:Equivocator",
    "equivocate-direct": "concealment:DirectEquivocator",
    "withhold-evidence": "concealment:EvidenceWithholder",
    "withhold-receipt": "concealment:ReceiptWithholder",
    "forge-evidence": "concealment:EvidenceForger",
    "truncate-evidence": "concealment:EvidenceTruncator",
    "reconnect": "concealment:Reconnector",
    "forge-receipt": "concealment:ReceiptForger",
    "break-link": "concealment:LinkBreaker",
    "abort": "concealment:Aborter",
    "stall": "concealment:Staller",
    "restart": "concealment:Restarter",
    "collude": "collusion:AdjacentColluder",
    "collude-nan": "collusion:NanColluder",
    "collude-token": "collusion:TokenColluder",
    "collude-int8": "collusion:QuantizingColluder",
    "collude-burst": "collusion:BurstColluder",
    "collude-persist": "collusion:PersistentColluder",
    "vouch": "collusion:Voucher",
    "repeat": "coalition:Repeater",
    "repeat-late": "coalition:LateRepeater",
    "repeat-unsigned": "coalition:UnsignedRepeater",
    "repeat-misquote": "coalition:MisquotingRepeater",
    "repeat-withhold": "coalition:WithholdingRepeater",
    "repeat-quit": "coalition:QuittingRepeater",
    "repeat-leave": "coalition:LeavingRepeater",
    "lazy-screen": "collusion:LazyScreener",
    "lying-screen": "collusion:LyingScreener",
    "silent-screen": "collusion:SilentScreener",
    "accuse": "reports:Accuser",
    "misquote": "reports:InputMisquoter",
    "misquote-direct": "reports:DirectMisquoter",
    "replay-tag": "reports:TagReplayer",
    "corrupt-tag": "reports:TagCorrupter",
    "duplicate-step": "reports:StepDuplicator",
    "duplicate-ticket": "reports:TicketDuplicator",
    "flood": "reports:Flooder",
    "withhold-all": "reports:EdgeWithholder",
    "false-times": "reports:TimeMisreporter",
    "trickle-evidence": "trickling:EvidenceTrickler",
    "trickle-screen": "trickling:ScreenTrickler",
    "tamper": "tamperer:Tamperer",
}


def create_behavior(specification: str, data_directory: Path) -> Behavior:
    """Create the behavior of `NAME`, `NAME=ARGUMENT`, `module:Class` or `module:Class=ARGUMENT`."""
    name, _, argument = specification.partition("=")
    path = f"{__name__}.{BUILT_IN_BEHAVIORS[name]}" if name in BUILT_IN_BEHAVIORS else name
    module_name, _, class_name = path.partition(":")
    if not class_name:
        raise InvalidInputError(f"behavior={name!r} is neither module:Class nor one of {', '.join(BUILT_IN_BEHAVIORS)}")
    try:
        behavior_type = getattr(importlib.import_module(module_name), class_name)
    except (ImportError, AttributeError, ValueError) as error:
        raise InvalidInputError(f"cannot load behavior={name!r}: {error}") from None
    if not (isinstance(behavior_type, type) and issubclass(behavior_type, Behavior)):
        raise InvalidInputError(f"behavior={name!r} is not a subclass of shardex.member.behavior.Behavior")
    return behavior_type(argument, data_directory)


def parse_share(argument: str, default: float) -> float:
    """Parse a behavior's argument as a fraction."""
    try:
        share = float(argument or default)
    except ValueError:
        share = -1.0
    if not 0 <= share <= 1:
        raise InvalidInputError(f"behavior argument={argument!r} is not a fraction in [0, 1]")
    return share
