# A dock's work, with no new rule for seats

## The problem

Tried as a new user would, the product booked a door and little else. One firm took 40 doors for 199 days in 75 s, and the owner could do nothing. A kiosk had no job.
Seats already decided releases, bulk evictions, bars, holds, notes and several takes. The constraint was that an ordinary booking must gain no byte, row or read.

## Rulings and edits are notes

| an edited load could be | why not |
| --- | --- |
| the record, written again | only a marker's first value counts, so each repeat would need an old block |
| a second row in the holder's namespace | history and feeds would show the newest load in every revision, and a plain write could change it unseen |
| **sealed notes beside the claim** | chosen. It is a revision in both feeds for nothing. A note has 2 KiB and details 8, so one edit is up to five notes |

The price is that a note stays in the page where it was written. A facility's day therefore reads one more key for each load that it may open, and replays the appointments that have moved to another page.

A mark is in the clear, and only its reason is sealed. Sealing the state would hide little, since two notes mean a completed visit and one a no-show. It would also make an appointment's state depend on a key that some readers lack.

Before this, any row of the holder's counted as a move, and so accepted a stranding or a change of time zone. An edit or a confirmation does not.

## Evicting everything

A release and a reason for each of 7,974 bookings would be 16,000 rows in 16 transactions. A bulk eviction and one reason for each page are 398 rows in one.
But keepers skip the rows before a bulk eviction, and it would evict this morning's completed visit too. So a page that has begun, or has a mark, gets single releases.
Readers give a page's one ruling to every claim that its transaction ended. The pages are read before the transaction, and nothing is guarded, so a hoarder can neither outgrow the window nor make it conflict.
A single eviction is guarded. Unguarded, a move that raced it would keep its new door while the owner was told "done".

Later transactions use keys derived from the request's, and each marker stores where the next begins. A repeat walks that chain, and evicts nothing that was booked after it had finished.

## A bar under a request key

A transaction with an action can name no key, so a bar cannot commit with its marker. Ignoring the key would let a late retry undo the lifting of the bar. Storing the marker first would answer "done" for a bar that a crash had cut off.
The request looks for its marker, acts, and then stores it. A retry between the last two acts again, which is allowed, since no answer has been given. Two calls with one key that overlap may both act.

## Finding by load

| option | cost to each booking |
| --- | --- |
| an index row, named by a keyed hash of the load | a fourth row and a folder |
| a hash of the load in the tag | none, but the id must follow from the request key alone, and an edit could not change it |
| **list the holder's copies, and open each record once** | none. A gateway remembers 8 bytes of each load |

The warning about an overlapping load is the same search over one or two pages. It needs reads that a booking does not, so over HTTP it is asked for. A warning from the gateway's own memory would be free, and would miss a colleague's booking.

An owner finds an appointment in its own pages, and not through the holder's record, which a liar need not write. Tags are public, so a rival can copy one, and two holders make the owner choose.

## Windows, trips and limits

A window is one take with a wish for each of up to 16 free starts. They lie within two pages, so the record's format is unchanged.
Seats keep a trip's takes apart, but answer only "conflict" if they cannot all fit, which would be retried until the deadline. So the client places each stop after those before it, least free first. A dry run of a batch is the same loop.
A limit names the broker's own rows in the day's pages as read. Only a plan that has a limit pays for that guard, and for the second page.

## Batches

A request key for each row would make "taken" final, and so would not book what is missing. Rows have no key by default. Their ids already follow from their contents, so a row also finds its appointment after a move.
At first a keyed row took its id from the key, as other bookings do, and the same sheet under a new key was booked twice. Its marker now lies apart from its record.
Without a proof of freshness each such booking conflicts with its neighbours in the page, so rows always prove it, and share the proofs.

1,000 rows through the command line took 2.4 s, their dry run 0.5 s, and a second run 1.7 s. That is one run of a test build with two peers, on four cores of a machine whose load was over 100.

## Tokens

A `book` token has always been able to edit a facility, and programs rely on that. So the new scope is the narrower one, `dispatch`. A gate's request keys have a prefix, or a kiosk could use up the keys of its firm's loads.

## What is left

- No feed tells of a lapse, since no row is written. The appointment says when it will lapse, and a list keeps a request that did.
- A kiosk's own peer cannot mark, since the registry has only one right to write.
- `breaks` does not cover types, which would need the load opened.
- The owner's work is the type `Dock`. The dispatcher's is still on `Freight`.
