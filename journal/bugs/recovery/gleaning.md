# One lost block kept a whole old epoch out of the new archive

**How it showed.** The survivors of a recovery had an old booking's block, but not the first blocks of its epoch. They lost their `retired-` folders one by one, and the booking's history and receipt were gone.

**The cause.** A [former epoch](former-epochs.md) was copied whole or not at all. Without one header it had no contents, and without one block its archivists never got past that stripe.

**The fix.** Genesis proves each old block by itself. An archivist that has sought a former epoch's contents, or one of its stripes, in vain now **gleans** it: it fetches each block that can still be had, and keeps the header
and its own places' pieces. It serves those like any old block, lists them in a salvage, and gleans again after a lost disk. It does not tell the log that it holds the epoch, so `status` still shows the vault as unsound.

**The cost.** A former epoch's index on disk has two lines for each item. Each archivist of such an epoch fetches all of it once, at the pace of a backlog, and may hold some pieces twice.
It asks for the lost blocks again after each rest of ten seconds.

**Tests.** `an_old_block_that_is_lost_does_not_keep_the_rest_of_its_epoch_from_being_repaired` loses headers. `what_is_left_of_an_old_epoch_outlives_the_loss_of_each_new_disk_in_turn` loses only pieces, among peers of
which none has a whole block.

**Tried against it,** by reading. A header must have the id that genesis leads to; pieces are checked, rebuilt and coded again; a page's seal names its kind, and
the two kinds have lines of their own; a salvage claims no piece of a header that is kept alone; a whole epoch that seems to be in vain is still filled first.

**Turned down.** Listing the lost blocks in the genesis. A draft sees only some of the disks, so it would file blanks for blocks that others have. Keeping every holder until the epoch is whole would never let one go.

## Its holders were let go before their heirs had it

**How it showed.** Every peer's keys were replaced, at a time when the old peers could not read what they had gleaned. The heirs got all else, and the log let go of the only holders of an old booking's block.

**The cause.** The registry did not know who had gleaned what, so those pieces were no part of "all that it holds".

**The fix.** When an archivist has sought every block of its vault's former epochs, and synced what it got, it reports how much it **lacks**. Unless a quorum holds those epochs whole, a holder is let go only when its heirs,
and 134 places, lack no more than it does. One that has reported nothing is kept until they have reported something. Of a broker's relieved posts for a place, the one that lacks least is never crowded out.

**The cost.** One more kind of report, and 16 bytes in the vault for each post that has made one. A recovery's genesis has two bytes more for each vault with a former epoch. A federation that was never recovered encodes all as it did.
After a recovery, a relieved post that holds nothing is also kept until the old epochs have been copied or gleaned, so a revoked peer is needed for longer. A holder of a block that too few others have is kept for good, as for any lost epoch.

**Tests.** `harborline`: `the_holders_of_what_is_left_of_an_old_epoch_are_kept_until_their_heirs_have_it`. `proofs`: `no_holder_of_a_damaged_epoch_is_let_go_until_its_heirs_lack_no_more_of_it`,
`a_holder_that_has_said_nothing_of_a_damaged_epoch_is_kept_until_its_heirs_have_sought_all_of_it` and `the_post_that_has_gleaned_most_is_not_crowded_out_by_its_brokers_later_ones`. All four fail without the rule.

**Turned down.** Letting a holder go once its heir has made one pass: a pass while the holders are cut off gets nothing. Holding back the heir's other reports until then: new epochs would wait, and a holder that has said nothing went at once.

### What was tried against it

Four things broke. Each test here fails without its fix.

| what broke | the fix | test |
| --- | --- | --- |
| A peer that had lost what it gleaned stopped saying `mending`, so disks that were replaced one at a time could all be empty | It is mending until its disk is seen to lack no more than it reported. After any restart that can take a turn of 10 s more, and it never ends if such a block is lost | `a_peer_is_mending_until_it_has_again_what_it_had_gleaned` |
| A post with a former epoch whole has made no report of gleaning, so three later posts that could not get the epoch crowded it out | It lacks least | `a_post_that_has_a_former_epoch_whole_is_not_crowded_out_by_later_ones_that_cannot_get_it` |
| When the list of posts was full, those that had gleaned most were the first to go, being the oldest | They rank with those that hold most | `the_posts_that_have_gleaned_most_are_kept_though_the_list_of_posts_is_full` |
| No place of a damaged vault is whole, so one heir that never reported kept a revoked peer needed for good, and from erasing its keys | It is needed only while 30 places have less than it | `one_heir_that_never_gleans_does_not_keep_a_revoked_peer_needed` |

