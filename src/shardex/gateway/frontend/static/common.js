// API access and DOM construction. Server-supplied text enters the page only as text nodes.

const KEY_STORAGE_NAME = "shardex-api-key";
const QUERY_TIMEOUT_MS = 15000;
const SHORT_ID_LENGTH = 12;
const LOAD_BALANCER_STATUSES = [502, 503, 504];

export const getApiKey = () => sessionStorage.getItem(KEY_STORAGE_NAME) ?? "";
export const setApiKey = (key) => sessionStorage.setItem(KEY_STORAGE_NAME, key);
export const getElement = (id) => document.getElementById(id);
export const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: 1 });
export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

// No gateway has answered, or its response is incomplete.
export class ConnectionError extends Error {}

// Every failure becomes an Error whose message is fit to show, with the HTTP `status` and the API's `code` if there are any.
export async function callApi(path, options = {}) {
  let response;
  try {
    response = await fetch(path, { ...options, headers: { ...options.headers, Authorization: `Bearer ${getApiKey()}` } });
  } catch (error) {
    throw new ConnectionError(error.name === "TimeoutError" ? "The gateway is not answering." : "The gateway cannot be reached.");
  }
  if (!response.ok) {
    const { message, code } = (await response.json().catch(() => null))?.error ?? {};
    if (!code && LOAD_BALANCER_STATUSES.includes(response.status)) throw new ConnectionError("The gateway cannot be reached.");
    throw Object.assign(new Error(message ?? `The gateway answered with HTTP ${response.status}.`), { status: response.status, code });
  }
  return response;
}

// Credit reaches 2^60, so an integer that a Number would round becomes a BigInt.
const reviveInteger = (_, value, context) => (!Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source) ? BigInt(context.source) : value);
export const addCredits = (...credits) => credits.reduce((sum, credit) => sum + BigInt(credit), 0n);
export const fetchJson = async (path, timeoutMs = QUERY_TIMEOUT_MS) =>
  JSON.parse(await (await callApi(path, { signal: AbortSignal.timeout(timeoutMs) })).text(), reviveInteger);

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

export const createText = (className, text) => createElement("span", { className }, text);

export function showError(id, message) {
  Object.assign(getElement(id), { textContent: message, hidden: !message });
}

// A control is identified by its row's ID, which `createId` puts in a title, and by its index within that row.
function mapControls(container) {
  return new Map([...container.querySelectorAll("tr")].flatMap((row) =>
    [...row.querySelectorAll("button, summary")].map((control, index) => [`${row.querySelector(".id")?.title} ${index}`, control])));
}

// An unchanged table keeps its nodes, and with them the selection. A changed one keeps the focus and its open reasons.
export function showContent(id, element) {
  const [container, copy] = [getElement(id), getElement(id).firstChild?.cloneNode(true)];
  for (const details of copy?.querySelectorAll("details") ?? []) details.open = false;
  if (copy?.isEqualNode(element)) return;
  const [previousControls, focusedElement] = [mapControls(container), document.activeElement];
  container.replaceChildren(element);
  for (const [key, control] of mapControls(container)) {
    if (previousControls.get(key)?.parentElement.open) control.parentElement.open = true;
    if (previousControls.get(key) === focusedElement) control.focus({ preventScroll: true });
  }
}

async function copyId(button, id) {
  try {
    await navigator.clipboard.writeText(id);
    button.classList.add("good");
  } catch {
    prompt("Copy this ID:", id); // Plain HTTP has no clipboard access.
  }
}

export function createId(id, note = "") {
  const button = createElement("button", { className: "id", title: `Copy ${id}`, onclick: () => copyId(button, id) },
    /^[0-9a-f]{64}$/.test(id) ? id.slice(0, SHORT_ID_LENGTH) : id);
  return createElement("span", {}, button, ...(note ? [createElement("small", { className: "note" }, note)] : []));
}

const isNumeric = (cell) => ["number", "bigint"].includes(typeof cell);

// Each cell is a string, a number or a node. A narrow screen omits the columns whose heading ends in "?".
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createText("muted", emptyText);
  const classNames = rows[0].map((cell, index) => `${isNumeric(cell) ? "numeric" : ""} ${headings[index].endsWith("?") ? "optional" : ""}`);
  const createRow = (tagName, cells) =>
    createElement("tr", {}, ...cells.map((cell, index) =>
      createElement(tagName, { className: classNames[index] }, isNumeric(cell) ? formatNumber(cell) : cell)));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", headings.map((heading) => heading.replace("?", "")))),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", row))));
}
