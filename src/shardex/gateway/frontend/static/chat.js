// The chat box.

import { addCredits, ConnectionError, createElement, fetchJson, formatNumber, getApiKey, getElement, showError, sleep } from "./common.js";
import { createChatError } from "./errors.js";
import { streamEvents } from "./events.js";
import { showBalance, showRecord } from "./records.js";
import { appendToTranscript, scrollToEnd, updateTranscript } from "./transcript.js";

const TEMPERATURE = 0.7;
const COST_ATTEMPT_COUNT = 20;
const COST_RETRY_DELAY_MS = 250;
const INITIAL_BALANCE_TIMEOUT_MS = 1000;
const UNKNOWN_SPENDING_TEXT = " · cost unknown, at most that of the prompt and its first tokens";

let messages = [];
let revokedNames = new Set();
let publishedNames = new Set();
let activeController = null;
let lastTurn = null; // What Retry repeats: the question, the history before it, and the elements that an answer would supersede.

function describeModelProblem(name) {
  if (!name) return "No model is published. Ask an operator to publish one.";
  if (publishedNames.has(name)) return "";
  return `${name} ${revokedNames.has(name) ? "was revoked" : "is no longer published"}. Choose another model.`;
}

async function fetchSpentCredit(timeoutMs) {
  const account = await fetchJson("v1/balance", timeoutMs);
  return addCredits(account.spent_credit, -account.refunded_credit);
}

// Fills `reply` as events arrive, so that it is complete up to any failure.
async function streamReply(body, reply, replyElement, signal) {
  reply.initialSpentCredit = await fetchSpentCredit(INITIAL_BALANCE_TIMEOUT_MS).catch(() => null);
  const setRequestId = (response) => (reply.requestId = response.headers.get("X-Request-Id"));
  const showNotice = (text) => showError("chat-notice", text);
  for await (const event of streamEvents("v1/chat/completions", body, signal, setRequestId, showNotice)) {
    if (event.error) throw Object.assign(new Error(event.error.message), { code: event.error.code });
    const { content: text = "", reasoning_content: reasoning } = event.choices[0]?.delta ?? {};
    if (reasoning) appendToTranscript(replyElement.firstElementChild ?? replyElement.appendChild(createElement("small", {})), reasoning);
    reply.text += text;
    appendToTranscript(replyElement, text);
    reply.finishReason = event.choices[0]?.finish_reason ?? reply.finishReason;
    reply.record = event.shardex?.jobs ? event.shardex : undefined;
  }
}

// The gateway writes an interrupted request's final record a moment after the connection closes, and none if no job ran.
// Returns null if text arrived that has no record, as after its gateway's crash.
async function fetchRecord(reply) {
  // The last event says what was charged. Only the ledger knows what a conviction has refunded since.
  if (reply.record) return fetchJson(`v1/requests/${reply.requestId}`).catch(() => ({ ...reply.record, mayBeRefunded: true }));
  for (let attemptIndex = 1; ; attemptIndex++) {
    const isLastAttempt = attemptIndex === COST_ATTEMPT_COUNT;
    try {
      const record = await fetchJson(`v1/requests/${reply.requestId}`);
      if (!record.interim || isLastAttempt) return record;
    } catch (error) {
      if (error.status !== 404) throw error;
      if (isLastAttempt) return reply.text ? null : { jobs: [] };
    }
    await sleep(COST_RETRY_DELAY_MS);
  }
}

// Without the headers there is no request ID, so the account's spending shows the charge. It ends at the next message.
async function describeSpending(reply) {
  if (reply.initialSpentCredit === null) return UNKNOWN_SPENDING_TEXT;
  let credit = 0n;
  for (let attemptIndex = 0; attemptIndex < COST_ATTEMPT_COUNT; attemptIndex++) {
    const previousCredit = credit;
    credit = (await fetchSpentCredit()) - reply.initialSpentCredit;
    if (activeController || (credit && credit === previousCredit)) break;
    await sleep(COST_RETRY_DELAY_MS);
  }
  return ` · ${formatNumber(credit)} credit spent by this account since the message was sent`;
}

// Repeats `query` after each refresh of the accounts, while `footer` shows `failureText` and is in the transcript.
async function retryQuery(query, footer, failureText) {
  const note = createElement("span", {}, failureText);
  for (;;) {
    try {
      const result = await query();
      updateTranscript(() => note.remove());
      return result;
    } catch (error) {
      if (!footer.isConnected) throw error;
      appendToTranscript(footer, note);
      await new Promise((resolve) => document.addEventListener("accountsrefresh", resolve, { once: true }));
    }
  }
}