These held, by reading. Liars that say that they lack nothing are at most 66 of the 134 places, and as holders keep only their own posts, within their broker's bound. A liar may lower its count again and again, which costs
what any report does. The list of counts has a line for each post at most, in a fixed order. A vault with no former epoch takes no count, and ranks its posts as it did. A second recovery begins with no counts,
and gleans from the retired disks. A liar's answer counts only for itself, and only for the step that it was asked about.

## Its holders were let go for heirs that lacked other blocks

**How it showed.** In the log's rules. Holders lacked block 1, and their heirs block 2, and the holders went. So did holders that had a block which they had not reported yet, or had reported nothing, if they were cut off during their heirs' pass.

**The cause.** The log compared counts. And it took a holder's last report for all that it had, though one that is revoked or has new keys can never make another.

**The fix.** Two things must now be shown before a holder goes, and what cannot be shown is taken to be untrue.

- Its heirs, and 134 places, have each block that it has reported. A report has the count, the first eight stretches of what is lacking, and a digest of them all. One post has all that another does if their digests
  are equal, or if all that it lacks is listed, and lies within what the other has listed.
- It has **disclaimed** the rest. A search asks every holder anyway. So an heir notes which of those who had its places answered, for each block that it missed, that they have not got it, and names them in its report.
  Silence, `Busy`, a false answer, or the pieces of all the holder's places are no disclaimer. Nor is lacking a header of another epoch, without which this one's blocks cannot be asked for.
  A holder with new keys must answer under both. When a place changes hands again, its next heir must ask for itself. An heir that lacks nothing need not ask.

A revoked peer that has not been heard to disclaim is needed while 30 places are weak or await a disclaimer. Until the former epochs are taken over, a broker's oldest relieved post for a place is never crowded out.

**The cost.** This took genesis to version 7, the links to 8 and recovery files to 4, and older ones are refused. Only a recovered federation's vaults and reports are encoded otherwise: about 50 to 185 bytes for each post that has gleaned, where it was 16,
and 37 for each that has disclaimed. In a vault with a block that is lost for good, a holder that is dead, or whose old keys no longer run, keeps its post.
A peer that has had new keys on the same disk then keeps its old pieces beside the new. Every holder keeps its post if a lost header of another epoch cuts off some of the vault's blocks. So may one that lacks over eight stretches,
when a block comes to light. A live holder that is kept so may be needed for good, and then stops only with `--force`.

**Tests.** `proofs`: `the_holders_of_a_damaged_epoch_are_kept_while_their_heirs_lack_other_blocks_than_they`, `the_holders_of_a_damaged_epoch_are_kept_while_they_may_have_a_block_that_they_have_not_reported`,
`a_holder_is_not_let_go_on_the_word_of_an_heir_that_has_been_replaced` and `the_first_holder_of_a_damaged_epoch_is_not_crowded_out_by_its_brokers_later_ones`. `protocol`: `a_holder_that_is_silent_or_busy_is_not_taken_to_lack_a_block`
and `a_holder_that_shows_its_places_pieces_of_a_block_is_not_taken_to_lack_it`. Each fails without its part of the fix. `lacks_are_within_others_only_if_every_one_is_shared` holds the comparison to that of sets,
and `a_holder_that_is_dead_does_not_keep_the_next_holder_of_its_places` bounds the cost.

**Turned down.** The holder's own consent in the log: old keys cannot sign there. Digests alone: one block that came to light would keep every holder. Disclaimers alone: a holder that cannot read its disk for a while
disclaims what it has reported. Disclaimers by place, and not by post: one dead holder would keep all who came after it.

### What was tried against that

Four things broke. Each test here fails without its fix.

| what broke | the fix | test |
| --- | --- | --- |
| A holder whose disk gave an error said that it lacked the block, or showed its header and no pieces. Both were disclaimers | The store counts failed reads. If one fails during an answer, that is `Busy`, or has what could be read and says that it is unsure | `a_holder_that_fails_to_read_a_block_is_not_taken_to_lack_it` |
| A gleaner that failed to read its own pieces, and found only the header, wrote that over them | It writes nothing, and begins anew | `a_header_is_not_written_over_pieces_that_cannot_be_read` |
| The second holder of a place was crowded out by three later ones, though the list of posts was nearly empty | Until the former epochs are taken over, a broker's other posts that have gleaned are kept too, up to three for each place that it owns, those that lack least first | `a_later_holder_of_a_damaged_epoch_is_not_crowded_out_by_its_brokers_still_later_ones` |
| A holder that no heir had heard was not needed while its places had no heir, so it could erase its keys then | Having no heir is no disclaimer | `a_holder_that_has_not_been_heard_is_needed_while_its_places_are_between_heirs` |

