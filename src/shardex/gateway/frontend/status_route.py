"""The summary behind the status page and `shardex status`."""

import re
import time
from collections import defaultdict
from typing import Any

import msgspec
from aiohttp import web

from shardex.audit.rates import MAX_COLLUDING_SHARE, derive_rates
from shardex.errors import UnavailableError
from shardex.gateway.frontend.ledger_routes import LedgerRoutes
from shardex.gateway.frontend.metrics import ApiMetrics
from shardex.gateway.frontend.model_routes import ModelRoutes
from shardex.gateway.health import HealthMonitor
from shardex.node.runtime import Node
from shardex.shared_query import SharedQuery

MAX_LISTED_COUNT = 200  # Of the newest convictions, and of the newest revocations.
_CONVICTION_SUMMARIES = {  # By the pattern of a stored reason; the first match applies.
    r"block \d+ of .*: token_id=": "Returned a token that the model did not choose.",
    r"block \d+ of ": "Returned a wrong result, which a trusted replica recomputed.",
    r"served a tampered chunk": "Sent altered model data to another member.",
}


class StatusRoute:
    """GET /v1/status, which needs no key. It discloses nothing about any request or requester."""

    def __init__(
        self, node: Node, models: ModelRoutes, ledger: LedgerRoutes, metrics: ApiMetrics, health: HealthMonitor
    ) -> None:
        self._health = health
        self._node = node
        self._models = models
        self._ledger = ledger
        self._metrics = metrics
        self._query = SharedQuery(self._encode_status)

    async def get_status(self, request: web.Request) -> web.Response:
        return web.Response(body=await self._query.get_result(), content_type="application/json")

    async def _encode_status(self) -> bytes:
        ledger_summary = await self._summarize_ledger()
        health = self._health.assess_health()
        registry = self._node.registry
        return msgspec.json.encode(
            {
                "time_s": time.time(),
                "gateway_id": self._node.node_id,
                "has_lease": self._node.trust.has_lease,
                "health": health,
                "guarantee": self._describe_guarantee(health.are_checks_delayed),
                "models": [
                    model | {"is_servable": model["is_servable"] and health.state != "down"}
                    for model in self._models.describe_models()
                ],
                **ledger_summary,
                "conviction_count": len(registry.convictions.rows),
                "convictions": self._describe_convictions(),
                "revocations": self._describe_revocations(),
                "history": list(self._metrics.history),
            }
        )

    async def _summarize_ledger(self) -> dict[str, Any]:
        """The values are None while the store does not answer, so that `health` can say so."""
        try:
            if not self._health.is_store_readable:  # Waiting for the store would exceed the page's timeout.
                raise UnavailableError("the store does not answer")
            return await self._ledger.summarize_ledger()
        except UnavailableError:
            return dict.fromkeys(("member_counts", "credit", "audits"))

    def _describe_guarantee(self, is_delayed: bool) -> dict[str, Any]:
        """A budget that permits screens puts the weaker guarantee in force, whichever blocks use them at present."""
        replica_budget = self._node.registry.get_settings().replica_budget
        rates = derive_rates(replica_budget)
        conditions = ["delayed: a cheater goes undetected until its checks run"] * is_delayed
        conditions += ["assuming at most a third of a block's screeners collude"] * rates.uses_screens
        return {
            "is_unconditional": not conditions,
            "is_delayed": is_delayed,
            "description": "; ".join(conditions) or "unconditional",
            "max_colluding_share": MAX_COLLUDING_SHARE if rates.uses_screens else None,
            "replica_budget": replica_budget,
            "replica_rate": rates.replica_rate,
            "total_rate": rates.total_rate,
        }

    def _describe_convictions(self) -> list[dict[str, Any]]:
        convictions = sorted(self._node.registry.convictions.rows.items(), key=lambda item: -item[1].convicted_at_s)
        return [
            {
                "member_id": member_id,
                "reason": conviction.reason,
                "summary": _summarize_reason(conviction.reason),
                "convicted_at_s": conviction.convicted_at_s,
                "has_evidence": bool(conviction.evidence_blob_id),
            }
            for member_id, conviction in convictions[:MAX_LISTED_COUNT]
        ]

    def _describe_revocations(self) -> list[dict[str, Any]]:
        registry = self._node.registry
        names: dict[str, set[str]] = defaultdict(set)  # By manifest ID and by signer ID.
        for manifest in filter(None, map(registry.get_manifest, registry.manifests.rows)):
            for subject_id in (manifest.manifest_id, manifest.content.signer_id):
                names[subject_id].add(manifest.content.name)
        records = sorted(registry.revocations.rows.values(), key=lambda record: -record.revoked_at_s)
        return [
            {
                "kind": record.revocation.kind,
                "subject_id": record.revocation.subject_id,
                "revoked_at_s": record.revoked_at_s,
                "models": sorted(names[record.revocation.subject_id]),
            }
            for record in records[:MAX_LISTED_COUNT]
        ]


def _summarize_reason(reason: str) -> str:
    return next((summary for pattern, summary in _CONVICTION_SUMMARIES.items() if re.match(pattern, reason)), reason)
