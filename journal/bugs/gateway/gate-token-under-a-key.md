# A gate's token got a final refusal for a request that was saved

**Found by** a separate test of the clients. An eviction was saved under a request key, and sent again with a `gate` token. The answer was `forbidden` with no `unknown`, which the TypeScript client takes for "nothing changed".

**Cause and fix.** The handler refused the token with the kind that means that the broker may not. It now uses `out_of_scope`, as every other refusal of a token does. It costs nothing.

**Test.** `test_a_gates_token_is_not_told_that_a_saved_eviction_was_refused`.
