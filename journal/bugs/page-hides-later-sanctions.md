# The status page hid later convictions and disputes

**Found by** a test of the page in Chromium, at widths of 1,280 and 390 pixels.

Symptom | Cause | Fix
---|---|---
An answer whose member was convicted later was never marked, and kept its cost. | The page read each record once. | The member list, which is polled every 10 s, shows when a sanction of an answer's member begins or ends. The record is then read again, and the cost and a warning follow it.
A disputed member showed as "active", and was promised settlement. | The page ignored `is_disputed`. | The state has a note that can be searched for, and the legend explains it.
The transcript jumped to its end while one read it. | Every frame with a token scrolled. | It scrolls only if it was at its end before the frame's changes.
On a phone, the cost line was clipped by 17 pixels. | The cost arrived after the last scroll, and wrapped. | It is appended in the same way as tokens.
On a phone, voided credit was hidden. | Its column is omitted there. | The state's cell shows it.
Errors named a manifest or a signer by ID. | The page showed the API's message. | It substitutes the model's name.
Errors stayed after a valid key was entered. | Only the key's own error was cleared. | A new key also clears those of the chat and the evidence.
The header said "cell undefined". | Cells had been removed from `/v1/status`. | The header omits them.

**Cost.** One lookup per answer and change of sanction. Polling every record was rejected, because a lookup can read the archive.
A failed lookup is repeated at each poll, and meanwhile the cost says "at most".

**Tests.** `test_later_conviction_marks_the_answer_and_lowers_its_cost`, and one test for each other row, in
`tests/e2e/test_status_page.py`. The bug has no script.
