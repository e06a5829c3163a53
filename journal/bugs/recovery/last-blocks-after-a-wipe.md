# A recovery's last blocks were sought only where `accept` had put them

## How it showed

`outside/keys/cases/recovered_and_wiped.py` books, recovers, and then has each peer lose `data` in turn and mend. No booking was lost, but:

- At a gateway that was wiped or new, every ticket from before the recovery was unknown.
- Once all had been wiped, a repeat under a request key that needed such a block was unknown for good, though the key's history could be read.
- A second recovery within 128 blocks then asked for `--accept-loss blocks`, for blocks that the survivors had.

## The cause

`accept` puts the last 128 blocks on the peer's shelf, and nothing puts them there again. The archive takes them over with the rest of the old log,
but the gateway, the client and the salvage each looked only at shelves.

## The fix

- The client seeks a block that was handed on as it does any other from before a recovery, and only then asks for a whole copy. That serves tickets, request keys and
  the search for a facility's owner, in Rust and Python. Histories, receipts, watches, webhooks and keepers already went that way.
- A gateway whose own shelf cannot settle a ticket asks its client.
- For each of the last 128 blocks that is not on its shelf, a salvage has what the peer's volumes and retired folders do. That goes for the federation's own archived blocks too.

The test is `last_blocks_that_only_the_archive_has_settle_tickets_and_repeats_and_are_handed_on_again`.

Three small things were met on the same way:

- The runbook's `*/*.salvage` also matches the files of an earlier recovery, and a draft refused those. It now leaves them out and says so, which gives a rival no more than
  to withhold its salvage would. The test is `a_draft_leaves_out_the_salvages_of_an_earlier_recovery`.
- A signature names its federation, so no peer let in a resolution that was signed before a recovery, and `submit` ended undecided after a minute. One such signature among
  enough good ones did the same. `submit` now leaves those out, and refuses if none is left. The test is
  `a_resolution_that_was_signed_before_a_recovery_is_refused_until_it_is_signed_again`.
- A revoked peer answered a read of freight with "Not saved", since a key that is not in the registry got the error of a write that is denied. It now gets the error that
  any other read does. A height that the log has not reached, which an export can name, no longer speaks of saving either. The test is
  `a_revoked_peer_refuses_to_read_freight_without_speaking_of_saving`.
  By reading, both errors end as denied, and no request key, status, exit code or Python exception looks further. A write that the log denies still gets the old one.

## What it costs

Up to eight peers are asked for such a block at once, where one was. If no one has the block, a gateway says "unknown" only when its patience ends. No format changed.

## What was tried against it

By reading: genesis alone proves a block from the archive, as it does a whole copy, and a draft checks each piece against the block's header. A block that the recovery gave up as lost is still not sought.
`Core::inherited` does not compare the block with the one that genesis names, and need not: the way to it starts from that name, or from genesis's last header, and each header on it is checked.
A draft keeps pieces by their place and takes only those of the very header, so none counts twice, and a block is handed on only if it was rebuilt. A salvage that is left out counts for no seats and no shards.
A transaction of the new federation that read before the recovery is always too old, so "never included" is true of its ticket too.

By running, with no wrong answer:

- Four peers were recovered twice, each time from old disks, so that confirmed blocks were lost and their heights used again. Thirty tickets of both federations, some read before the cut and saved after it, were
  looked up at gateways that were whole, wiped and new, and after all had been wiped. Those that were kept were `done`, with their first height and root. Those that were lost were `failed`,
  or unknown until their window had closed in the new log.
- One peer of six was left, with too few pieces. The draft named the blocks, and their tickets were unknown. After a recovery and a wipe of each peer, three of six lost nothing. One of six was refused for the
  blocks that it could not rebuild, and settled the tickets of the rest.
- With only the client's search of the archive undone, the test fails at the ticket.

A restore was only read: its federation is not in the ticket's lineage, so the ticket is unknown before any block is sought.
