"""The trial balance: it compares the settled books with the gateways' and operators' own counters."""

from collections.abc import Iterator, Mapping

from shardex.ledger.accounts import Account, Funding, compute_treasury_funding
from shardex.ledger.books import Books
from shardex.ledger.records import TREASURY_ACCOUNT_ID
from shardex.ledger.views import ConservationReport

MAX_VIOLATION_COUNT = 100


def check_conservation(books: Books, fundings: Mapping[str, Funding], revision: int) -> ConservationReport:
    """Check `books` against `fundings`. Both must describe the store at `revision`."""
    accounts = {
        account_id: (books.accounts.get(account_id, Account()), fundings.get(account_id, Funding()))
        for account_id in (books.accounts.keys() | fundings.keys()) - {TREASURY_ACCOUNT_ID}
    }
    totals = {
        "treasury": books.accounts[TREASURY_ACCOUNT_ID].compute_balance(compute_treasury_funding(fundings.values())),
        "accounts": sum(account.compute_withdrawable_credit(funding) for account, funding in accounts.values()),
        "allowances": sum(sum(account.allowances.values()) for account, _ in accounts.values()),
        "pending": sum(member.pending_credit for member in books.members.values()),
        "unrefunded": sum(member.unrefunded_credit for member in books.members.values()),
    }
    violations = [f"the totals sum to {sum(totals.values())}; expected 0"] if sum(totals.values()) else []
    for account_id, (account, funding) in accounts.items():
        violations += _list_account_violations(account_id, account, funding)
    for member_id, member in books.members.items():
        if any(tranche.credit < 0 or tranche.open_check_count < 0 for tranche in member.tranches):
            violations.append(f"member_id={member_id} has a tranche with negative credit or open_check_count")
    return ConservationReport(not violations, violations[:MAX_VIOLATION_COUNT], totals, revision)


def _list_account_violations(account_id: str, account: Account, funding: Funding) -> Iterator[str]:
    accounted_credit = account.spent_credit + account.returned_credit + sum(account.allowances.values())
    if accounted_credit != funding.withdrawn_credit:
        yield (
            f"account_id={account_id} has withdrawn_credit={funding.withdrawn_credit}, "
            f"but its spending, returns and allowances sum to {accounted_credit}"
        )
    lowest_credit = min([account.compute_withdrawable_credit(funding), *account.allowances.values()])
    if lowest_credit < 0:
        yield f"account_id={account_id} is overdrawn by {-lowest_credit}"
