# A restore under a new root key

**How it showed.** `found --import` let a firm come back with a new root key. An old request key then booked a second door, and new loads were sealed to the old key, which their readers lacked.

**The cause.** The sealing key follows from the root key. A marker's name is keyed with the first one, and the imported plans and announcements named the old ones.

**The fix.** `found` refuses a new root key for a firm that has rows of freight or of request keys, says what would be lost, and says to found with the old key and `rekey` afterwards.
`--lost-root NAME` accepts the loss. That firm's grants and announcement are then left out, and [plans name no key](../keys/redirected-sealing-keys.md), so loads are sealed to the key on its new card.

**What no fix can do.** Once the root key is gone, the firm holds no secret that its rivals lack. Any way for it to find an old marker by its request key would let them test guesses too.

**Tests.** `a_restore_under_a_new_root_key_that_would_let_a_request_key_book_again_is_refused`, `a_request_key_books_once_though_its_firm_is_restored_and_takes_a_new_root_key`,
`a_firm_that_is_restored_under_a_new_root_key_can_read_the_loads_that_it_books_from_then_on`.

**The cost.** A firm that has left needs the flag as well. `dev --import` asks for none, since all of a test federation's keys are new.

**What was tried against it.** Each test fails when its part of the fix is taken out: the refusal, leaving out the old announcement, and naming markers by the first key. By reading, `found` and `accept` leave out
the same rows, and an export from the middle of a `rekey` has the grant that its root key needs.
