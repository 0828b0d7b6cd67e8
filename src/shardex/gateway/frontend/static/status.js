// Polls the API and renders the page.

import { refreshAccounts } from "./accounts.js";
import { drawChart } from "./charts.js";
import { setChatModels } from "./chat.js";
import { addCredits, callApi, createElement, createId, createTable, createText, fetchJson, formatNumber, getApiKey, getElement, showContent, showError } from "./common.js";
import { createGatewayLinks } from "./gateways.js";

const STATUS_INTERVAL_MS = 2000;
const STATUS_TIMEOUT_MS = 5000;
const ACCOUNTS_INTERVAL_MS = 10000;
const MAX_LAG_POINT_COUNT = 300;
const HEALTH_CLASSES = { ok: "good", degraded: "warning", down: "bad" };

const lagPoints = [];

const formatTime = (timeS) => new Date(timeS * 1000).toLocaleString();
const formatShare = (count, total) => `${total ? ((100 * count) / total).toFixed(2) : 0}%`;

function showHealth(state, description, details = []) {
  showContent("health", createElement("div", { className: HEALTH_CLASSES[state] },
    createElement("strong", {}, description), ...details.map((detail) => createElement("p", {}, detail))));
}

function showSummary({ member_counts: memberCounts, audits, credit, guarantee, conviction_count: convictionCount }) {
  const otherStates = Object.entries(memberCounts).filter(([state]) => state !== "active");
  const tiles = [
    ["Active members", formatNumber(memberCounts.active ?? 0), otherStates.map(([state, count]) => `${count} ${state}`).join(", ")],
    ["Jobs", formatNumber(audits.job_count),
      `${formatShare(audits.replica_check_count, audits.job_count)} checked at random by replicas, ` +
      `${formatShare(audits.screen_count, audits.job_count)} by members; ${formatNumber(audits.escalation_count)} extra checks`],
    ["Credit earned", formatNumber(addCredits(credit.pending_credit, credit.settled_credit)),
      `${formatNumber(credit.pending_credit)} pending, ${formatNumber(credit.settled_credit)} settled`],
    ["Convictions", formatNumber(convictionCount), `${formatNumber(credit.voided_credit)} credit voided`],
    ["Audit guarantee", guarantee.is_delayed ? "Delayed" : guarantee.is_unconditional ? "Unconditional" : "Conditional",
      guarantee.is_unconditional ? "trusted replicas make every check" : guarantee.description],
  ];
  getElement("summary").replaceChildren(...tiles.map(([label, value, detail]) =>
    createElement("div", { className: "tile" }, createText("muted", label), createElement("strong", {}, value), createText("muted", detail))));
}

function showCharts({ history, audits, time_s: nowS }) {
  lagPoints.push({ time_s: nowS, lag_s: audits?.oldest_unresolved_s ?? null });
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

function showModels(models, isDown) {
  const createBlock = (count, index) =>
    createElement("span", { className: `block ${isDown ? "muted" : (["bad", "warning"][count] ?? "good")}`, title: `block ${index}` }, count);
  showContent("models", createTable(["Model", "State", "Blocks", "Credit/token?"], models.map((model) => [
    model.id,
    model.is_servable && !isDown ? createText("good", "servable") : createText("bad", "unavailable"),
    createElement("span", { className: "blocks" }, ...model.holder_counts.map(createBlock)),
    model.credit_per_token,
  ]), "No model is published."));
}

async function downloadEvidence(memberId) {
  try {
    if (!getApiKey()) throw new Error("Enter the convicted member's key, or an admin key, at the top of the page.");
    const url = URL.createObjectURL(await (await callApi(`v1/members/${memberId}/evidence`)).blob());
    createElement("a", { href: url, download: `${memberId}.evidence` }).click();
    URL.revokeObjectURL(url);
    showError("evidence-error", "");
  } catch (error) {
    const message = error.status === 403 ? "Only the convicted member's key or an admin key may." : error.message;
    showError("evidence-error", `Cannot download the evidence. ${message}`);
    getElement("evidence-error").scrollIntoView({ block: "nearest" });
  }
}

function describeConviction({ reason, summary }) {
  return summary !== reason ? createElement("details", {}, createElement("summary", {}, summary), createText("muted", reason)) : reason;
}

function showSanctions({ convictions, revocations }) {
  showContent("convictions", createTable(["Member", "Time?", "Reason", ""], convictions.map((conviction) => [
    createId(conviction.member_id),
    formatTime(conviction.convicted_at_s),
    describeConviction(conviction),
    conviction.has_evidence ? createElement("button", { onclick: () => downloadEvidence(conviction.member_id) }, "Evidence") : "",
  ]), "No member has been convicted."));
  showContent("revocations", createTable(["Kind", "ID", "Time?", "Models"], revocations.map((revocation) => [
    revocation.kind, createId(revocation.subject_id), formatTime(revocation.revoked_at_s), revocation.models.join(", "),
  ]), "Nothing has been revoked."));
}

async function refreshStatus() {
  let status;
  try {
    status = await fetchJson("v1/status", STATUS_TIMEOUT_MS);
  } catch (error) {
    document.body.classList.add("stale");
    showHealth("down", error.status || error.name === "Error" ? error.message : "The gateway is not answering.", [createElement("span", {}, "The figures below are stale.", ...createGatewayLinks())]);
    return;
  }
  const { state, description, problems } = status.health;
  document.body.classList.remove("stale");
  const details = problems.map((problem) => problem.description).filter((text) => !description.toLowerCase().includes(text.toLowerCase()));
  if (state === "ok" && status.models.length === 0) showHealth("degraded", description, ["No request can be served until an operator runs shardex publish."]);
  else showHealth(state, description, details);
  getElement("connection").textContent = `Gateway ${status.gateway_id.slice(0, 12)}`;
  if (status.audits) showSummary(status);
  else showContent("summary", createText("muted", "Members, jobs and credit are unknown while the store is unavailable."));
  showCharts(status);
  showModels(status.models, state === "down");
  showSanctions(status);
  setChatModels(status.models, status.revocations);
}

async function pollForever(refresh, intervalMs) {
  await refresh().finally(() => setTimeout(pollForever, intervalMs, refresh, intervalMs));
}

pollForever(refreshStatus, STATUS_INTERVAL_MS);
pollForever(refreshAccounts, ACCOUNTS_INTERVAL_MS);
