# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice, and the
wrong guesses. "The prototypes" were small programs, measured on AMD EPYC machines before this code was written.

| entry | decision |
| --- | --- |
| [the-main-job](the-main-job.md) | What is measured, how, and against what |
| [three-designs-for-a-reservation](three-designs-for-a-reservation.md) | Claims, against an occupancy row and against merging at folds |
| [appointment-benchmark](appointment-benchmark.md) | Loading and judging real appointments over HTTP, on any release |
| [appointments-against-the-last-release](appointments-against-the-last-release.md) | What claims and one trip gained over 882db9df, and the targets that are still missed |
| [earlier-performance](earlier-performance.md) | The runs of plain bookings up to release 882db9df, on one machine and on many |
| [build-and-test-times](build-and-test-times.md) | One queue for every check, and what a build optimizes |
| [agreement](agreement.md) | Simplex, with leaders that propose only inputs |
| [sortition](sortition.md) | A pool for the epoch and a committee for the round |
| [batches](batches.md), [payload](payload.md) | Getting transactions to 200 seats: the first way, and the coded payload that replaced it |
| [large-pools](large-pools.md), [fixed-cost](fixed-cost.md) | What a pool of 1,000 costs on real machines, how lateness made work there, and what the tail is made of |
| [window](window.md) | Conflicts in 20 bytes a name, at any age of read |
| [claims](claims.md) | Reservations that seats decide without rows |
| [one-trip](one-trip.md) | A lease of a minute, in place of a proof of freshness for each booking |
| [pair-keys](pair-keys.md) | Sealing a load in 50 bytes, with no key exchange |
| [restart](restart.md) | Coming back after every peer loses power |
| [state-proofs](state-proofs.md) | One trie, runs and folds |
| [range-reads](range-reads.md), [views-by-replay](views-by-replay.md) | A page of claims in one round trip, and lists, feeds and receipts that replay it |
| [storage](storage.md) | A keeper's rows on disk |
| [durability](durability.md) | The journal and the shelf |
| [links](links.md) | TLS over TCP, with lanes |
| [client](client.md) | Trusting no peer, and choosing among them |
| [definite-answers](definite-answers.md) | "Did it book?" |
| [wrong-answers](wrong-answers.md) | Reads that were not named, a gateway that forgot, and a restore that went by number |
| [workloads](workloads.md), [checker](checker.md) | Making load, and judging what came of it |
| [threads](threads.md) | A peer's threads and queues |
| [dev](dev.md), [gateway](gateway.md), [console](console.md) | A federation on one machine, and how people and programs reach a peer |
| [simulation](simulation.md), [model-check](model-check.md), [fuzzing](fuzzing.md), [torture](torture.md), [torture-gateways](torture-gateways.md) | Four kinds of evidence, and the bugs that each found |
| [schemes](schemes.md), [simulated-load](simulated-load.md) | Liars that plan, a bound on every booking, and limited cores and links in the simulation |
| [many-clients](many-clients.md) | Overload from many modest clients, turns for thousands of links, and a log that 66 silent seats kept from being certified |
| [repeats-in-an-overload](repeats-in-an-overload.md) | What thousands of clients repeated kept an overload up, and why refusals still outlast one |
| [limiter](limiter.md) | A client backs off on the batchers' word, and not on its latency |
| [attacks](attacks.md) | What a stranger and a rogue broker could do, and the porch |
| [rogue-brokers](rogue-brokers.md) | Four ways in which one small broker could harm the ledger, and why no test had tried them |
| [office](office.md) | Tokens, TLS, webhooks that keep no queue, and knowing when the log is stuck |
| [readers](readers.md) | Answering only enrolled keys, from peers that do not hold the registry |
| [recovery](recovery.md) | Going on after a committee has died |
| [memory](memory.md) | Who holds a busy peer's bytes, and what an idle one costs |
| [races](races.md), [held](held.md) | Offers, fairness and overload; namespaces whose rows have holders, and the size of their proofs |
| [hot-key](hot-key.md) | Many writes to one key in a block |
| [registry](registry.md), [presence](presence.md), [keepers](keepers.md), [rotation](rotation.md), [landmarks](landmarks.md) | Peers that come and go |
| [archive](archive.md), [bulk-data](bulk-data.md) | History, imports and snapshots |
| [speed](speed.md), [speed-of-rows](speed-of-rows.md), [speed-of-clients](speed-of-clients.md), [many-machines](many-machines.md), [thin-blocks](thin-blocks.md), [budgets](budgets.md), [one-machine](one-machine.md) | Each bottleneck, in the order found |
| [stalls](stalls.md), [patience](patience.md) | What held a block or two up, and how long to wait for a leader or a gatherer |
| [leaders](leaders.md) | Liars set the p99: terms for leaders, and less patience |
| [stragglers](stragglers.md) | What sets the p99 among ten thousand peers, and what did not help |
| [quiet-peers](quiet-peers.md) | Folding a shard only when it has enough, and what a peer that no one asks need not do |
| [sheaves](sheaves.md) | One signature for several of a busy key's bookings |
| [freight](freight.md) | Doors and pallets as held keys, and sealed loads |
| [freight-on-claims](freight-on-claims.md) | An appointment as one claim and one record, and edits that tell whom they strand |
| [uneven-races](uneven-races.md) | Why a gateway with no lease loses races, and why winners fall in a third block |
| [upgrades](upgrades.md) | Protocol versions, encodings that keep their old bytes, and the switch |
| [founding](founding.md), [nat](nat.md) | Rivals' first day, and laptops that cannot be dialled |

