"""Compares the credit of all accounts at two times between which no request ran."""

from typing import NamedTuple

from promise_check.client import Client
from promise_check.report import Report

PAYER_IDS = REQUESTER_ID, TREASURY_ID = "requester", "treasury"


class Account(NamedTuple):
    credit: int
    is_convicted: bool = False


Accounts = dict[str, Account]


async def fetch_credit(client: Client) -> Accounts:
    accounts = {
        member_id: Account(member["pending_credit"] + member["settled_credit"], member["state"] == "convicted")
        for member_id, member in (await client.get_members()).items()
    }
    accounts[REQUESTER_ID] = Account((await client.get_json("/v1/balance"))["balance"])
    balances = (await client.get_json("/v1/balances", key=client.coop.description["admin_key"]))["data"]
    [accounts[TREASURY_ID]] = [Account(each["balance"]) for each in balances if each["account_id"] == TREASURY_ID]
    return accounts


def list_credit_changes(before: Accounts, after: Accounts) -> list[tuple[str, Account | None, Account | None]]:
    return [(key, before.get(key), after.get(key)) for key in before | after if before.get(key) != after.get(key)]


async def check_tamperer_refund(
    report: Report, client: Client, before: Accounts, after: Accounts, tamperer_id: str
) -> None:
    """If the tamperer was convicted in between, its payers must have gained all its pending credit."""
    changes = list_credit_changes(before, after)
    is_refunded = (
        after[tamperer_id].is_convicted
        and not before[tamperer_id].is_convicted
        and not (await client.get_members())[tamperer_id]["pending_credit"]
        and all(key in (tamperer_id, *PAYER_IDS) for key, _, _ in changes)
        and all(after[key].credit >= before[key].credit for key in PAYER_IDS)
        and not sum(after[key].credit - before[key].credit for key, _, _ in changes)
    )
    report.check_condition(
        f"a download changes no credit, except to refund a tamperer's ({len(changes)} accounts changed)",
        is_refunded or not changes,
        changes,
    )
