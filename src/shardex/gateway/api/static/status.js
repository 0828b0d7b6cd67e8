// Polls the API and renders the page.

import { drawChart } from "./charts.js";
import { setChatModels } from "./chat.js";
import { callApi, createElement, createTable, createText, fetchJson, formatNumber, getApiKey, getElement, setApiKey } from "./common.js";

const STATUS_INTERVAL_MS = 2000;
const ACCOUNTS_INTERVAL_MS = 10000;
const MAX_ROW_COUNT = 100;
const MAX_LAG_POINT_COUNT = 300;
const STATE_CLASSES = { active: "good", joining: "muted", offline: "muted", suspended: "warning", convicted: "bad" };

const lagPoints = [];

const createId = (id) => createElement("code", { title: id }, id.length > 24 ? id.slice(0, 12) : id);
const formatTime = (timeS) => new Date(timeS * 1000).toLocaleString();
const formatShare = (count, total) => `${total ? ((100 * count) / total).toFixed(2) : 0}%`;

// An unchanged table keeps its nodes, and with them the selection and the focus.
function showContent(id, element) {
  if (!getElement(id).firstChild?.isEqualNode(element)) getElement(id).replaceChildren(element);
}

function showError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
}

function showSummary({ member_counts: memberCounts, audits, credit, guarantee, conviction_count: convictionCount }) {
  const otherStates = Object.entries(memberCounts).filter(([state]) => state !== "active");
  const tiles = [
    ["Active members", formatNumber(memberCounts.active ?? 0), otherStates.map(([state, count]) => `${count} ${state}`).join(", ")],
    ["Jobs", formatNumber(audits.job_count),
      `${formatShare(audits.replica_check_count, audits.job_count)} checked by replicas, ` +
      `${formatShare(audits.screen_count, audits.job_count)} screened, ${audits.escalation_count} escalations`],
    ["Credit earned", formatNumber(credit.pending_credit + credit.settled_credit),
      `${formatNumber(credit.pending_credit)} pending, ${formatNumber(credit.settled_credit)} settled`],
    ["Convictions", formatNumber(convictionCount), `${formatNumber(credit.voided_credit)} credit voided`],
    ["Audit guarantee", guarantee.is_unconditional ? "Unconditional" : "Conditional",
      guarantee.is_unconditional ? "trusted replicas make every check" : guarantee.description],
  ];
  getElement("summary").replaceChildren(...tiles.map(([label, value, detail]) =>
    createElement("div", { className: "tile" }, createText("muted", label), createElement("strong", {}, value), createText("muted", detail))));
}

function showCharts({ history, audits, time_s: nowS }) {
  lagPoints.push({ time_s: nowS, lag_s: audits.oldest_unresolved_s });
  if (lagPoints.length > MAX_LAG_POINT_COUNT) lagPoints.shift();
  drawChart(getElement("throughput"), history, [
    { label: "refused", field: "refusals_per_s", className: "bad" },
    { label: "completed", field: "requests_per_s", className: "accent" },
  ], nowS);
  drawChart(getElement("latency"), history, [
    { label: "p99", field: "first_token_p99_ms", className: "warning" },
    { label: "median", field: "first_token_p50_ms", className: "accent" },
  ], nowS);
  drawChart(getElement("lag"), lagPoints, [{ label: "lag", field: "lag_s", className: "accent" }], nowS);
}

function showModels(models) {
  const createBlock = (count, index) =>
    createElement("span", { className: `block ${["bad", "warning"][count] ?? "good"}`, title: `block ${index}` }, count);
  showContent("models", createTable(["Model", "State", "Blocks", "Credit/token"], models.map((model) => [
    model.id,
    model.is_servable ? createText("good", "servable") : createText("bad", "unavailable"),
    createElement("span", { className: "blocks" }, ...model.holder_counts.map(createBlock)),
    model.credit_per_token,
  ]), "No model is published."));
  setChatModels(models.map((model) => model.id));
}

async function downloadEvidence(memberId) {
  try {
    const url = URL.createObjectURL(await (await callApi(`v1/members/${memberId}/evidence`)).blob());
    createElement("a", { href: url, download: `${memberId}.evidence` }).click();
    URL.revokeObjectURL(url);
  } catch (error) {
    showError(`Cannot download the evidence: ${error.message}`);
  }
}

function showSanctions({ convictions, revocations }) {
  showContent("convictions", createTable(["Member", "Time", "Reason", ""], convictions.map((conviction) => [
    createId(conviction.member_id),
    formatTime(conviction.convicted_at_s),
    conviction.reason,
    conviction.has_evidence ? createElement("button", { onclick: () => downloadEvidence(conviction.member_id) }, "Evidence") : "",
  ]), "No member has been convicted."));
  showContent("revocations", createTable(["Kind", "ID", "Time", "Models"], revocations.map((revocation) => [
    revocation.kind, createId(revocation.subject_id), formatTime(revocation.revoked_at_s), revocation.models.join(", "),
  ]), "Nothing has been revoked."));
}

async function refreshStatus() {
  try {
    const status = await fetchJson("v1/status");
    showSummary(status);
    showCharts(status);
    showModels(status.models);
    showSanctions(status);
    const lease = status.has_lease ? "" : " · no trust lease, so requests are refused";
    showContent("connection", createText(lease && "bad", `Gateway ${status.gateway_id.slice(0, 12)} · cell ${status.cell}${lease}`));
  } catch (error) {
    showContent("connection", createText("bad", `The figures below are stale: ${error.message}`));
  }
}

async function fetchBalances() {
  try {
    return (await fetchJson("v1/balances")).data;
  } catch (error) {
    if (error.status !== 403) throw error;
    return [await fetchJson("v1/balance")];
  }
}

async function refreshAccounts() {
  try {
    if (!getApiKey()) throw new Error("Enter an API key to see this.");
    const [{ data: members }, balances] = await Promise.all([fetchJson("v1/members"), fetchBalances()]);
    members.sort((left, right) => right.job_count - left.job_count);
    balances.sort((left, right) => right.balance - left.balance);
    getElement("members-note").textContent = members.length > MAX_ROW_COUNT ? `the ${MAX_ROW_COUNT} busiest` : "";
    showContent("members", createTable(["Member", "State", "Block", "Jobs", "Pending", "Settled"], members.slice(0, MAX_ROW_COUNT).map((member) => [
      createId(member.id), createText(STATE_CLASSES[member.state], member.state),
      member.model === null ? "" : `${member.model} #${member.block_index}`,
      member.job_count, member.pending_credit, member.settled_credit,
    ]), "No member has joined."));
    showContent("balances", createTable(["Account", "Balance", "Pending", "Spent"], balances.slice(0, MAX_ROW_COUNT).map((account) => [
      createId(account.account_id), account.balance, account.pending_credit, account.spent_credit,
    ]), "No account has credit."));
  } catch (error) {
    for (const id of ["members", "balances"]) showContent(id, createText("muted", error.message));
  }
}

async function pollForever(refresh, intervalMs) {
  await refresh();
  setTimeout(pollForever, intervalMs, refresh, intervalMs);
}

getElement("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  setApiKey(getElement("key").value.trim());
  showError("");
  refreshAccounts();
});
getElement("key").value = getApiKey();
pollForever(refreshStatus, STATUS_INTERVAL_MS);
pollForever(refreshAccounts, ACCOUNTS_INTERVAL_MS);
