# A page that was too long, choices that were mixed up, and a height that was not kept

All were found by reading, and each test failed before its fix.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A program that called `Tx::choose` twice at once committed its first choice with the second's other writes | Each call took its rank before it waited for its keys, so both took the same | A choice that another has overtaken is refused, since its rank cannot be known. Freight makes its choices in turn | `choices_that_are_made_at_once_do_not_commit_each_others_writes` |
| A keeper that was asked for two rows gave five, and the caller got them all, though `limit` is the most | The proof was true, and only a page that was too short counted as a lie | So does one that is too long | `a_keeper_cannot_make_a_page_longer_than_was_asked_for` |
| `Client::history` and `Client::changes` told of a height that the header file lacked, so a restart could take the client below it | They did not wait for the file, as reads and watches do | They do | `a_history_is_of_no_height_that_a_restart_could_take_back` |
| So did `Client::block` and `Client::receipt` | The same | The same. What only settles a ticket or a request key still does not wait, since an outcome is told whatever the disk does | `a_block_or_a_receipt_is_of_no_height_that_a_restart_could_take_back` |

**The cost.** A history, a block or a receipt may wait for one write of the header file, and fails while that cannot be written. So does the making of a facility or a run, which asks for its history.

**Tried against them,** by reading. A choice that is ruled out takes no rank, so it overtakes none. A page that the client rewinds by itself was already cut to its limit.
