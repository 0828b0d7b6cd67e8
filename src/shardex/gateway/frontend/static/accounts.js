// The API key, and the tables that need it: members and balances.

import { addCredits, createElement, createId, createTable, createText, fetchJson, formatNumber, getApiKey, getElement, setApiKey, showContent, showError } from "./common.js";
import { refreshGateways } from "./gateways.js";

const STATE_CLASSES = { active: "good", joining: "muted", offline: "muted", suspended: "warning", convicted: "bad" };
const PAGE_ROW_COUNT = 25;

let ownAccountId = null;
let ordinaryKey = null; // The last key that `v1/balances` refused.

// The elements NAME, NAME-search, NAME-previous, NAME-next and NAME-page. The caller's own row is always first.
class PagedTable {
  constructor(name, headings, getId, getSearchText, createCells) {
    Object.assign(this, { name, headings, getId, getSearchText, createCells, rows: [], pageIndex: 0, emptyText: "" });
    getElement(`${name}-search`).addEventListener("input", () => this.showPage(0));
    getElement(`${name}-previous`).addEventListener("click", () => this.showPage(this.pageIndex - 1));
    getElement(`${name}-next`).addEventListener("click", () => this.showPage(this.pageIndex + 1));
  }

  setRows(rows, emptyText) {
    const isOwn = (row) => this.getId(row) === ownAccountId;
    Object.assign(this, { rows: rows.sort((left, right) => isOwn(right) - isOwn(left)), emptyText });
    this.showPage(this.pageIndex);
  }

  showPage(pageIndex) {
    const query = getElement(`${this.name}-search`).value.trim().toLowerCase();
    const rows = this.rows.filter((row) => `${this.getId(row)} ${this.getSearchText(row)}`.toLowerCase().includes(query));
    const lastPageIndex = Math.max(0, Math.ceil(rows.length / PAGE_ROW_COUNT) - 1);
    this.pageIndex = Math.min(pageIndex, lastPageIndex);
    const start = this.pageIndex * PAGE_ROW_COUNT;
    const cells = rows.slice(start, start + PAGE_ROW_COUNT).map((row) => {
      const note = [this.getId(row) === ownAccountId && "you", row.label].filter(Boolean).join(", ");
      return [createId(this.getId(row), note), ...this.createCells(row)];
    });
    showContent(this.name, createTable(this.headings, cells, this.rows.length ? "Nothing matches." : this.emptyText));
    getElement(`${this.name}-page`).textContent = rows.length ? `${start + 1}–${start + cells.length} of ${formatNumber(rows.length)}` : "";
    getElement(`${this.name}-previous`).disabled = this.pageIndex === 0;
    getElement(`${this.name}-next`).disabled = this.pageIndex === lastPageIndex;
  }
}

const describeBlock = (member) => (member.model === null ? "" : `${member.model} #${member.block_index}`);
const isDisputed = (member) => member.is_disputed && member.state !== "convicted";

// A narrow screen has no column for voided credit, so the state's cell shows it there.
function createStateCell(member) {
  return createElement("span", { className: STATE_CLASSES[member.state] }, member.state,
    ...(isDisputed(member) ? [createText("note warning", "disputed")] : []),
    ...(member.voided_credit ? [createText("note narrow-only", `${formatNumber(member.voided_credit)} voided`)] : []));
}

const membersTable = new PagedTable("members", ["Member", "State", "Block?", "Jobs?", "Pending", "Voided?", "Settled"],
  (member) => member.id, (member) => `${member.label ?? ""} ${member.state} ${isDisputed(member) ? "disputed" : ""} ${describeBlock(member)}`,
  (member) => [createStateCell(member), describeBlock(member), member.job_count, member.pending_credit, member.voided_credit, member.settled_credit]);
const balancesTable = new PagedTable("balances", ["Account", "Balance", "Pending", "Spent?"],
  (account) => account.account_id, () => "", (account) => [account.balance, account.pending_credit, addCredits(account.spent_credit, -account.refunded_credit)]);

async function fetchBalances(key, ownBalance) {
  if (key === ordinaryKey) return [ownBalance];
  try {
    return (await fetchJson("v1/balances")).data;
  } catch (error) {
    if (error.status !== 403) throw error;
    if (key === getApiKey()) ordinaryKey = key;
    return [ownBalance];
  }
}

function clearTables(text) {
  for (const table of [membersTable, balancesTable]) table.setRows([], text);
}

export async function refreshAccounts() {
  const key = getApiKey();
  if (!key) return clearTables("Enter an API key to see this.");
  try {
    const ownBalance = await fetchJson("v1/balance");
    const [{ data: members }, balances] = await Promise.all([fetchJson("v1/members"), fetchBalances(key, ownBalance), refreshGateways()]);
    if (key !== getApiKey()) return;
    ownAccountId = ownBalance.account_id;
    membersTable.setRows(members.sort((left, right) => right.job_count - left.job_count), "No member has joined.");
    balancesTable.setRows(balances.sort((left, right) => Number(right.balance) - Number(left.balance)), "No account has credit.");
    showError("key-error", "");
    document.dispatchEvent(new CustomEvent("accountsrefresh", { detail: { members, balance: ownBalance.balance } }));
  } catch (error) {
    if (key !== getApiKey()) return;
    if (error.status === 401) showError("key-error", `This key was refused: ${error.message}.`);
    clearTables(error.status === 401 ? "Enter a valid API key to see this." : error.message);
  }
}

getElement("key").value = getApiKey();
getElement("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const key = getElement("key").value.trim();
  const isValid = /^[\w-]*$/.test(key);
  setApiKey(isValid ? key : "");
  showError("key-error", isValid ? "" : "A key has only letters, digits, - and _. Remove any quotes or spaces.");
  for (const id of ["chat-error", "evidence-error"]) showError(id, ""); // They concern the previous key.
  refreshAccounts();
});
document.addEventListener("balancechange", refreshAccounts);