async function showCost(reply, footer) {
  const unknownCostText = " · cost not known yet: at most that of the prompt and the tokens sent. It appears here once the gateway answers.";
  if (reply.requestId) {
    const record = await retryQuery(() => fetchRecord(reply), footer, unknownCostText);
    if (record) showRecord(reply.requestId, record, footer);
    else appendToTranscript(footer, " · no charge is recorded so far");
  } else if (reply.isStopped) {
    appendToTranscript(footer, await describeSpending(reply).catch(() => UNKNOWN_SPENDING_TEXT));
  } else if (reply.isDisconnected) {
    appendToTranscript(footer, UNKNOWN_SPENDING_TEXT);
  }
  showBalance(footer, (await fetchJson("v1/balance")).balance);
  document.dispatchEvent(new Event("balancechange"));
}

// A disabled button loses the focus, so the message field takes it.
function setController(controller) {
  const focusedElement = document.activeElement;
  activeController = controller;
  getElement("chat-send").disabled = Boolean(controller);
  getElement("chat-stop").disabled = !controller;
  getElement("chat-retry").disabled = Boolean(controller) || !lastTurn;
  if (focusedElement.disabled && getElement("chat-form").contains(focusedElement)) getElement("chat-input").focus({ preventScroll: true });
}

function checkChatForm() {
  const problem = getApiKey() ? describeModelProblem(getElement("chat-model").value) : "Enter an API key at the top of the page.";
  showError("chat-error", problem);
  return !problem && getElement("chat-max-tokens").reportValidity();
}

async function runTurn(content, history, previousElements = []) {
  const model = getElement("chat-model").value;
  const question = { role: "user", content };
  const elements = [createElement("p", { className: "user" }, content), createElement("p", { className: "assistant" })];
  const [reply, controller, turn] = [{ text: "" }, new AbortController(), { content, history, elements: [...previousElements, ...elements] }];
  const footer = createElement("small", {}, `${model}: `);
  getElement("transcript").append(...elements);
  scrollToEnd();
  lastTurn = turn;
  setController(controller);
  try {
    const maxTokens = getElement("chat-max-tokens").valueAsNumber || undefined;
    const body = { model, messages: [...history, question], max_tokens: maxTokens, temperature: TEMPERATURE, stream: true };
    await streamReply(body, reply, elements[1], controller.signal);
    footer.append(reply.finishReason === "length" ? "cut off at the token limit" : "finished");
  } catch (error) {
    footer.append(controller.signal.aborted ? "stopped" : createChatError(error));
    reply.isDisconnected = error instanceof ConnectionError;
  }
  reply.isStopped = controller.signal.aborted;
  if (lastTurn === turn && reply.text) {
    messages = [...history, question, { role: "assistant", content: reply.text }];
    for (const element of previousElements) element.classList.add("superseded");
  }
  appendToTranscript(elements[1], footer);
  setController(null);
  await showCost(reply, footer).catch(() => appendToTranscript(footer, " · balance unknown"));
}

// The selection never changes by itself, since the history would then go to a model that the user did not choose.
export function setChatModels(models, revocations) {
  const select = getElement("chat-model");
  publishedNames = new Set(models.map((model) => model.id));
  revokedNames = new Set(revocations.flatMap((revocation) => revocation.models));
  const selectedName = select.value || (models.find((model) => model.is_servable) ?? models[0])?.id;
  const names = [...new Set([...publishedNames, ...(selectedName ? [selectedName] : [])])];
  const options = names.map((name) => new Option(publishedNames.has(name) ? name : `${name} (unavailable)`, name, false, name === selectedName));
  if (options.map((option) => option.text).join("\n") !== [...select.options].map((option) => option.text).join("\n")) select.replaceChildren(...options);
}

getElement("chat-form").addEventListener("submit", (event) => {
  event.preventDefault();
  if (!checkChatForm()) return;
  runTurn(getElement("chat-input").value, messages);
  getElement("chat-input").value = "";
});
getElement("chat-stop").addEventListener("click", () => activeController?.abort());
getElement("chat-retry").addEventListener("click", () => {
  if (!checkChatForm()) return;
  runTurn(lastTurn.content, lastTurn.history, lastTurn.elements);
});
getElement("chat-new").addEventListener("click", () => {
  [messages, lastTurn] = [[], null];
  activeController?.abort();
  setController(activeController);
  getElement("transcript").replaceChildren();
  showError("chat-error", "");
});
getElement("chat-model").addEventListener("change", () => showError("chat-error", ""));
