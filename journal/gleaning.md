# One lost block kept a whole old epoch out of the new archive

**How it showed.** The survivors of a recovery had an old booking's block, but not the first blocks of its epoch. They lost their `retired-` folders one by one, and the booking's history and receipt were gone.

**The cause.** A [former epoch](former-epochs.md) was copied whole or not at all. Without one header it had no contents, and without one block its archivists never got past that stripe.

**The fix.** Genesis proves each old block by itself. An archivist that has sought a former epoch's contents, or one of its stripes, in vain now **gleans** it: it fetches each block that can still be had, and keeps the header
and its own places' pieces. It serves those like any old block, lists them in a salvage, and gleans again after a lost disk. It tells the log nothing, so `status` still shows the vault as unsound.

**The cost.** No message and no genesis changes. A former epoch's index on disk has two lines for each item. Each archivist of such an epoch fetches all of it once, at the pace of a backlog, and may hold some pieces twice.
It asks for the lost blocks again after each rest of ten seconds.

**Tests.** `an_old_block_that_is_lost_does_not_keep_the_rest_of_its_epoch_from_being_repaired` loses headers. `what_is_left_of_an_old_epoch_outlives_the_loss_of_each_new_disk_in_turn` loses only pieces, among peers of
which none has a whole block.

**What is left.** The registry does not know who has gleaned what. So those pieces are not audited, and a holder is let go without waiting for its heir to have them. That loses them if over 150 places change hands
before the heirs have gleaned. `what_is_left_of_an_old_epoch_outlives_a_change_of_every_peers_keys` runs that race, and has not shown it: its epoch is short, and its old peers, which are asked first, go on serving.

By reading, an archivist may also never finish, since a search that is given up keeps nothing. A block gets 10 s, eight peers are asked at once, and a silent one costs a second. So with 200 members of which a tenth are silent,
the turn ends before the vault's archivists are asked. A block whose pieces take over a second to arrive can be given up each time. And a stripe that lacks only a few pieces is sought from a few peers at a time,
so its chore may be dropped as stuck before it has gone round them all, and then gleaning does not begin. The cure is to carry a search over from one turn to the next.
A lost header also cuts off the earlier blocks that only it leads to, with or without the old disks.

**Tried against it.** A search counted answers, whoever sent them. So one liar's refusals, sent many times over, had each block given up before the honest were heard. It is now given up early only when each peer has answered
for itself: `a_liar_that_refuses_again_and_again_does_not_answer_for_the_others`. By reading, these fail: a header must have the id that genesis leads to; pieces are checked, rebuilt and coded again; a page's seal names its kind, and
the two kinds have lines of their own; a salvage claims no piece of a header that is kept alone; a whole epoch that seems to be in vain is still filled first. Gleaned pages may be unsynced, but nothing is reported of them, and a restart surveys again.

**Turned down.** Listing the lost blocks in the genesis. A draft sees only some of the disks, so it would file blanks for blocks that others have. Keeping every holder until the epoch is whole would never let one go.
