# Strangers crowded enrolled readers out of a keeper

**How it showed.** While 1,000 strangers asked a kiosk for rows, with one member dead, each enrolled reader was refused up to 20 times.

**The causes.** All look-ups shared 64 places, and a stranger could take one again half a second after it was refused. Refusals shared a table with leases, and could push them out.
Each refusal also moved on to the next member, so a third of all look-ups began with a second's wait for the dead one.

**The fix.** Renewals, new clients, new peers, and keys that were refused each have places of their own, the last only eight. Refusals have their own table.
A member that is silent for 150 ms is not waited for before the next is asked.

**The test.** `strangers_do_not_keep_an_enrolled_reader_from_a_keeper_outside_the_pool`.

**The cost.** Up to 200 look-ups at once. Where members are over 150 ms away, each look-up asks two of them.

**What is left.** Keys are free, so strangers who pay a handshake for each question still compete with new readers. The whole cure is for [a client to carry its proof](../../decisions/readers.md).
With such strangers, three of five new readers were first refused 8 to 29 times (`strangers_who_keep_making_links_and_passes_do_not_keep_a_new_reader_from_a_keeper`).

What was left has since been [dealt with](../../decisions/enrolment-in-the-handshake.md).
