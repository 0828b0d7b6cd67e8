# Parsing reasoning and tool calls as they are written

## Problem

At 066d9f5 the gateway read only JSON calls, and only once the reply had ended. Of 11 published chat templates, it accepted `tool_choice: "auto"` with
Qwen3's three. A call of 2,000 tokens was silent for 25 minutes at 0.75 s per token, and reasoning [arrived as content](bugs/reasoning-is-returned-as-content.md).

## Which parser

These were read, and none was run.

| Option | Result |
|---|---|
| transformers' `ResponseParser` | It needs a `response_template` for each model, and parses a call only when its region closes, so arguments do not stream. The product does not import transformers. |
| vLLM's parsers | They stream, but are part of vLLM, with its request types and torch. |
| `llm-dialects` | It has the right interface, but its own page says to install it from a Git repository. |
| Our own | Chosen. JSON is still validated by msgspec, schemas by jsonschema, and grammars by llguidance. |

The parser is recursive descent over generators, which yield when they need more text. Six reading primitives decide only on text that cannot change.
Any split of the text therefore gives the same result by construction; a seeded test checks that on 4,800 damaged replies.

My first plan was one parser per family, selected by the template. The text after a start tag already tells the syntaxes apart, so one parser reads
all of them. A template is supported if the parser reads back a call that it renders. That accepts 10 of the 11 templates; Gemma 4's is refused.
With each of the 10, the prompt is a prefix of the next turn's, once the reply is sent back.

## Streaming a call without weakening a promise

A call must not be delivered if a convicted member computed it, or if it violates a strict schema. Both are known only at its end.

| Option | Result |
|---|---|
| Stream everything, and complete a call with `finish_reason` | Rejected. Some clients run a call as soon as its arguments parse. |
| Withhold the closing brace | Chosen. An unclosed object is never valid JSON, so the brace is the delivery. |
| Withhold the first 64 tokens, so that short calls keep their transparent recomputation | Not built. A call's length would select between two behaviors on failure. |
| Stream only a reply's first call | Not built. Agents write several files in one reply. The sink instead asks the engine about convictions before each token of a request with tools. |
| Stream strict calls too | Rejected. An invalid one must become content, which is impossible once its name is sent. They stay withheld. |
| Enforce strict schemas with a grammar after the start tag | Not built. It needs a replica and a mask per token, ends speculation, and XML needs a grammar per schema. |

The cost: a conviction after a call's name was sent now fails the request, where the gateway used to compute the call again. The client pays for the
tokens that it was sent. In return, those tokens are recorded as they are sent, so the treasury's loan for a fenced gateway's stream covers fewer of them.

## The grammar after the reasoning

The selector could have skipped masks until the end tag. It would then need its own search for a tag that spans tokens, repeated after each rollback, and the
model could end the sequence inside its reasoning. The reasoning is instead a rule of the grammar: a lazy lexeme, or free text and a special token.
A test samples random outputs from each family's grammar, and requires the parser to find a valid answer in every one.

A required call is still written as JSON for the XML families, after an optional start tag. That has not been tried on a trained model of those families.