**The cost.** An answer about a former block has one byte more. A holder with a file that can never be read is kept for good, and an heir that can never read its own page of a lost block never ends a pass.
A broker may have as many relieved posts as it could before by having a peer for each place, and every search for a lost block asks their holders.

These held, by reading. A report is under 400 bytes, and a vault's lines under 180 KB. An heir with over 16 disclaimers gives the rest in its next report, and stops when none is unsettled. A liar's answer counts only for itself,
and its report only for its own places. Every order is fixed. A vault with no former epoch takes no such report and ranks its posts as it did, and heirs that get those epochs whole ask no one.

## One lying heir could let its holder go

**How it showed.** In the log's rules. Fifty holders had a block that they had not reported. One heir said that its holder had disclaimed it, and that holder went.

**The cause.** The log took a disclaimer on the word of the holder's own heirs, who may all be liars.

**The fix.** A search asks every holder anyway. So every archivist now reports each relieved holder that has disclaimed what it lacks, and a holder goes only when its heirs and 134 places have done so, or lack nothing.
At least 68 of those places are honest, so each block that the holder had when they asked is with 68 honest places. A revoked or replaced key with a post of 30 places or more is needed until then, since no one can hear it once it has stopped.
What was heard of a post is forgotten if it gets its places back.

**The cost.** The log decides otherwise, so genesis is of version 9, and an older one is refused. No message is encoded otherwise. While a vault is damaged, each of its posts makes a report for every 16 that are relieved,
where only heirs did. A holder goes later, and one that stops after its heirs have heard it, and before a quorum has, keeps its post.

**Tests.** `proofs`: `a_holder_is_not_let_go_for_a_disclaimer_that_its_heir_has_made_up`, which now has 66 liars where it had one, and `a_replaced_holder_of_a_damaged_epoch_is_needed_until_a_quorum_has_heard_it`.

