// The chat box.

import { callApi, createElement, getApiKey, getElement } from "./common.js";

const MAX_TOKENS = 128;
const TEMPERATURE = 0.7;
let messages = [];

async function* readEvents(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let remainder = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const events = (remainder + chunk.value).split("\n\n");
    remainder = events.pop();
    yield* events.filter((event) => event.startsWith("data: {")).map((event) => JSON.parse(event.slice(6)));
  }
}

function appendToTranscript(parent, child) {
  parent.append(child);
  getElement("transcript").scrollTop = getElement("transcript").scrollHeight;
}

async function streamReply(question, replyElement) {
  if (!getApiKey()) throw new Error("Enter an API key at the top of the page.");
  const body = { model: getElement("chat-model").value, messages: [...messages, question], max_tokens: MAX_TOKENS, temperature: TEMPERATURE, stream: true };
  const response = await callApi("v1/chat/completions", { method: "POST", body: JSON.stringify(body) });
  for await (const event of readEvents(response)) {
    if (event.error) throw new Error(event.error.message);
    appendToTranscript(replyElement, event.choices[0].delta.content);
    if (event.shardex) {
      messages.push(question, { role: "assistant", content: replyElement.textContent });
      const { jobs } = event.shardex;
      const credit = jobs.reduce((sum, job) => sum + job.credit, 0);
      appendToTranscript(replyElement, createElement("small", {}, `${jobs.length} jobs, ${credit} credit`));
    }
  }
}

async function sendMessage(event) {
  event.preventDefault();
  const question = { role: "user", content: getElement("chat-input").value };
  const replyElement = createElement("p", { className: "assistant" });
  getElement("transcript").append(createElement("p", { className: "user" }, question.content), replyElement);
  getElement("chat-input").value = "";
  getElement("chat-send").disabled = getElement("chat-model").disabled = true;
  try {
    await streamReply(question, replyElement);
  } catch (error) {
    appendToTranscript(replyElement, createElement("small", { className: "bad" }, error.message));
  } finally {
    getElement("chat-send").disabled = getElement("chat-model").disabled = false;
  }
}

export function setChatModels(names) {
  const select = getElement("chat-model");
  if (names.join("\n") === [...select.options].map((option) => option.value).join("\n")) return;
  const selectedName = select.value;
  select.replaceChildren(...names.map((name) => new Option(name, name, false, name === selectedName)));
}

getElement("chat-form").addEventListener("submit", sendMessage);
getElement("chat-model").addEventListener("change", () => {
  messages = [];
  getElement("transcript").replaceChildren();
});
