# Doors and pallets as held keys

A store of keys was not a way to book a dock. `ORD-9` and `ord-9` at 08:00 were both "yours", and so were `800`, `08:00` and `0815` beside a rival's `0800`.
Two adjacent bookings with the same text merged, a counter of pallets could be taken below zero, and every rival could read every load.

Seats cannot check a plan, since they hold no rows. The one thing that they enforce against a modified client is that a held key has one holder. So each choice
below asks what a liar can do with keys alone. The options were compared by argument, and only the round trips were measured.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What is a door's time? | A key for each quarter of an hour of UTC | A key for each slot by the wall clock is ambiguous once a year, and a change of slot length or time zone would let new keys overlap old ones. Five-minute cells everywhere would triple the keys and their proofs, so only slots that need them get them |
| Where do cells lie? | One folder for each facility, with its plan | With a folder for each day, an edit could not depend on all days to come without a horizon on bookings |
| What is trailer space? | A key for each pallet position | A counter must be open for rivals to change it, and then anyone can write any number. A row for each booking would need a listing that conflicts with every other booking, and a liar's row could claim any amount |
| Which names are the same? | ASCII, folded | Unicode lets a Cyrillic O make a second ORD-9, and its case folding changes between releases |
| How is a load sealed? | HPKE around one ChaCha20-Poly1305 key | `age` was at hand, but its header is text made for files. Both use the same `hpke` crate |
| Who has the sealing key? | Every peer of the broker, from the root key | Sealing to each peer would leave later peers out, and grow with the firm |

## Round trips

Counted on four real peers by a client that delays and records what it sends, as the fewest of five tries:

| | round trips, with the submission |
| --- | --- |
| a key in an open namespace | 2 |
| a key in a held namespace | 3 |
| an appointment, at a facility that the client has seen | 3 |
| an appointment, at one that it has not | 4 |

The plan says which cells to read, which is the extra trip. The client remembers plans only to guess the cells, and reads the plan again with them.

## What was wrong at first

- The first count gave 3 for a new facility too. The test took the holders' proof for a repeat of the read of the cells, since with three doors the two questions are the same.
- The first design kept one sealing key for good. The runbook's answer to a stolen laptop is `revoke` and `rekey`, after which the thief would still have opened every new load.
  Now `rekey` adds a key, and each booking depends on the rows that say which keys to seal to.
- A request key's row holds digests of the key and of the request. Load numbers are few, so a rival could have tested guesses against either. Freight keys both digests with the broker's secret.

## Whether the tests can fail

Four faults were planted, and each failed the test that is meant for it: an edit that does not depend on the cells (an edit and a booking were both saved), a booking that
takes only its first two cells (a door went twice among the 100 brokers), a plain digest of the request key, and sealing to an owner's replaced key.