## Bugs

Each file says how a bug showed, what caused it, how it was fixed, what that cost, and what was tried against the fix.

**The log**

- [One leader could put an unsigned fold into a block](unsigned-fold.md)
- [Old disks forked a stuck log](old-disks.md)
- [A damaged vote passed for a torn tail](vote-in-a-torn-tail.md)
- [Only a block's voters were asked for its state](only-voters-were-asked.md)
- [A revocation gave the other brokers the seats to forge a fold](empty-seats.md)
- [One broker's voter with no address crashed every seat, for good](voter-without-an-address.md)
- [Stale heartbeats kept dead peers in the draw](stale-heartbeats.md)
- [A member that lacked over 16 MiB of deltas could not fetch them](more-deltas-than-a-link-holds.md)
- [After 255 skipped rounds the log could stop for good](many-skipped-rounds.md)
- [After 128 blocks that were only notarized the log could stop for good](long-notarized-chain.md)
- [Blocks that were never certified filled the seats' memory](uncertified-blocks-in-memory.md)
- [On slow machines blocks were notarized and never saved](notarized-too-late.md)
- [A member on a slow link never finished a snapshot](snapshot-on-a-slow-link.md)
- [A large pool took minutes to resume](slow-resume-of-a-large-pool.md)
- [A busy leader took nothing from the batchers that had the most](whole-parts.md)
- [A run of lying leaders as an epoch begins](a-run-of-lying-leaders.md)
- [After skipped rounds, every payload could stay empty](empty-payloads.md)
- [An offer took its fallback, though its first choice was free](fallback-though-free.md)
- [One broker's large folds stopped the log](large-folds.md)
- [A leader that fills every payload fills the disks](full-payloads.md)
- [A liar withheld a block's outcomes, and so wiped the earlier ones](withheld-outcomes.md)
- [Dead brokers keep their seats](dead-brokers.md)
- [`audit --from` took any of 100 leaders' lots](audit-of-lots.md)
- [A proof of freshness hides the age of its broker's queue](proof-hides-an-old-queue.md)
- [One broker's flood had the others' bookings refused](refused-beside-a-flood.md)
- [A restored peer was told that it never voted](never-voted.md)
- [A peer whose headers were damaged voted again in old rounds](damaged-headers.md)
- [One file was taken at its word, though another that it relies on was not the same](files-that-rely-on-others.md)
- [The note trusted the clock to go forward](clock-and-the-note.md)
- [`dev` goes on from an old backup of its folder](dev-vouched-for-a-backup.md)
- [A member that lacked 600 deltas asked for them ever more slowly](ever-slower-questions.md)

**Catching up**

- [Three peers of sixteen could sign a landmark](forged-landmark.md)
- [A genesis with brokers hidden](hidden-brokers.md)
- [A peer leapt with no proof that the new log extended its own](untied-leap.md)
- [A stranger could keep a peer from catching up](stranger-as-guide.md)
- [No one could catch up after half of the stake changed its keys](unbridged-keys.md)
- [Once shelves were pruned, a wiped peer could not mend for hours](mending-after-pruning.md)
- [A wiped peer said that it was mended, and lacked its pieces](mending-without-seats.md)
- [A wiped peer said that it was mended, and lacked the pieces of a relieved post](relieved-and-wiped.md)
- [A verifier leapt because its pool was silent](leap-on-silence.md)
- [A retired peer's disk kept its keys](retired-keys.md)
- [`verify` passed a receipt that three machines had forged](receipt-on-a-landmark.md)
- [A dead witness was never replaced](absent-witness.md)
- [A liar keeps a peer mending by repeating a true header](mending-behind-repeats.md)
- [A peer with new keys and a new name did not mend its disk](renamed-and-wiped.md)
- [A peer that skipped ahead never got the headers that it then needed](skipped-headers.md)
- [A new client walked too slowly to reach the tip](slow-walk.md)
- [A power cut took a peer's walk from it](walk-lost-with-the-power.md)
- [A sleeper woke, and knew no one who was left](sleeper-that-knew-no-one.md)

**Keepers and the archive**

- [Keepers were let go on a liar's word](keepers-let-go-on-a-word.md)
- [The archive's places piled up on one broker](places-pile-up.md)
- [Two false audits made every honest peer delete a vault](false-audits.md)
- [Archivists vouched for a snapshot that they had not checked](unchecked-snapshots.md)
- [One broker could end a vault's repairs](repairs-ended.md)
- [A keeper freed a shard on a registry from before its start](rows-freed-on-an-old-registry.md)
- [One keeper held up every shard's first snapshot](snapshots-held-up.md)
- [A peer with new keys was taken to hold what the old one did](new-keys-empty-disk.md)
- [A revoked peer was switched off while it was still needed](retired-too-soon.md)
- [Liars and a few dead peers stopped the archive for good](few-dead-places-beside-liars.md)
- [A full voter handed its pieces to a kiosk](full-voter-and-its-kiosk.md)
- [A revoked peer that was enrolled again freed its pieces](enrolled-again.md)
- [An epoch could be too long to archive](epochs-too-long.md)
- [Keepers were let go though the archive lacked an epoch since their snapshot](keepers-after-a-lost-epoch.md)
- [One lost epoch ended pruning for good](pruning-past-a-lost-epoch.md)
- [A block could not be rebuilt, though honest peers had enough of its pieces](pieces-out-of-reach.md)
- [Full blocks held up the archive](full-blocks-and-couriers.md)
- [A recalled vote looked like a vote without pieces](recalled-votes-and-the-oracle.md)
- [After every keeper had restarted, no recent height could be read](recent-heights.md)
- [A peer that had gone still counted as sound](sound-too-long.md)
- [A shard whose keepers folded nothing was stuck for hours](stalled-shards.md)
- [A revoked peer that was enrolled again freed the only copy of its shards](stranded-shards.md)
- [The rows' file was written on a root that might not be durable](unsynced-root-of-rows.md)
- [A silent keeper used up the time for reading a forgotten height](patience-before-a-rewind.md)

**Recovery and restore**

- [A draft left out confirmed blocks, in silence or with only a warning](silent-draft.md)
- [`accept` took a file of last blocks that lacked them](last-blocks-withheld.md)
- [A second recovery dropped the blocks that the first had handed on](second-recovery.md)
- [A recovery's last blocks were sought only where `accept` had put them](last-blocks-after-a-wipe.md)
- [A peer that had given its salvage could vote again](retired-peer-voted-again.md)
- [`accept` erased the data of a peer that had lost its genesis file](accept-erased-data.md)
- [A shard that was quiet across a recovery could not be refilled from its snapshot](quiet-across-a-recovery.md)
- [A recovery could not be finished](recovery-that-could-not-finish.md)
- [A recovery abandoned the old archive](abandoned-archive.md)
- [A recovered federation with short epochs never archived its first](old-vaults.md)
- [A restore dropped confirmed bookings](closing-a-log.md)
- [An imported row had no history](imported-rows.md)
- [A restore under a new root key](restored-under-a-new-root.md)
- [An import dropped one of two holders of a key, and an export did not sync its folder](import-and-export.md)
- [The archive from before a recovery was never repaired](former-epochs.md)
- [A liar's salvage kept a draft silent](unproved-draft.md)
- [A `join` that was cut short could not be run again, nor a peer's number be dropped twice](join-cut-short.md)
- [A peer that joined at its second invitation could not open loads](joined-with-an-old-sealing-key.md)
- [A webhook is silent after a recovery that lost blocks](webhook-ahead-of-the-log.md)
- [A library's watch resumes from a height that a recovery lost](watches-from-lost-heights.md)
- [One lost block kept a whole old epoch out of the new archive](gleaning.md)
- [Holders hand over what is left of a damaged epoch](handover.md)

**Requests and their answers**

- [A release that took a rival's booking](release-of-a-rivals-booking.md)
- [Forked workers that shared their random numbers](forked-random-numbers.md)
- [A repeat that wrote again](repeat-that-wrote-again.md)
- [A choice committed with no marker, and its caller panicked](choice-without-a-marker.md)
- [Answers under a request key](answers-under-a-request-key.md)
- [A panic when a held key was freed](panic-after-a-freed-key.md)
- [False answers from `outcome`](false-outcomes.md)
- [A command that had saved its order said that it had saved nothing](done-in-part.md)
- [Old state served as the present](stale-reads.md)
- [`revoke` stopped the log on the word of a peer that was behind](revoked-on-an-old-registry.md)
- [A read that names a `min_height` can be of any age](old-reads-at-a-named-height.md)
- [A request that could not be read was refused with no body](bare-refusals.md)
- [Bookings that were stuck behind proofs of freshness](bookings-behind-proofs.md)
- [A flipped bit in the header file](flipped-header.md)
- [One member could hide a broker's peers](hidden-peers.md)
- [A thief changed what a request key does](tampered-markers.md)
- [A planted marker was believed after its key was replaced, or after a restore](planted-markers.md)
- [A marker that was written over in its own block disowned its booking](marker-in-its-own-block.md)
- [A header file that was locked or torn](locked-header.md)
- [Watches that went silent](silent-watches.md)
- [A watch that no longer told of displacements](untold-displacements.md)
- [Reads that failed with an honest keeper in reach](hindered-reads.md)
- [A liar that named peers without end](endless-referrals.md)
- [A watch and a history took 32 old blocks at once, or none](whole-steps-of-old-blocks.md)
- [A page that was too long, choices that were mixed up, and a height that was not kept](small-wrong-answers-of-reads.md)
- [A genesis that was waited for, and pages of a history that did not join](genesis-and-forgotten-pages.md)

**Freight and the console**

- [An edit that undid a colleague's](edit-over-a-colleagues.md)
- [A second tab booked a load again](second-tab.md)
- [The console showed what was not so](console-showed-what-was-not-so.md)
- [The console joined two loads, and kept quiet about strandings](console-drafts-and-notices.md)
- [Where the gateway departed from standards](http-standards.md)
- [Python and the console misreported a write](clients-at-their-edges.md)
- [Python's watch lost a change to a signal](change-lost-to-a-signal.md)
- [An offset that was dropped](dropped-offset.md)
- [Rows that `book-csv` dropped](dropped-rows.md)
- [Input that was silently misread](typed-input.md)
- [Firms with different time zone rules](time-zone-rules.md)
- [Freight's input at its edges](freight-at-its-edges.md)
- [Appointments that were stranded, and not named](stranded-unnamed.md)
- [Appointments after a change of time zone or slot length](changed-clocks-and-slots.md)
- [A token that books could give its broker's facility away](facility-given-away.md)
- [A rival's receipt for another broker's door](forged-receipt.md)
- [A repeated resize showed a later size](repeated-resize.md)
- [A run that was made again sold its pallets twice](run-made-again.md)
- [A saved command whose time had come to mean another](times-that-move-between-tries.md)
- [A rival kept an appointment from being cancelled, or a slot length from changing](rivals-in-the-way.md)
- [A rival's rubbish filled memory, and ended a day's listings](rubbish-in-a-folder.md)

**Keys and tokens**

- [A rival named a broker's root key as its own](a-rivals-root-key.md)
- [A thief chose who reads a broker's loads](redirected-sealing-keys.md)
- [A request outlived its token](begun-before-revocation.md)
- [Other users of the machine got a peer's secrets](other-users.md)
- [`enrol` gave the sealing keys to a card that it refused](granted-before-enrolled.md)
- [Repeated requests that got wrong answers](repeated-requests.md)
- [A thief tested guesses at loads after `rekey`](guesses-after-rekey.md)
- [An invitation or a revoked peer opened later loads](sealing-key-in-invitations.md)
- [Tokens and keys that rested on one disk or one port](secrets-on-one-disk.md)
- [A `rekey` that was cut short could not be run again](rekey-cut-short.md)
- [A thief outlasted its token in what it had made](made-with-a-stolen-token.md)
- [Peers that were named by each other's numbers could not be revoked](peers-named-by-numbers.md)
- [A founder signed for another's sealing key](swapped-sealing-key.md)
- [A founder's peer accepted a genesis in which another had its votes](swapped-voting-key.md)
- [A resolution gave a newcomer's stake to another's witness](planted-witness.md)
- [A resolution was shown as signed by brokers that had not signed it](unchecked-approvals.md)
- [An open console sent its token to whoever took the port](console-sessions.md)
- [A rival's key commanded a terminal](keys-that-command-a-terminal.md)
- [A revoked key went on reading for an epoch](revoked-readers.md)

**Floods and bounds**

- [Messages took gigabytes once they were decoded](decoded-size.md)
- [What a liar sent was bounded by count, and took gigabytes](kept-by-count.md)
- [A broker with many small voters was nearly all of the batchers](many-small-batchers.md)
- [One peer could make up the opening of an epoch that a client had not reached](made-up-opening.md)
- [A liar's answers kept a peer from taking anyone else's headers](answers-that-kept-a-peer-behind.md)
- [Callers at a relay took its peer's files and memory](relay-callers.md)
- [The least token could stop its peer, and revoking it freed nothing](token-connections.md)
- [One broker's addresses used up every member's files, or filled its log](false-addresses.md)
- [One broker could hold all of a member's relays and look-ups, and gigabytes of its answers](shares-of-links.md)
- [A rival had a broker's links treated as strangers'](borrowed-account.md)
- [A liar's receipts and answers filled a client's memory while they waited for their header](waiting-for-a-header.md)
- [Strangers crowded enrolled readers out of a keeper](crowded-readers.md)
- [One key, or one resolution, could use up a broker's share](one-key-in-a-brokers-share.md)
- [245 brokers could fill the registry](full-registry.md)

**Tests and costs**

- [Known issues](known-issues.md)
- [Tests that failed now and then](flaky-tests.md)
- [What the fixes cost on a booking's path](cost-of-the-fixes.md)
- [Two false alarms of the outside check](outside-check.md)
- [The outside check of claims and of the upgrade](outside-check-of-claims.md)
- [The old reproductions, tried again after an upgrade](audit-after-an-upgrade.md)
- [A test of lying keepers rested on one story's luck](refused-reads-by-luck.md)
- [The documents said what was no longer so](documents.md)
- [The checks of earlier commits](earlier-checks.md)
- [Fault tests that had been eased](eased-tests.md)
- [The simulation waited for a route that no one had signed](route-never-signed.md)
- [A broker that gave up its stake stopped signing landmarks](stakeless-witness.md)

## The baseline

The baseline is commit 5ffd827. Its highest rates with p99 <= 2 s and nothing failed, in 15 s runs of `bookings` on fresh
federations, on a quiet 32-core AMD EPYC without AVX-512:

| peers | cores, with the load | held | p99 there | did not hold |
| --- | --- | --- | --- | --- |
| 4 | 12 | 19,800/s, in four runs of four | 0.38 to 0.41 s | 21,100/s |
| 16 | 12 | 11,000/s, in four runs of four | 0.52 to 0.82 s | 11,700/s |
| 300 | 32 | 1,600/s, in one run | 1.2 s | 1,800/s |

The runs of 4 and 16 peers went side by side on separate cores. With 300 peers a short run flatters: 1,280/s for 70 s had a p99 of
2.4 s and 641 failures. 880/s held for 328 blocks at 1.3 s, and no peer's file then had more than 7.8% of the keys.
With 4 and 16 peers, 500/s ran for 336 and 337 blocks on a busy Xeon with nothing failed or unknown. Every history passed `check`.
`PEERS=4 taskset -c 0-11 scripts/monday 20000 ladder` climbs such a ladder, and `HARBORLINE` names the binary.
