# Strandings that no note tells of

## The problem

A feed told only of rows that seats copy to the holder. A lying owner can save a plan with no notes, and an honest owner's gateway can die between its plan and its late notes.
The outside case left 3 of 20 appointments untold that way. The feed also fetched every row in the holder's folder, where any broker can write notes as the owner of a made-up facility.

## Options

The costs are arithmetic, for a broker with appointments at F facilities in as many shards. Only the last was built.

| option | a followed feed's cost | why not |
| --- | --- | --- |
| Seats keep every plan, and revisions are replayed from plans | F proofs before each batch, up to 4F a second | The cursor waits for the slowest of F shards, so one that is down stops the feed. A liar's 16 KiB plan in each block is read by every list |
| One index of all edits | one more watch | every feed in the federation asks one shard's keepers |
| A parked watch of each plan | F/4 proofs a second, and F parked requests | twice a poll's cost, for news that may take 15 s |
| The owner's gateway finishes its edits when it starts | none | no help against a liar, or a disk that is lost |
| The feed tells without saving anything | F/8 proofs a second | no sequence rises, so calendars and receivers that compare sequences drop it, and two gateways tell different stories |
| **The holder polls plans, and writes the missing note** | F/8 proofs a second, and never over one for each shard | chosen |

A gateway that no one follows does nothing, and a booking is unchanged. A plan that is older than the broker's first claim there costs no further read.
A feed's start now reads the broker's own copies from 31 days before its cursor on, which the console's list of stranded appointments nearly did already. Feeds of one gateway do not yet share polls.

A fresh look-up also writes a missing note, so what a user has been shown is in the history. A look-up that names a height writes nothing, since it must go on in a stall.

## What an owner can try

| attack | answer |
| --- | --- |
| Bar the holder, so that its note is denied | The feed tells anyway, as `unsaved`. So does a kiosk's |
| Keep changing the plan, to spend the holder's room and budget | A holder writes 8 notes for each claim. Later changes are `unsaved` |
| Amend the claim or save the plan in every block, so that the note conflicts | The third attempt has no guards. If it is out of date, the feed sees that and corrects it |
| Write a false `restored`, with no new plan | The feed holds each appointment that it tells of to the plan |
| Land its own note just after the holder's | A notice that changes nothing is no revision |

## Whose rows a feed fetches

A watch names its owners as a bitmap, which is 375 bytes among 3,000 brokers. A list of ranges would be up to 15 KB, or would have to let strangers through its gaps.
A keeper cuts out only the strangers that have rows in a run, so its work does not grow with the bitmap. A step that brings a claim with a new owner is asked again.

## What is left

- Copies are sorted by day, so finding every owner there ever was reads all of a broker's past. At first an owner was dropped 31 days after the last claim with it, and what it then did reached no feed.
  A feed now starts from those 31 days and fetches every owner's rows. Only once a row comes from an owner that it does not know does it read the past, in the background, and leave strangers out. A stranger can so cost each feed that one read.
- An owner with whom the broker has booked can still send it notes without end.

## What was tried against it

| attempt | result |
| --- | --- |
| 50 look-ups at once of one silently stranded appointment, as a token of scope `read` can make | **50 transactions were signed.** A facility now has one on its way at most, which a caller cannot end by hanging up, and those who waited find the note settled |
| A note's transaction is held up until the client gives up | **The feed told of it as `unsaved`, and never tried again**, so no sequence rose and no calendar changed. The next poll now tries again |
| A feed is cancelled after 1 ms to 2 s, and resumed from its place at random, amid bookings, moves, and told and silent edits | It told each revision once, in order |
| A keeper's proof for one set of owners is offered for another | Refused, by the test that was there. By reading, the client asks each run for every range that it wants, and so does not rely on the keeper's cuts |

The outside check now allows no excuse for an edit whose owner died, and requires that no edit make two revisions. Three records of earlier programs break the second rule, since the owner's gateways noted one edit twice.
