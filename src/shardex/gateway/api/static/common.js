// API access and DOM construction. Server-supplied text enters the page only as text nodes.

const KEY_STORAGE_NAME = "shardex-api-key";

export const getApiKey = () => sessionStorage.getItem(KEY_STORAGE_NAME) ?? "";
export const setApiKey = (key) => sessionStorage.setItem(KEY_STORAGE_NAME, key);
export const getElement = (id) => document.getElementById(id);
export const formatNumber = (value) => value.toLocaleString("en", { maximumFractionDigits: 1 });

export async function callApi(path, options = {}) {
  const response = await fetch(path, { ...options, headers: { Authorization: `Bearer ${getApiKey()}` } });
  if (!response.ok) {
    throw Object.assign(new Error((await response.json()).error.message), { status: response.status });
  }
  return response;
}

export const fetchJson = async (path) => (await callApi(path)).json();

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

export const createText = (className, text) => createElement("span", { className }, text);

// Each cell is a string, a number or a node.
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createText("muted", emptyText);
  const classNames = rows[0].map((cell) => (typeof cell === "number" ? "numeric" : ""));
  const createRow = (tagName, cells) =>
    createElement("tr", {}, ...cells.map((cell, index) =>
      createElement(tagName, { className: classNames[index] }, typeof cell === "number" ? formatNumber(cell) : cell)));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", row))));
}
