# Parsing reasoning and tool calls as they are written

## Problem

At 066d9f5 the gateway read only JSON calls, and only once the reply had ended. Of 11 published chat templates, it accepted `tool_choice: "auto"` with
Qwen3's three. A call of 2,000 tokens was silent for 25 minutes at 0.75 s per token, and reasoning [arrived as content](bugs/reasoning-is-returned-as-content.md).

## Which parser

These were read, and none was run.

| Option | Result |
|---|---|
| transformers' `ResponseParser` | It needs a `response_template` for each model, and converts a call to JSON only when its region closes. The product does not import transformers. |
| vLLM's parsers | They stream, but are part of vLLM, with its request types and torch. |
| `llm-dialects` | It has the right interface, but its own page says to install it from a Git repository. |
| Our own | Chosen. JSON is still validated by msgspec, schemas by jsonschema, and grammars by llguidance. |

The parser is recursive descent over generators, which yield when they need more text. Six reading primitives decide only on text that cannot change.
Any split of the text therefore gives the same result; a seeded test checks that on 4,800 damaged replies.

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

## The cost of a plain token

Every chat reply is now parsed, and the main job streams 422,000 tokens/s. The parser therefore steps aside once a reply without tools is past its
reasoning. A token's event used to be three dictionaries and their encoding; it is now one `%` format, prepared per response.

Microseconds of CPU per token, from `ChoiceSink.add_token` to a transport that discards it. 1,000 streams of 211 random tokens of the stand-in's vocabulary, with
their set-up, on one core of a busy machine; three alternating runs.

| Route and tokens | d744153 | With this change |
|---|---|---|
| Completions with token IDs; words | 5.51, 3.89, 4.09 | 2.80, 2.00, 2.61 |
| The same; a quarter are single bytes | 5.90, 6.93, 5.13 | 3.45, 3.06, 2.94 |
| Chat; words | 5.03, 4.18, 4.61 | 3.43, 2.79, 3.22 |
| The same; a quarter are single bytes | 6.64, 7.13, 5.99 | 4.32, 4.02, 4.27 |

The first version skipped the parser only for ASCII text, so the last row took 4.9 to 5.6. It now looks at the token's ID.

The gain hardly shows in the whole server. `python -m benchmarks.http_layer --workload full --rate 40 --duration-s 12` on two cores took 11.4, 9.2 and 8.7 CPU ms per
request before, and 9.0, 9.2 and 7.7 after, which is within its noise. One write of 250 bytes to a loopback socket takes 20 to 24 microseconds there, seven times
the encoding. Only fewer writes can remove that, which needs several tokens of a stream to arrive together.
