# The Responses and Messages APIs

## Problem

Codex speaks only OpenAI's Responses API, the Agents SDK uses it by default, and Anthropic's SDK speaks only Messages. All three got 404.

## Where to translate

| Option | Result |
|---|---|
| A bridge such as LiteLLM in front of the gateway | Not chosen. A token is charged when it is written to the client's socket, and a bridge would be that client. Each user would also have to run it. |
| Translate the chat route's events inside the gateway | Not built. Each token would be encoded, decoded and encoded again, and a forwarding gateway reports delivery in bytes of the stream. |
| Translate the request, and give each API an encoder of the parser's deltas | Chosen. Admission, billing and failover see a chat request. A test requires the three routes to render the same prompt for one tool loop. |

A forwarding gateway passes the body and the events on unchanged. It writes its own errors, so the path selects an error's shape.

A token may yield no event in these APIs, but its charge needs a write, and an empty chunk would end the response. It gets an empty comment.

## What real clients showed

Each client ran unmodified against `shardex up`. The models were checkpoints with two fixed replies (`tests/model/scripted_checkpoint.py`). No trained
model that reasons or calls tools was run.

| Client | API | Chat template | Result |
|---|---|---|---|
| Codex CLI 0.183 | Responses | Qwen3.5's, gpt-oss's | It ran the command and answered. The second request reused 9,440 of 9,531 prompt tokens, and 8,032 of 8,194. |
| opencode 1.19.6 | Chat; with Qwen3.5's template also Messages and Responses | The same | It ran the command and answered. With Responses it shows no reasoning. |
| OpenAI's SDK 3.80, its Agents SDK 0.33, Anthropic's SDK 2.25 | Chat, Responses, Messages | The tests' own XML template | `tests/e2e/test_agents.py` |
| LiteLLM 1.117 | Chat, Messages | Qwen3.5's | It returns the reasoning, and raises `ContextWindowExceededError`. |
| lm-evaluation-harness 0.4.13 | Completions | None | Its client ran HumanEval's stop strings, and scored a prompt of 20,000 tokens in 14 s. No whole task was run. |

At `e9f782d8`, after the request path had changed, the same versions ran again. All five agent clients finished a tool loop with each of five published templates: Qwen3.5's, Qwen3-Coder's, GLM-4.7's,
Mistral Medium 3.5's and gpt-oss's. OpenAI's SDK asked for 32,000 tokens, and its second request reused 75 to 96% of its prompt. LiteLLM finished a loop through both of its APIs, and recognized the context's limit in both.
lm-evaluation-harness ran HumanEval's stop strings and a whole multiple-choice task of three questions on SmolLM2-135M, and scored a prompt that filled a stand-in's context of 8,192.

The APIs' type definitions alone would have failed in these ways:

- **Codex always offers `web_search`,** with `external_web_access: false`. Refusing every hosted tool would refuse its first request. That one form is omitted
  from the prompt, since there is no index for it to search; with access to the web it is refused.
- **Codex groups most of its tools in namespaces,** and sends two `developer` messages. Qwen3.5's template refuses the second, and gpt-oss's silently drops it. The gateway now
  renders a probe once, and rewrites such messages only for such templates.
- **Anthropic's tool runner asks for a stored `thread` by default.** My refusal by name ended its loop. The SDK sends the whole history instead if the refusal
  has the code `thread_unsupported_request`, so each run costs one refused request.
- **Anthropic's SDKs parse partial JSON,** so a withheld brace does not by itself mark a call as unfinished. Such a block gets no stop event.
- **Codex sets no `max_output_tokens`.** The chat default of 2,048 would cut a file that follows some reasoning, so this route has 8,192. That is a guess.

I expected to need `encrypted_content` to get the reasoning back from Codex. It sends the item's `content` back, so none is written.

## Not supported

Stored responses, images, hosted and free-form (`custom`) tools, a prefilled reply, and a hard limit on reasoning tokens. Claude Code was not tried.
