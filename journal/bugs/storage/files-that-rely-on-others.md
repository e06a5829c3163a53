# One file was taken at its word, though another that it relies on was not the same

[Damaged headers](damaged-headers.md) showed that nothing held one of a peer's files against another. Four more pairs had that fault.

## A journal spoke for whatever keys lay beside it

**How it showed.** `apply` made a folder, and a lone founder's `genesis`, `settings.toml` and `secrets.toml` were put into it, which is just what the runbook says to back up.
The journal said that it had never voted, and the note agreed. The founder began the log again, with a confirmed booking gone. Its salvage would have vouched for every round too.

**The cause.** A journal named its federation, and not its key.

**The fix.** It names its owner, from when it is made. Beside other keys it counts as [lost](../consensus/old-disks.md), at a start and in a salvage.
The tests are `secrets_that_are_restored_beside_another_keys_journal_do_not_begin_the_log_again` and `a_journal_keeps_its_owner_when_it_is_replaced_and_is_lost_to_any_other_key`.

**The cost.** One entry, in version 3 of the journal. A folder that is enrolled again after its keys were erased votes only once the log has moved without it.

## A draft counted rows that the new log would throw away

**How it showed.** A keeper's rows can be ahead of its headers, since a power cut or damage can take headers whose runs it has flushed. If no salvage shows those blocks, a draft names them as `unseen`.
But it counted that keeper's shards as held, and named no lost shard. Rows cannot be taken back, so by reading, the keeper clears such a shard once it differs from the new log, and all of its older rows go too.

**The fix.** A disk counts for a shard only if it has nothing past the last block that is kept. Otherwise the draft names the shard, unless it can be had in another way.
The test is `rows_from_past_the_last_block_that_is_kept_do_not_make_a_draft_silent_about_their_loss`.

**The cost.** It may name a shard that would have survived, since the lost blocks did not write to it.

## A salvage outlived its peer's retirement

**How it showed.** A peer [is retired by its `retired-` folder](../recovery/retired-peer-voted-again.md), which is empty until the recovery is accepted. Once that was gone the peer ran again, though its salvage lay beside it.
`recover salvage` then gave the old file, which vouches that its seats voted no further, and did not retire the peer.

**The fix.** Either one keeps it retired, and `recover salvage` makes the folder again. The test is `a_peer_that_has_its_salvage_and_has_lost_its_retired_folder_stays_retired`.

## An old copy of a file undid a revocation

**How it showed.** An operator whose `tokens.toml` or `webhooks.toml` is damaged is told to restore a copy. That brought back a revoked token, or the webhook that posts each load to its thief.

**The fix.** `revoked.toml` has the digests of the last 8,192 tokens and webhooks that were revoked or removed, and a start drops those.
The test is `an_old_copy_of_the_tokens_or_the_webhooks_brings_back_none_that_was_revoked`.

**The cost.** One more file is written for a revocation. If that fails, the revocation stands, with a warning in the log.

**What is left.** If that file is lost or goes back too, nothing on the disk knows of the revocation, which must be made again.
`a_token_stays_revoked_though_the_tokens_go_back_and_the_revocations_are_lost` was expected to fail. That test passes now. A folder that has gone back whole is just what it once was, so only the log could tell, and tokens are not in it.
By reading, a copy also brings back what a thief had made, if that was missing from its file when the thief's token was revoked.

**The office's listener began a moment before that.** By reading, a request could list a removed webhook then, and one that it added could be started twice. Now the file is sifted as it is read, and the webhooks are resumed before anyone is answered.
`a_removed_webhook_is_dropped_from_an_old_file_before_there_is_a_gateway_to_ask` holds the first, and fails if the file is not sifted. The race itself was not staged: it lasted for a few instructions of one task.

**Turned down.** To stop a webhook whose maker is not among the tokens would also stop an honest one when only `tokens.toml` is lost.

## Tried against the fixes

One peer, and four, were killed under load and recovered, six times running. No draft named a loss, each peer started beside its old salvages, and the last eight bookings were there each time.
By reading, only the erasing of keys changes a folder's identity. `join`, `apply`, `accept` and `dev` each make the journal with the key that the peer starts with, also when they are run again.

## What held, by reading

A keeper's rows, runs and marks are under one root with checksums, and are served only once they hash to a certified tree. An archivist reports only what it has seen on its disk since it started,
and frees nothing on the word of a record that is older than the volume. A salvage reads every piece that it lists. A webhook's place has its block's root.
The note, `never-voted` and the client's header file each notice damage to themselves.
`enrolled` has no checksum. But keys are erased only once every broker's list is proved to lack them, so a wrong broker or height in it cannot cost an enrolled peer its keys.
