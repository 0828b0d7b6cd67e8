// A streamed answer that continues after a broken connection, by the rules of docs/api.md#resuming.

import { callApi, ConnectionError, sleep } from "./common.js";
import { mayReachOtherGateways } from "./gateways.js";

const RESUME_TIMEOUT_MS = 30000; // Since a gateway last answered.
const OUTAGE_TIMEOUT_MS = 150000; // While a gateway answers 429 or 503.
const RETRY_DELAY_MS = 500;
const SILENCE_TIMEOUT_MS = 25000; // A gateway sends a comment every 10 s.
const RESUMED_HEADERS_TIMEOUT_MS = 10000;
const NEW_HEADERS_TIMEOUT_MS = 60000; // Admission takes up to 30 s.
const NOTICE_DELAY_MS = 3000;
const MAX_REDIRECT_COUNT = 8;
const MAX_EVENTLESS_TRY_COUNT = 4; // Of consecutive connections that end without a new event ID.
const LOST_CONNECTION_MESSAGE = "The connection to the gateway was lost, and the answer is incomplete.";

async function readChunk(reader, onNotice) {
  const timers = [setTimeout(onNotice, NOTICE_DELAY_MS, "Waiting for the answer…")];
  const silence = new Promise((_, reject) => timers.push(setTimeout(reject, SILENCE_TIMEOUT_MS)));
  return Promise.race([reader.read(), silence])
    .catch(() => Promise.reject(new ConnectionError(LOST_CONNECTION_MESSAGE)))
    .finally(() => timers.forEach(clearTimeout));
}

const isFinalEvent = (event) => Boolean(event.error ?? event.choices[0]?.finish_reason);

// An event is passed on once an ID or the end of the response follows it. A load balancer may report a gateway's crash
// as a normal end, so an end before the final event also throws a ConnectionError.
async function* readEvents(response, eventIds, onNotice) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const pendingEvents = [];
  let [remainder, hasFinalEvent] = ["", false];
  try {
    for (let chunk = await readChunk(reader, onNotice); !chunk.done; chunk = await readChunk(reader, onNotice)) {
      const events = (remainder + chunk.value).split("\n\n");
      remainder = events.pop();
      for (const event of events) {
        if (event.startsWith("data: {")) {
          pendingEvents.push(JSON.parse(event.slice(6)));
          hasFinalEvent ||= isFinalEvent(pendingEvents.at(-1));
        }
        if (!event.startsWith("id: ")) continue;
        eventIds.set(event.split(":")[1], event.slice(4));
        onNotice("");
        yield* pendingEvents.splice(0);
      }
    }
  } finally {
    reader.cancel().catch(() => {});
  }
  if (!hasFinalEvent) throw new ConnectionError(LOST_CONNECTION_MESSAGE);
  yield* pendingEvents;
}

async function fetchHeaders(path, options, headers, timeoutMs) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(new DOMException("", "TimeoutError")), timeoutMs);
  const signal = AbortSignal.any([options.signal, controller.signal]);
  return callApi(path, { ...options, headers: { ...options.headers, ...headers }, signal }).finally(() => clearTimeout(timer));
}

// An answer survives its gateway only if another schedules it. After a 421, a load balancer picks a gateway again.
async function openResponse(path, options, headers, timeoutMs) {
  for (let redirectCount = 0; mayReachOtherGateways() && redirectCount < MAX_REDIRECT_COUNT; redirectCount++) {
    try {
      return await fetchHeaders(path, options, { ...headers, "Shardex-Redirect": "1" }, timeoutMs);
    } catch (error) {
      if (error.status !== 421) throw error;
    }
  }
  return fetchHeaders(path, options, headers, timeoutMs);
}

const joinEventIds = (eventIds) => [...eventIds.values()].join(",");

async function resumeResponse(path, options, eventIds) {
  if (eventIds.size === 0) return openResponse(path, options, { "Last-Event-ID": "start" }, NEW_HEADERS_TIMEOUT_MS);
  for (let startMs = Date.now(), answeredAtMs = startMs; ; await sleep(RETRY_DELAY_MS)) {
    try {
      return await openResponse(path, options, { "Last-Event-ID": joinEventIds(eventIds) }, RESUMED_HEADERS_TIMEOUT_MS);
    } catch (error) {
      const isDisconnected = error instanceof ConnectionError;
      if (options.signal.aborted || !(isDisconnected || [429, 503].includes(error.status))) throw error;
      if (!isDisconnected) answeredAtMs = Date.now();
      if (Date.now() < Math.min(answeredAtMs + RESUME_TIMEOUT_MS, startMs + OUTAGE_TIMEOUT_MS)) continue;
      throw Object.assign(isDisconnected ? new ConnectionError(LOST_CONNECTION_MESSAGE) : error, { isFinal: true });
    }
  }
}

// `onResponse` gets each HTTP response, and `onNotice` the cause of a pause, or "" at its end.
// Aborting `signal`, or leaving the page, also ends the generation.
export async function* streamEvents(path, body, signal, onResponse, onNotice) {
  const [holdKey, eventIds] = [crypto.getRandomValues(new BigUint64Array(2)).join("-"), new Map()];
  const options = { method: "POST", body: JSON.stringify(body), headers: { "Shardex-Hold": holdKey }, signal };
  const releaseHold = () => callApi(`v1/holds/${holdKey}/release`, { method: "POST", keepalive: true }).catch(() => {});
  addEventListener("pagehide", releaseHold);
  try {
    for (let isFirstTry = true, eventlessTryCount = 0; ; isFirstTry = false) {
      const previousIds = joinEventIds(eventIds);
      try {
        const response = await (isFirstTry ? openResponse(path, options, {}, NEW_HEADERS_TIMEOUT_MS) : resumeResponse(path, options, eventIds));
        onResponse(response);
        return yield* readEvents(response, eventIds, onNotice);
      } catch (error) {
        eventlessTryCount = joinEventIds(eventIds) === previousIds ? eventlessTryCount + 1 : 0;
        if (signal.aborted || !(error instanceof ConnectionError) || error.isFinal || eventlessTryCount === MAX_EVENTLESS_TRY_COUNT) throw error;
      }
      onNotice("The connection was lost. Reconnecting…");
      await sleep(RETRY_DELAY_MS);
    }
  } finally {
    onNotice("");
    removeEventListener("pagehide", releaseHold);
    if (signal.aborted) releaseHold();
  }
}
