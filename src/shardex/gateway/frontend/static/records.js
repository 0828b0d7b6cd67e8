// The cost and the audit state of each answer in the transcript. A later sanction of one of its members changes both.

import { addCredits, createText, fetchJson, formatNumber } from "./common.js";
import { updateTranscript } from "./transcript.js";

let answers = [];

function describeCost({ jobs, fee = 0, interim, subsidized, mayBeRefunded }) {
  const credit = subsidized ? 0 : addCredits(fee, ...jobs.filter((job) => job.state !== "voided").map((job) => job.credit));
  return ` · ${jobs.length} jobs, ${interim ? "at least " : mayBeRefunded ? "at most " : ""}${formatNumber(credit)} credit`;
}

const sumRefundedCredit = ({ jobs, subsidized }) => addCredits(...jobs.filter((job) => job.state === "voided" && !subsidized).map((job) => job.credit));

function describeRefund(record) {
  const credit = sumRefundedCredit(record);
  if (credit) return `${formatNumber(credit)} credit is refunded to you for a convicted member's work, and is not in that cost.`;
  return record.subsidized ? "The charge is refunded to you, because the co-op paid for this answer." : "";
}

function describeWarning({ record, sanctions }) {
  if (sanctions?.includes("convicted")) return "This answer may be wrong: a member that computed it has been convicted.";
  return record.tainted ? "This answer may be wrong: an audit has put one of its members in doubt." : "";
}

function renderAnswer(answer) {
  updateTranscript(() => {
    answer.costElement.textContent = describeCost(answer.record);
    answer.refundElement.textContent = describeRefund(answer.record);
    answer.warningElement.textContent = describeWarning(answer);
  });
}

// Appends the cost to `footer` and any refund and warning after it, and keeps them current.
export function showRecord(requestId, record, footer) {
  const [costElement, refundElement, warningElement] = [createText("", ""), createText("note good", ""), createText("note bad", "")];
  // `sanctions` are those of its members when `record` was fetched, or null if they are unknown.
  const answer = { requestId, record, footer, costElement, refundElement, warningElement, sanctions: record.tainted ? null : "" };
  updateTranscript(() => {
    footer.append(costElement);
    footer.after(refundElement, warningElement);
  });
  renderAnswer(answer);
  answers.push(answer);
}

export function showBalance(footer, balance) {
  updateTranscript(() => {
    const element = footer.querySelector(".balance") ?? footer.appendChild(createText("balance", ""));
    element.textContent = ` · balance ${formatNumber(balance)}`;
  });
}

const getSanction = (member) => (["convicted", "suspended"].includes(member.state) ? member.state : member.is_disputed ? "disputed" : "");

// A lookup can read the archive, so a record is fetched again only when its members' sanctions have changed.
async function refreshRecords(members) {
  const sanctionsById = new Map(members.map((member) => [member.id, getSanction(member)]));
  answers = answers.filter((answer) => answer.costElement.isConnected);
  for (const answer of answers) {
    const sanctions = answer.record.jobs.map((job, index) => [index, sanctionsById.get(job.member_id)]).filter(([, sanction]) => sanction).join();
    if (sanctions === answer.sanctions && !answer.isStale) continue;
    const record = await fetchJson(`v1/requests/${answer.requestId}`).catch(() => null);
    Object.assign(answer, { sanctions, isStale: !record, record: record ?? { ...answer.record, mayBeRefunded: true } });
    renderAnswer(answer);
  }
}

// A refund reaches the balance some seconds after the record, so a refunded answer shows the current balance.
document.addEventListener("accountsrefresh", async ({ detail: { members, balance } }) => {
  await refreshRecords(members);
  for (const answer of answers) if (describeRefund(answer.record)) showBalance(answer.footer, balance);
});
