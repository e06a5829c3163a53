# A quoted request key took effect again after going back

**Found by** a separate test of going back to 882db9df, which is allowed until the switch.

**How it showed.** Under protocol version 1 the new program saved a transaction under `Idempotency-Key: "abc"`. With 882db9df back on the folders, the same request was saved again.

**The cause.** The new program stores a marker under the key without its quotes and spaces. 882db9df looks only under the key as it was typed.

**The fix.** While the log is on version 1, the transaction also reads and writes the marker of the typed spelling. Markers with one value, height and kind of ending count as one record. Freight cannot be written before the switch, so this concerns only plain keys.

Writing only the typed marker was turned down. A gateway of 9647447a depends only on the bare marker, so a repeat that raced there would have been saved too.

**The test.** `a_quoted_request_key_is_stored_where_the_first_release_looks_for_it`.

**The cost.** Before the switch such a request writes one more row, and such an addition shares no transaction. A gateway of 9647447a finds two records, and answers a repeat with "unknown".
