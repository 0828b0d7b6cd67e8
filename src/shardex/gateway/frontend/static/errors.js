// Describes a failed chat request to its user: the cause, and the next step. The API's messages are for programmers.

import { ConnectionError, createElement } from "./common.js";
import { createGatewayLinks } from "./gateways.js";

const DESCRIPTIONS_BY_CODE = {
  context_length_exceeded: "The chat is too long for this model. Shorten the message, or start a new chat.",
  too_large: "The chat is too long to send. Shorten the message, or start a new chat.",
  invalid_api_key: "The API key was refused. Enter a valid key at the top of the page.",
  insufficient_credit: "This key has too little credit. Set a lower token limit, start a new chat, or ask an operator for credit.",
  not_found: "This model is no longer published. Choose another model.",
  revoked: "This model was revoked. Choose another model.",
  hold_not_found: "The connection was lost, and the rest of the answer could not be recovered. Press Retry for a new answer.",
  overloaded: "The co-op is too busy for this request. Press Retry in a few seconds.",
  unavailable: "The co-op cannot run this model at present. Press Retry in a minute, or choose another model.",
  verification_failed: "The answer could not be verified. Press Retry for a new answer.",
  internal_error: "The gateway failed. Press Retry, and tell an operator if it fails again.",
};

// The tooltip keeps the API's message, for a report to an operator.
export function createChatError(error) {
  const children = error instanceof ConnectionError
    ? [`${error.message} Press Retry when it is back.`, ...createGatewayLinks()]
    : [DESCRIPTIONS_BY_CODE[error.code] ?? error.message];
  return createElement("span", { className: "bad", title: error.message }, ...children);
}
