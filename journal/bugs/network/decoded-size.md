# Messages took gigabytes once they were decoded

**How it showed.** One member's unasked answers took a peer from 37 MB to 2 GB, and 200 strangers' to 1.4 GB.

**The cause.** Two bytes make an 80-byte node of a column, and every bound counted only encoded bytes. Long messages were decoded up to 512 at once, whoever sent them.
Whole messages were not charged while their link was held back, and keys in the address book were never charged.

**The fix.**

- A peer notes each question that it sends, and drops any other answer by its first nine bytes.
- `Message::decode` gives the lists, columns and runs of a message 64 MB and twice its length, and says what they took. Inboxes charge that. Clients decode in the same way.
- Four long messages are decoded at once, one of them a stranger's.
- A link pays for a message until it has been handled. Keys in the address book share 512 MB, and the longest holder is hung up on, as among strangers.
  Finishing a short message in one lane no longer makes a long one in the other look new.

**Tests.** `one_members_unasked_answers_do_not_take_gigabytes`, `strangers_messages_stay_within_their_budget_once_they_are_decoded`,
`strangers_messages_that_need_no_question_stay_within_their_budget_too`, `a_members_message_is_given_up_before_it_is_decoded_to_many_times_its_length`,
`peers_whose_messages_wait_to_be_handled_share_a_budget`.

**The cost.** A look-up in a table for each question and answer between peers, and an addition for each list that is decoded. Neither was measured.

**Wrong guesses.** Dropping unasked answers passes both of the first tests, and fixes little: a snapshot's rows carry the same columns and need no question.
A bound on nodes for each byte does not do either, since an honest sparse column has half as many as the attack's.

**Tried against it.** A part of a registry of 3,000 brokers and 40,000 peers with the shortest rows takes 13 MB, and a snapshot has two (`two_parts_of_a_large_registry_of_short_rows_fit_in_a_messages_room`).
By reading, folds and proofs stay as bytes, a block's runs and deeds take far less than the room, no question has two answers, and a late one is still owed.
Registries near the limit of 65,535 brokers were not tried. What waits to be *sent* is [shared by broker](shares-of-links.md).
