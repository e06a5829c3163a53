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
Readers give a page's one ruling to every claim that its transaction ended. The pages are read before the transaction, and only the first five attempts are guarded, so a hoarder can neither outgrow the window nor make it conflict.
A single eviction is guarded. Unguarded, a move that raced it would keep its new door while the owner was told "done".

[Every attempt has since been guarded](../bugs/freight/overtaken-owner.md).

Later transactions use keys derived from the request's, and each marker stores where the next begins. A repeat walks that chain, and evicts nothing that was booked after it had finished.

## A bar under a request key

A transaction with an action can name no key, so a bar cannot commit with its marker. Ignoring the key would let a late retry undo the lifting of the bar. Storing the marker first would answer "done" for a bar that a crash had cut off.
At first the request looked for its marker, acted, and then stored it. When a gateway died between the last two, the repeat lifted a later bar.
Now every request first writes its intent in a row, with the marker, and a repeat acts only if the registry lacks an intent that still stands. A second marker gives all answers one height.
An action is not conditional, so one that is still on its way can land after a later request's. Only a rule for seats would close that, and [one now does](../bugs/freight/overtaken-owner.md).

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

Under a daily limit each row guards its broker's rows in the day's pages, so one transaction commits in a block. Rows for neighbouring days therefore share a transaction of ten takes, the most that seats allow.
That transaction writes each row's marker too. Were the markers stored afterwards, a crash and a cancellation would let a repeat book a row again. Rows that are refused or already booked go by themselves afterwards, since they add no claim.

1,000 rows through the command line took 2.4 s, their dry run 0.5 s, and a second run 1.7 s. That is one run of a test build with two peers, on four cores of a machine whose load was over 100.

## Tokens

A `book` token has always been able to edit a facility, and programs rely on that. So the new scope is the narrower one, `dispatch`. A gate's request keys have a prefix, or a kiosk could use up the keys of its firm's loads.

## What was tried against it

On three real peers, two of them one broker's gateways.

| what broke | the rule now | what was rejected |
| --- | --- | --- |
| A move made a confirmed appointment a request, which could lapse untold. So did a move of one that was booked before the plan asked for approval | It is refused without `give_up_approval` | To keep both times until the owner rules gives one appointment two places, in every list, receipt and limit |
| A `PUT` from a program that knows no limits removed them all | What is left out stays | To refuse, as for closures, would break that program, and it may well name the version |
| Evicting all took a visit that was marked meanwhile, and by reading counted one that had moved away | Five attempts read again inside the transaction, and guard the holder's rows | Always to guard would let the hoarder hold it up. So the race remains after five conflicts, or at a facility with over 20,000 rows to come |
| An owner's eviction of its own appointment looked like a cancellation, and left its lists and calendar | A page with such a ruling has its released claims looked up too | |
| A batch took a `limit` or an `offset` beyond its schema, which the OpenAPI check cannot see, since it allows that route 200 | Refused, with a test of its own | |
| Under a `limit_per_day`, rows for one day conflict with each other: 60 took 12 s, and 55 of 200 failed | [Ten rows share a transaction](#batches), and those go in turn | To queue single rows would outlast the command line's wait, and make clear failures "unknown". To drop the guard while there is room would let two gateways pass the limit |
| After a bulk eviction, a confirmed hold or an approved request lost `lapses_at` in its earlier revisions | The hold is taken from the holder's copy of the row that made the claim | |

What held:

- One sheet sent four times at once, with two keys and with none, booked each row once. So did one trip, sent four times under one key.
- Moves, trips and a batch at once kept to a limit of three.
- Of 16 holds that were confirmed about their deadline while a rival asked for the door, each went to exactly one of the two.
- Each of eight evictions that raced a move ended with the appointment evicted.
- Three bars at once under one key, a lifting and a repeat left the broker free.
- No spelling of a path let a `gate` or a `dispatch` token do an owner's work, or a gate read a feed, a calendar or its firm's loads elsewhere.
- Line breaks in details stayed text in the visitors' calendar.

## What is left

- No feed tells of a lapse, since no row is written. The appointment says when it will lapse, and a list keeps a request that did.
- A kiosk's own peer cannot mark, since the registry has only one right to write.
- `breaks` does not cover types, which would need the load opened.
- The owner's work is the type `Dock`. The dispatcher's is still on `Freight`.
