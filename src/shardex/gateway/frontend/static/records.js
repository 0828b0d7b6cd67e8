// The cost and the audit state of each answer in the transcript. A later sanction of one of its members changes both.

import { addCredits, createText, fetchJson, formatNumber } from "./common.js";
import { updateTranscript } from "./transcript.js";

let answers = [];

function describeCost({ jobs, fee = 0, interim, subsidized, mayBeRefunded }) {
  const credit = subsidized ? 0 : addCredits(fee, ...jobs.filter((job) => job.state !== "voided").map((job) => job.credit));
  return ` · ${jobs.length} jobs, ${interim ? "at least " : mayBeRefunded ? "at most " : ""}${formatNumber(credit)} credit`;
}

function describeWarning({ record, sanctions }) {
  if (sanctions?.includes("convicted")) return "This answer may be wrong: a member that computed it has been convicted.";
  return record.tainted ? "This answer may be wrong: an audit has put one of its members in doubt." : "";
}

function renderAnswer(answer) {
  updateTranscript(() => {
    answer.costElement.textContent = describeCost(answer.record);
    answer.warningElement.textContent = describeWarning(answer);
  });
}

// Appends the cost to `footer` and any warning after it, and keeps both current.
export function showRecord(requestId, record, footer) {
  const [costElement, warningElement] = [createText("", ""), createText("note bad", "")];
  // `sanctions` are those of its members when `record` was fetched, or null if they are unknown.
  const answer = { requestId, record, costElement, warningElement, sanctions: record.tainted ? null : "" };
  updateTranscript(() => {
    footer.append(costElement);
    footer.after(warningElement);
  });
  renderAnswer(answer);
  answers.push(answer);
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

document.addEventListener("memberschange", (event) => refreshRecords(event.detail));
