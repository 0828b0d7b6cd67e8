// A streamed answer that continues after a broken connection, by the rules of docs/api.md#resuming.

import { callApi } from "./common.js";

const RESUME_TIMEOUT_MS = 30000;
const RETRY_DELAY_MS = 500;
const SILENCE_TIMEOUT_MS = 25000; // A gateway sends a comment every 10 s.
const RETRIED_STATUSES = [undefined, 429, 502, 503, 504];

async function readChunk(reader) {
  let timer;
  const silence = new Promise((_, reject) => (timer = setTimeout(() => reject(new TypeError("silent")), SILENCE_TIMEOUT_MS)));
  return Promise.race([reader.read(), silence]).finally(() => clearTimeout(timer));
}

// An event is passed on once an ID or the end of the response follows it. A broken connection throws a TypeError.
async function* readEvents(response, eventIds) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const pendingEvents = [];
  let remainder = "";
  try {
    for (let chunk = await readChunk(reader); !chunk.done; chunk = await readChunk(reader)) {
      const events = (remainder + chunk.value).split("\n\n");
      remainder = events.pop();
      for (const event of events) {
        if (event.startsWith("data: {")) pendingEvents.push(JSON.parse(event.slice(6)));
        if (!event.startsWith("id: ")) continue;
        eventIds.set(event.split(":")[1], event.slice(4));
        yield* pendingEvents.splice(0);
      }
    }
  } finally {
    reader.cancel().catch(() => {});
  }
  yield* pendingEvents;
}

async function resumeResponse(path, options, eventIds) {
  const headers = { ...options.headers, "Last-Event-ID": [...eventIds.values()].join(",") || "start" };
  for (const deadlineMs = Date.now() + RESUME_TIMEOUT_MS; ; ) {
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    try {
      return await callApi(path, { ...options, headers });
    } catch (error) {
      if (options.signal.aborted || !RETRIED_STATUSES.includes(error.status)) throw error;
      if (Date.now() > deadlineMs) throw new TypeError(error.message);
    }
  }
}

// `onResponse` gets each HTTP response. Aborting `signal`, or leaving the page, also ends the generation.
export async function* streamEvents(path, body, signal, onResponse) {
  const [holdKey, eventIds] = [crypto.getRandomValues(new BigUint64Array(2)).join("-"), new Map()];
  const options = { method: "POST", body: JSON.stringify(body), headers: { "Shardex-Hold": holdKey }, signal };
  const releaseHold = () => callApi(`v1/holds/${holdKey}/release`, { method: "POST", keepalive: true }).catch(() => {});
  addEventListener("pagehide", releaseHold);
  try {
    for (let response = await callApi(path, options); ; response = await resumeResponse(path, options, eventIds)) {
      onResponse(response);
      try {
        return yield* readEvents(response, eventIds);
      } catch (error) {
        if (signal.aborted || !(error instanceof TypeError)) throw error;
      }
    }
  } finally {
    removeEventListener("pagehide", releaseHold);
    if (signal.aborted) releaseHold();
  }
}
