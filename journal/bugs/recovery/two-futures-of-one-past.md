# After a recovery or a restore, bookings were written over or made twice

**Found by** a reading of the journal for known losses, and then shown on real peers by a separate test of the operator's tools.

## A bare read height of a lost block

**How it showed.** A peer gave a salvage, was restored from a backup, and voted on. A draft from the old salvages dropped 50 blocks, and named only `unproved`. A transaction with a `read_height` of a lost block then wrote over a booking that the new log had confirmed.

**The cause.** A gateway took bare heights if the genesis said that nothing was lost. Hidden blocks did not count for that, since drafters judge them differently and must make one genesis.

**The fix.** No recovery can prove that it lost nothing, so every recovered log needs `federation` with a `read_height`. That also protects logs that were recovered already.
The genesis keeps its field, so that the identity is the same. The test is `a_recovery_that_seems_to_have_lost_nothing_takes_no_bare_read_height`.

**The cost.** After any recovery, a program that sends bare heights gets 409. An earlier attempt had `--accept-loss unproved` clear the field, and was undone because drafts then differed.

**What stays.** A log that was founded empty, or on JSON lines, has no earlier heights, and takes a bare one. It cannot tell a height of an unrelated federation from its own.

## Two logs from one past

**How it showed.** Two federations were founded on one export, and a recovery that had lost the closing block opened the old log again. All three confirmed one slot.

**The cause.** `sign` remembered nothing.

**The fix.** A restore's genesis does not name the log that it came from, and its format is frozen. But a recovery and a restore both raise the generation by one, so two federations of one generation that one root key signs are rivals.
`sign` notes each beside the key, and refuses a rival until `--give-up` names the first. An approval of `--close` is noted there too. Any two sets of signers with over two-thirds of the stake share a firm, so the peers need no note of their own.
A test of this fix found two holes, which are closed: `rekey` now hands the notes on, and a rival's own successors must be given up too.
`backup save` refuses a peer that has given its salvage, since the backup would not be retired. The test is `a_root_key_signs_one_future_for_a_log_unless_the_other_is_given_up_by_name`.

**The cost.** A second draft of a recovery needs the flag from those who signed the first. So does a recovery after a close that was approved and never passed, and a key that serves two unrelated federations.

**What is left.** A key that is read from a read-only disk, is copied without its note, or signed with 9647447a has no memory. Its firm relies on the other signers.
For a closed log, [protocol version 4 closes this](closed-log-names-its-successor.md). For a stuck one it is a stated limit, and `a_root_key_that_was_copied_without_its_notes_signs_one_future_for_a_stuck_log` is expected to fail. Its copy is made before the first signature, so notes inside the key's file would not help: the copy is byte for byte a key that has signed nothing, and must sign.
Nor can `sign` ask anyone, since a stuck log decides nothing.

## An export that lacked a booking exited with 0

In a stall, `export` said only in words that later bookings might be missing. It now exits with 7, and still writes the file. The test of an export through a peer that is behind, in `staleness`, requires that code.
JSON lines with no count are still imported, since other systems write no count.

## `dev --import` let a request key book again

A test federation gets new root keys, on which loads and freight's request keys rest. `dev` accepted that loss unasked, against the guide, so a keyed booking took a second door.
It now refuses an export with such rows until `--lost-root` names their brokers. With the same `--seed` the keys are the same, and nothing is lost. Plain request keys outlast a new root key, and need no flag.
The test is `a_test_federation_imports_freight_only_with_its_root_keys_or_their_loss_accepted`.

## A restore after a `rekey` that was cut short

A second test of the operator's tools killed `rekey` once the root key was replaced, and restored the federation. A request key then booked a second door.
With no announcement, a firm's sealing key is the one on its card. The new card had the new root's, so the gateway believed that it held every key, and looked for markers under that one alone.
An import now announces the old card's key for such a firm, whose gateways therefore refuse freight until `grant`. To keep the old key on the card was turned down, since `sign` must be able to check its own card.
The test is `a_request_key_books_once_though_its_firm_is_restored_after_a_rekey_that_was_cut_short`. The cost is that 9647447a makes another genesis from such an export.

## Health passed a closed log

`/v1/health` ignored the close, so a gateway that was left on the old log looked sound. It now answers 503. The test is `a_gateway_that_is_left_on_a_closed_log_is_not_healthy`.

## A restore lost a namespace's steward

The second test also found that `found` gave no namespace a steward, and a namespace cannot be changed later. One that is held again now keeps the steward that the export names.
The test is `a_namespace_keeps_its_steward_through_a_restore`.
