"""The trial balance: it compares the settled state with the gateways' and operators' own counters."""

from collections.abc import Iterator, Mapping

from shardex.ledger.accounts import Account, Funding, compute_treasury_funding
from shardex.ledger.records import TREASURY_ACCOUNT_ID
from shardex.ledger.state import LedgerState
from shardex.ledger.views import ConservationReport

MAX_VIOLATION_COUNT = 100


def check_conservation(state: LedgerState, fundings: Mapping[str, Funding], revision: int) -> ConservationReport:
    """Check `state` against `fundings`. Both must describe the store at `revision`."""
    accounts = {
        account_id: (state.accounts.get(account_id, Account()), fundings.get(account_id, Funding()))
        for account_id in (state.accounts.keys() | fundings.keys()) - {TREASURY_ACCOUNT_ID}
    }
    totals = {
        "treasury": state.accounts[TREASURY_ACCOUNT_ID].compute_balance(compute_treasury_funding(fundings.values())),
        "accounts": sum(account.compute_withdrawable_credit(funding) for account, funding in accounts.values()),
        "allowances": sum(account.allowance_credit for account, _ in accounts.values()),
        "pending": sum(member.pending_credit for member in state.members.values()),
        "unrefunded": sum(member.unrefunded_credit for member in state.members.values()),
    }
    violations = [f"the totals sum to {sum(totals.values())}; expected 0"] if sum(totals.values()) else []
    for account_id, (account, funding) in accounts.items():
        violations += _list_account_violations(account_id, account, funding)
    for member_id, member in state.members.items():
        if any(batch.credit < 0 or batch.open_check_count < 0 for batch in member.settlement_batches):
            violations.append(f"member_id={member_id} has a settlement batch with negative credit or open_check_count")
    return ConservationReport(not violations, violations[:MAX_VIOLATION_COUNT], totals, revision)


def _list_account_violations(account_id: str, account: Account, funding: Funding) -> Iterator[str]:
    allowance_credit = account.allowance_credit
    accounted_credit = account.spent_credit + account.returned_credit + allowance_credit - account.borrowed_credit
    if accounted_credit != funding.withdrawn_credit:
        yield (
            f"account_id={account_id} has withdrawn_credit={funding.withdrawn_credit}, "
            f"but its spending, returns and allowances sum to {accounted_credit}"
        )
    # The credit that repays a loan may still be in other writers' allowances.
    unreturned_credit = min(account.borrowed_credit, allowance_credit)
    withdrawable_credit = account.compute_withdrawable_credit(funding) + unreturned_credit
    lowest_credit = min([withdrawable_credit, account.pool_credit, *account.allowances.values()])
    if lowest_credit < 0:
        yield f"account_id={account_id} is overdrawn by {-lowest_credit}"