**Why the like does not close the rest.** A quorum can outvote a false witness. But a holder that gets a block after it has answered has told all of them the truth, so only never letting one go would keep it, which is
[the third rule below](#three-rules-that-did-not-close-it). And any longer list of posts is filled by a few more changes of keys, which cannot be refused.

### What was tried against the quorum

One thing broke. At first every revoked or replaced key was needed until a quorum had heard it. But none can be heard where a lost header cuts off some blocks, or if the machine with its new keys never starts.
So a holder of a single place could never erase its keys, where it could before. Now only a post of 30 places or more is waited for, which its heirs' silence would have kept needed anyway. A smaller one keeps its post until it is heard,
and its holder reads its own disk before it stops. `a_holder_of_few_places_that_no_one_can_hear_keeps_its_post_but_need_not_keep_its_keys` fails without that. The log decides nothing otherwise.
By reading, every key that was needed before the quorum came in still is: that rule is whole, and the wait for a quorum only adds to it. So no disk is given up sooner than it was.

These held, in the log's rules: `a_new_holder_of_a_place_has_not_heard_what_the_last_one_did`, and `a_holder_of_a_damaged_epoch_goes_once_it_has_been_heard_however_few_peers_there_are`, with one, two and four.
The test of a made-up disclaimer is stricter than it was, since the heir is among its liars, and it fails without the quorum. No test has more disclaimers than a report takes, which would keep a holder for the wrong reason.

These held, by reading. The other 134 places can hear a holder without any liar, and liars that withhold their word could as well withhold their first report. A vault has one line of disclaimers for each relieved post at most.
An archivist that is no heir is not called when a post is relieved, but its search for a lost block reads the vault again, so one outside the pool may be 256 blocks late.

## A holder that was let go too soon deleted the last pieces

**How it showed.** The log can still let a holder go that has a block which no heir does, in the ways [below](#what-is-left). The holder then freed its volumes, and one outside the pools was no longer asked.

**The cause.** A peer took the end of its post for proof that others had its pieces. Of a damaged epoch the log cannot prove that.

**The fix.** Until 134 places hold a former epoch whole, a peer frees no volume of it for want of a post. It answers from them as from any other, also after a restart. The vault adds it to its elders, whom every search asks.
Of several such volumes of one epoch, one is freed if the rest have each of its headers and pieces, they are synced, and no read has failed. A peer whose `retired-` folder cannot be opened is unsure of every old block, and disclaims none.

**The cost.** No encoding changes. Of an epoch with a block that is lost for good, or cut off, those volumes are kept for good, and count towards `archive_megabytes`: a peer that they fill takes no new pieces, and drops none.
Each has a piece or a header that the others do not, but may repeat what a present post has. They are compared once after each start, and when there is a new one. Those of a peer with no post left in the vault
are freed only at its first start after the epochs are taken over. A broker may have eight elders for each place that it owns, at four bytes each, and a search for a lost block waits for those that are silent.
A peer with a `retired-` folder that can never be opened keeps its post until that folder is deleted.

**Tests.** `harborline`: `a_holder_that_is_let_go_keeps_what_is_left_of_an_old_epoch_and_its_heirs_glean_that` and `a_peer_whose_retired_folder_cannot_be_opened_does_not_say_that_it_lacks_a_block`. Each fails without its rule.
`proofs`: `a_holder_that_is_let_go_is_an_elder_until_the_former_epochs_are_taken_over`. `protocol`: `a_volume_is_freed_only_if_the_rest_are_seen_to_have_all_of_it`.
In `a_holder_that_only_the_elders_list_is_found_by_a_reader_and_by_its_heirs` the holder has joined since the recovery, and is in no pool.

**Turned down.** Keeping a revoked peer needed until the epochs are taken over. With a block that is lost for good, none could ever erase its keys.

### What was tried against keeping them

Three things broke. Each test here fails without its fix.

| what broke | the fix | test |
| --- | --- | --- |
| One lost block had each holder that was let go keep all of the vault's former epochs for good, even those that a quorum held whole | Each epoch is judged by itself | `a_former_epoch_that_a_quorum_holds_is_not_scarce_for_being_beside_a_damaged_one` |
| A stripe has a blank for a block that the recovery gave up as lost. Its pieces were taken for a copy of that block's, which were freed | A stripe's pieces and gleaned ones do not stand in for each other, so a peer may keep both | `the_pieces_of_a_blank_do_not_stand_in_for_those_of_a_block` |
| A recovery with over 1,600 peers to list as a vault's elders took the lowest numbers, and left out holders | Those with posts come first, then those who had seats, then the earlier elders | `a_recovery_lists_a_vaults_holders_though_others_would_fill_the_list_of_elders` |

These held, by reading. A vault has one chore, which has one sweep out at a time. Only volumes whose posts are gone are compared, and each is weighed against those that are still there, which are synced before it goes.
A piece is checked before it is written, and sealed. Each sweep marks what it compares, so the sweeps end. With no former epoch, no volume is kept and no elder listed.
An heir outside the pool may not learn of a new elder for 256 blocks, and a keeper that restores from an old snapshot may ask elders that have none of it. Both go on asking.

## A holder that was let go too soon retired with the last pieces

**How it showed.** A holder had a booking's block only after its heirs had let it go. It had been revoked, so no search asked it. Then it erased its keys and stopped, and the booking's history was gone.

**The cause.** A retiring peer asked only the log whether it was needed, and the log has only reports. The vault forgot its address with its post.

**The fix.** Until its former epochs are taken over, a vault lists the **departed**: the key and address of each holder or elder that is revoked or gets new keys. A search asks them last.
Before it erases its keys, a peer reads its own volumes of the epochs that no quorum holds. It stays until 134 places have reported each header and block that it has gleaned, or has in a whole epoch, and while a read fails.
A block that it has not got does not keep it, and nor do stray pieces on an old disk. `stop` cannot read the disk, so it refuses for any key that is listed.

**The cost.** Only a recovered federation's vaults are encoded otherwise, which is part of genesis 8. A broker may list three keys for each place that it owns, and a vault 800. None is dropped when its peer stops,
so each search for a lost block waits for them, as for any silent peer, and they use up their broker's room. While a vault is damaged, its retired archivists stop by themselves or with `--force`.
One that stays reads those epochs every twelve seconds. It stays for good if it gleaned a block that can no longer be rebuilt or reached, or if no search asks it.
So does one that has gleaned something, and lacks other blocks than heirs that lack over eight stretches.

**Tests.** `harborline`: `a_revoked_holder_erases_its_keys_only_when_its_heirs_have_what_is_left_of_an_old_epoch`, in which the holder has joined since the recovery, and earlier blocks are lost for good. It loses the booking if the holder is listed, but does not read its disk.
`proofs`: `a_revoked_holder_of_a_damaged_epoch_is_still_asked_once_it_has_been_let_go`, `a_broker_may_have_three_departed_keys_for_each_place_that_it_owns` and `a_block_has_been_handed_on_once_a_quorum_of_places_has_reported_it`.

**Tried against it,** by reading. Liars are at most 66 of the 134 places, and cannot keep the rest from making that many. A key that is enrolled again is listed at its new address.
Some stripes of a damaged epoch do not count: every archivist may have them, and no report can show them, so all would stay.

### What is left

This is how things stood before holders [handed their pieces over](handover.md), which replaced the reading of the disk above, and ended the losses and the waits for keys here.

A holder that loses its post in one of the first two ways here keeps its pieces, and is asked for them, also once it is revoked or its keys have moved to another disk. They are lost if it is switched off or loses its disk,
or if its files are missing or garbled when it retires, or it has them only in some stripes or on an old disk. They are out of reach if it is outside the pools and its broker has no room among the elders or the departed, or that list is full.
A second recovery lists none of the departed. A page that is garbled just when its volume is compared with others is taken for lost.

- The list of posts has a bound, and a change of keys cannot be refused, so some relieved post must give way. Of a broker's for one place, the oldest, the one that lacks least and the three that hold most are kept,
  and other gleaners while it has room. One that gives way may have a block that they do not. Reports cannot show which may go, since a silent holder may have more than it has said. And if a broker with no room
  got no new post, no heir would ask its holders, so none would ever go, and the place would hold no new epoch.
- A block is not waited for if it is unreported and its holder gets it only after it has answered. Its source has then outlasted the heir's pass, and the heir goes on seeking it. Nor is it if the holder's files are missing or garbled
  when it is asked: those are taken for lost.
- No holder can disclaim a block that a lost header of another epoch cuts off, since a block is asked for by its id. That it lacks the header is not enough: it may have the block from before the header was lost.
  So all are kept. A question by height would free only those that have none of those blocks.
- An heir is not weak for failing to glean, so it is not replaced. Its holder keeps its post, and liars with 30 places can keep a revoked peer needed.
- By reading, a holder that is let go frees what it gleaned of a block that the recovery gave up as lost, once a quorum holds that epoch with its blank. And a piece that is being written as its post ends may be freed, though those whom it came from still have theirs.
- Gleaned pieces are not audited, and a count is never raised, even after a lost disk.
- A lost header cuts off the earlier blocks that only it leads to, with or without the old disks.

### Three rules that did not close it

Each was written, and run against the log's tests of holders. None is kept.

| the rule, until the former epochs are taken over | what it did | why that is no fix |
| --- | --- | --- |
| A vault keeps a revoked holder's address when its post is gone | The test of a revoked holder passes | The vault does not need that holder, so it erases its keys and stops as before. The block is lost all the same, and every later search waits for a dead address. Nor can the addresses be bounded by broker, since only a post says whose a revoked peer was |
| The same, and a vault needs every revoked holder that it lists | That holder stays. `one_heir_that_never_gleans_does_not_keep_a_revoked_peer_needed` fails | A block that is lost for good keeps every retired archivist from erasing its keys. Those can [forge a log](../membership/retired-keys.md), which is worse than losing an old receipt |
| No relieved post is let go, but for want of room | The tests of a revoked holder and of a lying heir pass. Six others fail, since no holder ever goes | A revoked holder keeps its post, but is still not needed once its heirs have reported, so it stops as before. Each holder also keeps all of its later epochs for good, and posts with nothing to give use up their broker's room |

So a place in the vault is not what is lacking. The log cannot tell a holder that has an unreported block from one that has none, and must either keep both or let both erase their keys.
Only the holder's own disk can tell, so [a retiring peer reads that](#a-holder-that-was-let-go-too-soon-retired-with-the-last-pieces).

## A search for a block could be given up every time

**How it showed.** In tests, a block was never gleaned if its pieces were slow to come, or if a tenth of 200 members were silent.

**The cause.** A search was given up after 10 s, or a second after the last question, and kept nothing. It also counted questions and answers, and not peers. So a liar's refusals, sent many times over, could answer for the honest.
When each had to answer for itself, "all have been asked" was still a count, of the first pool and the posts, which left out later members and elders.

**The fix.** A search keeps the set of those whom it has yet to ask, and ends only when each has answered or had its time. That time doubles with each pass, from 1 s to 64 s. The 16 oldest searches outlast their turns.
Gleaning also begins after a whole turn in which no stripe came, and goes on until one does, so it no longer needs a stripe's search to have gone round within one chore.

**The cost.** Up to 16 unfinished blocks stay in memory, for up to an hour. While a peer is silent, a later pass takes up to 64 s for each eight blocks that are lost.

**Tests.** `protocol`: `a_block_is_gleaned_though_its_pieces_are_slow_to_come`, `a_block_is_gleaned_though_silent_members_make_its_search_outlast_a_turn` and `a_liar_that_refuses_again_and_again_does_not_answer_for_the_others`.
No test shows gleaning begin after a wasted turn.
