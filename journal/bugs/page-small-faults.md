# Small faults of the status page

**Found by** a model-run test of the page in a browser. The tests are in `tests/e2e/test_status_page.py`.

Fault|Cause|Fix|Test
---|---|---|---
It was green with no model.|It showed the services' state.|A warning names `shardex publish`. `/v1/status` still says `ok`.|`test_health_is_not_green_without_a_model`
Errors named `account_id`, `block_index` or holds, and no next step. A revoked model was named twice.|It showed the API's message.|`errors.js` describes each `error.code`, and keeps the message as a tooltip. `invalid_request` keeps its message, which names the parameter.|`test_chat_errors_name_the_model_once_and_a_next_step`
The focus was lost after Stop.|A disabled button loses it.|The message field takes it.|`test_focus_returns_to_the_message_field_after_stop`
Pending credit was clipped at 320 px.|An ID could not wrap.|It wraps below 380 px.|`test_credit_is_not_clipped_at_320_px`
Each refresh with an ordinary key got a 403.|Only `/v1/balances` tells an admin key from another.|It asks once per key.|`test_ordinary_key_asks_for_all_balances_once`
