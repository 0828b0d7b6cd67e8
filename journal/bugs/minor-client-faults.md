# Six small faults of the APIs and commands

**Found by** model-run tests of the APIs and the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The cut item of an `incomplete` response was `completed`. | Only a call could be incomplete. | So is the item that `length` ends. | `test_reason_of_an_early_end_is_reported` |
| `metadata` nested 975 deep got 500, after the charge. | It was decoded from a shallower stack than it was encoded from. | Echoed fields are encoded before the request runs. | `test_nested_metadata_is_echoed_or_refused` |
| Gemma 3 refused a later system message. | It became a second, adjacent user message. | They are joined if the template needs that. | `test_later_system_message_joins_the_users_turn_if_roles_must_alternate` |
| `chat` did not say that a reply was cut. | It ignored `finish_reason`. | A line on standard error. | `test_cut_reply_is_reported` |
| `chat` ended with a traceback for text in another encoding. | Python's escapes cannot be encoded as JSON. | An error names the encoding. | `test_undecodable_message_is_refused` |
| `--max-credit` above 2^64 ended with a traceback. | The option had no maximum. | That of a grant. | `test_key_limit_beyond_any_balance_is_refused` |
