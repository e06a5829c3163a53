# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice, and the
wrong guesses. "The prototypes" were small programs, measured on AMD EPYC machines before this code was written.

| entry | decision |
| --- | --- |
| [the-main-job](measurements/the-main-job.md) | What is measured, how, and against what |
| [three-designs-for-a-reservation](decisions/three-designs-for-a-reservation.md) | Claims, against an occupancy row and against merging at folds |
| [appointment-benchmark](measurements/appointment-benchmark.md) | Loading and judging real appointments over HTTP, on any release |
| [appointments-against-the-last-release](measurements/appointments-against-the-last-release.md) | What claims and one trip gained over 882db9df, and the targets that are still missed |
| [gateways-and-appointments](measurements/gateways-and-appointments.md) | A thousand gateways, an overload and tuned appointments on a quiet machine, against their targets |
| [appointments-on-many-machines](measurements/appointments-on-many-machines.md) | 3,000 and 20,000 peers across four sites, and the next bottlenecks |
| [the-peak-on-one-machine](measurements/the-peak-on-one-machine.md) | A thousand peers, the fixed cost of a block and an overload, against the last release and their targets |
| [the-release-on-one-machine](measurements/the-release-on-one-machine.md) | The figures for one machine, raced against 882db9df, and each target met or missed |
| [fixes-after-protocol-2](measurements/fixes-after-protocol-2.md) | What the fixes to release 9647447a cost a booking |
| [earlier-performance](measurements/earlier-performance.md) | The runs of plain bookings up to release 882db9df, on one machine and on many |
| [sizing-an-office](measurements/sizing-an-office.md) | One office's cores, memory, line and growth on disk, for the guide to sizing |
| [build-and-test-times](measurements/build-and-test-times.md) | One queue for every check, and what a build optimizes |
| [agreement](decisions/agreement.md) | Simplex, with leaders that propose only inputs |
| [sortition](decisions/sortition.md) | A pool for the epoch and a committee for the round |
| [batches](decisions/batches.md), [payload](decisions/payload.md) | Getting transactions to 200 seats: the first way, and the coded payload that replaced it |
| [large-pools](measurements/large-pools.md), [fixed-cost](measurements/fixed-cost.md) | What a pool of 1,000 costs on real machines, how lateness made work there, and what the tail is made of |
| [window](decisions/window.md) | Conflicts in 20 bytes a name, at any age of read |
| [budgets](decisions/budgets.md) | Charging brokers for space, and trimming what no one pays for |
| [claims](decisions/claims.md) | Reservations that seats decide without rows |
| [one-trip](decisions/one-trip.md) | A lease of a minute, in place of a proof of freshness for each booking. It is [no longer the default](bugs/keys/sealed-under-a-lease.md) |
| [turns](decisions/turns.md) | A writer that keeps losing a key gets a turn at it |
| [shared-freshness](decisions/shared-freshness.md) | One root of nonces in each header, in place of a transaction for each proof |
| [read-index](decisions/read-index.md) | Seats sign that their round has not ended, so a fresh read waits for no block |
| [first-window](decisions/first-window.md) | A backlog for the log no longer cuts the load to far under what the log carries, and the other cures that were raced |
| [archiving-by-schedule](decisions/archiving-by-schedule.md) | Why an epoch's end starved slow lines, and what each part of the cure gains |
| [spare-lane](decisions/spare-lane.md) | The archive takes only what a line has left |
| [an-even-edge](decisions/an-even-edge.md) | Keepers call the next pool from the draw on, so few links are made at an epoch's edge |
| [the-worst-seconds](decisions/the-worst-seconds.md) | Auditions before an edge, a warm-up after a restart, and why old repeats fetched whole blocks |
| [snapshots-at-one-pace](decisions/snapshots-at-one-pace.md) | Inspecting snapshots at one pace and in larger messages, and copies of shards that yield |
| [the-peaks-scenario](testing/the-peaks-scenario.md) | Races, a newcomer and a loss of power in one run on many machines, with a whole check |
| [a-peer-that-no-one-tends](decisions/a-peer-that-no-one-tends.md) | Listeners, certificates, root, terminals, proxies, and the days of room left |
| [words-with-several-meanings](decisions/words-with-several-meanings.md) | Which meaning kept each word, and the names that must stay |
| [search-index](decisions/search-index.md) | An index that only proposes, and who made a change |
| [packed-epochs](decisions/packed-epochs.md) | An empty block in a tenth of the bytes, by guessing its header |
| [roll-calls](decisions/roll-calls.md) | Replacing a shard's dead keepers in about a minute, on no one's word |
| [three-seeds](testing/three-seeds.md) | Why newcomers did not catch up in three seeds, and a soak in the simulation |
| [freights-pure-core](decisions/freights-pure-core.md) | Freight's rules as functions that wait for nothing |
| [an-owners-move](decisions/an-owners-move.md) | How an owner moves a visitor, and how a mark frees a door |
| [dense-forms](decisions/dense-forms.md) | Proofs, folds and batches without what the reader can work out, and fetching only what has changed |
| [a-leaner-booking](measurements/a-leaner-booking.md) | A fifth less CPU a booking, and why 15,000 a second on 12 cores is still missed |
| [a-bookings-cost-and-its-floor](measurements/a-bookings-cost-and-its-floor.md) | A profile at 15,000 a second, its roofline, and jobs whose own thread works on their parts |
| [a-shorter-path](decisions/a-shorter-path.md) | When a leader asks for a read index, and why clients and members prefer near peers |
| [a-last-index](decisions/a-last-index.md) | What 600 peers spend on BLS by role, an index just ahead of the proposal, and why seals and reads did not move |
| [instalments](decisions/instalments.md) | Sending a payload while it fills, against sealing later |
| [a-members-limit-with-instalments](measurements/a-members-limit-with-instalments.md) | Members with machines of their own stop at 23,500 to 28,300 bookings a second, and deciding is why |
| [kept-dates](decisions/kept-dates.md) | Deciding ahead in uneven rounds, granting pages apart, a second job for a leader, and why seals and terms did not change |
| [no-one-up-to-ask](testing/no-one-up-to-ask.md) | An ordeal struck again because every survivor was down |
| [one-signal](decisions/one-signal.md) | A gate with one signal and a waitlist: built, raced, and not merged |
| [waitlist](decisions/waitlist.md) | A gateway holds a hiccup's callers for their turn, and still refuses a surge's at once |
| [the-second-overload](decisions/the-second-overload.md) | Why a short surge left a tail of 40 s, and why a stall cost a few callers a minute |
| [instalments-and-dense-forms-raced](measurements/instalments-and-dense-forms-raced.md) | What those changes gained together, against their parent and against 0.2.0 |
| [the-waitlist-and-kept-dates-raced](measurements/the-waitlist-and-kept-dates-raced.md) | A stall and an overload on real peers, and the figures for one machine against 0.2.0 |
| [pair-keys](decisions/pair-keys.md) | Sealing a load in 50 bytes, with no key exchange |
| [restart](decisions/restart.md) | Coming back after every peer loses power |
| [state-proofs](decisions/state-proofs.md) | One trie, runs and folds |
| [range-reads](decisions/range-reads.md), [views-by-replay](decisions/views-by-replay.md) | A page of claims in one round trip, and lists, feeds and receipts that replay it |
| [plain-keys](decisions/plain-keys.md) | Ranges, versions that do not expire, and adds that share a transaction |
| [storage](decisions/storage.md) | A keeper's rows on disk |
| [durability](decisions/durability.md) | The journal and the shelf |
| [links](decisions/links.md) | TLS over TCP, with lanes |
| [client](decisions/client.md) | Trusting no peer, and choosing among them |
| [definite-answers](decisions/definite-answers.md) | "Did it book?" |
| [wrong-answers](decisions/wrong-answers.md) | Reads that were not named, a gateway that forgot, and a restore that went by number |
| [workloads](measurements/workloads.md), [checker](testing/checker.md) | Making load, and judging what came of it |
| [protocol-layers](decisions/protocol-layers.md) | A runtime that names no role |
| [module-layers](decisions/module-layers.md) | Ending the last cycles between modules |
| [threads](decisions/threads.md) | A peer's threads and queues |
| [dev](decisions/dev.md), [gateway](decisions/gateway.md), [console](decisions/console.md), [console-dock](decisions/console-dock.md) | A federation on one machine, and how people and programs reach a peer |
| [simulation](testing/simulation.md), [model-check](testing/model-check.md), [fuzzing](testing/fuzzing.md), [torture](testing/torture.md), [torture-gateways](testing/torture-gateways.md) | Four kinds of evidence, and the bugs that each found |
| [a-day-at-the-dock](testing/a-day-at-the-dock.md), [typescript-client](decisions/typescript-client.md) | An owner's and a dispatcher's day from the documents alone, and the client for TypeScript |
| [stops-search-and-visits-by-each-client](testing/stops-search-and-visits-by-each-client.md) | What each client lacked, the one misread among 269 variants of a sheet, and why a plain import is slower than a sync |
| [schemes](testing/schemes.md), [simulated-load](testing/simulated-load.md) | Liars that plan, a bound on every booking, and limited cores and links in the simulation |
| [proxies](decisions/proxies.md), [one-fair-queue](decisions/one-fair-queue.md) | Submitting through three members of the pool, and sharing the mempool and the payload among brokers |
| [many-clients](decisions/many-clients.md) | Overload from many modest clients, turns for thousands of links, and a log that 66 silent seats kept from being certified |
| [admission](decisions/admission.md), [admit-once](decisions/admit-once.md), [after-an-overload](decisions/after-an-overload.md) | Servers say what they admit, a request is admitted or refused once, and a refusal says when to come back |
| [repeats-in-an-overload](decisions/repeats-in-an-overload.md) | What thousands of clients repeated kept an overload up, and why refusals still outlast one |
| [limiter](decisions/limiter.md) | A client backs off on the batchers' word, and not on its latency |
| [attacks](testing/attacks.md) | What a stranger and a rogue broker could do, and the porch |
| [rogue-brokers](decisions/rogue-brokers.md) | Four ways in which one small broker could harm the ledger, and why no test had tried them |
| [office](decisions/office.md) | Tokens, TLS, webhooks that keep no queue, and knowing when the log is stuck |
| [enrolment in the handshake](decisions/enrolment-in-the-handshake.md) | A reader brings its own proof, and what a new link costs |
| [sharing links](decisions/sharing-links.md) | One fair queue, and a member's call amid a flood |
| [readers](decisions/readers.md) | Answering only enrolled keys, from peers that do not hold the registry |
| [recovery](decisions/recovery.md) | Going on after a committee has died |
| [memory](measurements/memory.md) | Who holds a busy peer's bytes, and what an idle one costs |
| [races](decisions/races.md), [held](decisions/held.md) | Offers, fairness and overload; namespaces whose rows have holders, and the size of their proofs |
| [hot-key](decisions/hot-key.md) | Many writes to one key in a block |
| [registry](decisions/registry.md), [presence](decisions/presence.md), [keepers](decisions/keepers.md), [rotation](decisions/rotation.md), [landmarks](decisions/landmarks.md) | Peers that come and go |
| [archive](decisions/archive.md), [bulk-data](decisions/bulk-data.md) | History, imports and snapshots |
| [speed](measurements/speed.md), [speed-of-rows](measurements/speed-of-rows.md), [speed-of-clients](measurements/speed-of-clients.md), [many-machines](measurements/many-machines.md), [thin-blocks](decisions/thin-blocks.md), [budgets](measurements/budgets.md), [one-machine](measurements/one-machine.md) | Each bottleneck, in the order found |
| [stalls](measurements/stalls.md), [patience](decisions/patience.md) | What held a block or two up, and how long to wait for a leader or a gatherer |
| [leaders](decisions/leaders.md) | Liars set the p99: terms for leaders, and less patience |
| [terms](decisions/terms.md) | Leaders that outlast an epoch, and cheaper trials |
| [epoch-edge](decisions/epoch-edge.md) | An epoch's edge, and peers that come back |
| [stragglers](measurements/stragglers.md) | What sets the p99 among ten thousand peers, and what did not help |
| [many-gateways](measurements/many-gateways.md) | Sites and a thousand gateways on one machine, and what they first showed |
| [fixed-cost-by-role](decisions/fixed-cost-by-role.md) | What each role must check and be sent for one block: batches, deferred certificates and resting keepers |
| [vector-pairing](decisions/vector-pairing.md) | Where a member's time for an empty block goes, what causes page faults, and why a pairing three times as fast was turned down |
| [quiet-peers](decisions/quiet-peers.md) | Folding a shard only when it has enough, and what a peer that no one asks need not do |
| [sheaves](decisions/sheaves.md) | One signature for several of a busy key's bookings |
| [fold-bytes](decisions/fold-bytes.md) | Compressed witnesses, and fewer spare copies of each |
| [forwarded-reads](decisions/forwarded-reads.md) | Cold reads through warm members, and a gateway that shares its peer's log |
| [one-round-of-reads](decisions/one-round-of-reads.md) | A booking at a new facility in two proofs: sealing keys by the header, and a keeper that follows the deed |
| [hedging-at-members](decisions/hedging-at-members.md) | What a lying, silent or cold keeper costs a forwarded read |
| [a-cold-booking](measurements/a-cold-booking.md) | Pairings, questions and wake-ups when a gateway books once a second |
| [bulk-reads](decisions/bulk-reads.md) | What a day's list must read, and how thousands at once are paced |
| [a-shard-at-the-peak](measurements/a-shard-at-the-peak.md) | Folds, proofs and keepers' work for each appointment in a full shard, and preloading 500 million keys |
| [freight](decisions/freight.md) | Doors and pallets as held keys, and sealed loads |
| [freight-on-claims](decisions/freight-on-claims.md) | An appointment as one claim and one record, and edits that tell whom they strand |
| [dock-work](decisions/dock-work.md) | Evictions, marks, holds, trips, searches and batches, with no new rule for seats |
| [untold-strandings](decisions/untold-strandings.md) | A holder finds and notes the strandings that an owner leaves out |
| [gateway-cpu](measurements/gateway-cpu.md) | What sharing proofs and replaying only new rows gained, and what long lists and floods cost |
| [uneven-races](measurements/uneven-races.md) | Why a gateway with no lease loses races, and why winners fall in a third block |
| [a-seats-time](measurements/a-seats-time.md) | The index of pages in flat buckets |
| [governance](decisions/governance.md) | Resolutions among 3,000 firms, leaving, one invitation for many laptops, and standby voters |
| [a-members-cost-for-each-appointment](measurements/a-members-cost-for-each-appointment.md), [relay-groups](decisions/relay-groups.md) | Deciding on several cores, smaller deltas, and relays for each group of seats |
| [deciding-ahead](decisions/deciding-ahead.md), [a-member-at-large-blocks](measurements/a-member-at-large-blocks.md) | Deciding a block before its proposal, a cheaper index of pages, and why fewer spare shreds lost |
| [even-payloads](decisions/even-payloads.md) | Why one long round brought about the next, and how long a payload stays open |
| [new-members-and-memory](measurements/new-members-and-memory.md) | Indexing a snapshot in one pass, a seat with cold caches, and what a member holds |
| [upgrades](decisions/upgrades.md) | Protocol versions, encodings that keep their old bytes, and the switch |
| [second-switch](decisions/second-switch.md) | Protocol version 3, and rows that count by the version that wrote them |
| [names](decisions/names.md) | The field's words in place of our own, with a table for older entries |
| [founding](decisions/founding.md), [nat](decisions/nat.md) | Rivals' first day, and laptops that cannot be dialled |
| [windows-and-packages](decisions/windows-and-packages.md) | What Windows needed beyond compiling, what Wine can show, and what the packages cost CI |
| [pinning-version-3](testing/pinning-version-3.md) | The federations that release 0.2.0 made, what their test compares, and the runs beside that release |
| [dropping-old-programs](decisions/dropping-old-programs.md) | Why serving beside programs older than 0.2.0 was deleted, and what is still read |
| [one-rule-for-second-doors](decisions/one-rule-for-second-doors.md) | One rule and one lock for a load's second door |
| [stops](decisions/stops.md) | Sync by a firm's own names, in one row and one sealed field |
| [where-the-time-goes](measurements/where-the-time-goes.md) | A booking's stages and the machines' time, among 20,000 peers |
| [the-peak-at-full-size](measurements/the-peak-at-full-size.md) | 20,000 peers hold 10,000 a second through edges and a loss of power, and what stops them at 20,400 |
| [release-0.3.0-raced](measurements/release-0.3.0-raced.md) | The last changes against their parent, which ends the second overload and shows no gain of a last index, and the release against 0.2.0 |
| [the-release-at-full-size](measurements/the-release-at-full-size.md) | On busier hosts, 20,000 peers book at most 18,100 a second and miss the bounds at 3,000, since a quorum waits for starved seats |
| [one-judge](decisions/one-judge.md) | One function decides which of an appointment's gifts and marks count, for every view |
| [one-order-for-a-stop](decisions/one-order-for-a-stop.md) | Turns and fences, so that no earlier request overtakes a stop that is in step |
| [what-a-request-may-cost](decisions/what-a-request-may-cost.md) | Charging a request for what it holds, lists in strides, and a second runtime for long work |
| [two-limits-on-tokens](decisions/two-limits-on-tokens.md) | Two ways to a token that no rule of the gateway can close |
| [pinning-version-4](testing/pinning-version-4.md) | The fixture that release 0.3.0 made |
| [fixes-after-0.3.0](measurements/fixes-after-0.3.0.md) | What the fixes to release 0.3.0 cost a booking |
| [freight-after-0.3.0](measurements/freight-after-0.3.0.md) | How much freight grew with those fixes, what each part bought, and what was deleted |

## Bugs

Each file says how a bug showed, what caused it, how it was fixed, what that cost, and what was tried against the fix.

**The log**

- [One leader could put an unsigned fold into a block](bugs/consensus/unsigned-fold.md)
- [Lost instalments cost rounds](bugs/consensus/lost-instalments.md)
- [Old disks forked a stuck log](bugs/consensus/old-disks.md)
- [A damaged vote passed for a torn tail](bugs/storage/vote-in-a-torn-tail.md)
- [Only a block's voters were asked for its state](bugs/consensus/only-voters-were-asked.md)
- [A revocation gave the other brokers the seats to forge a fold](bugs/consensus/empty-seats.md)
- [One broker's voter with no address crashed every seat, for good](bugs/consensus/voter-without-an-address.md)
- [Stale heartbeats kept dead peers in the draw](bugs/consensus/stale-heartbeats.md)
- [A member that lacked over 16 MiB of deltas could not fetch them](bugs/consensus/more-deltas-than-a-link-holds.md)
- [After 255 skipped rounds the log could stop for good](bugs/consensus/many-skipped-rounds.md)
- [After 128 blocks that were only notarized the log could stop for good](bugs/consensus/long-notarized-chain.md)
- [Blocks that were never certified filled the seats' memory](bugs/consensus/uncertified-blocks-in-memory.md)
- [On slow machines blocks were notarized and never saved](bugs/consensus/notarized-too-late.md)
- [A member on a slow link never finished a snapshot](bugs/consensus/snapshot-on-a-slow-link.md)
- [A large pool took minutes to resume](bugs/consensus/slow-resume-of-a-large-pool.md)
- [A busy leader took nothing from the batchers that had the most](bugs/mempool/whole-parts.md)
- [A run of lying leaders as an epoch begins](bugs/consensus/a-run-of-lying-leaders.md)
- [After skipped rounds, every payload could stay empty](bugs/mempool/empty-payloads.md)
- [An offer took its fallback, though its first choice was free](bugs/consensus/fallback-though-free.md)
- [One broker's large folds stopped the log](bugs/consensus/large-folds.md)
- [A leader that fills every payload fills the disks](bugs/mempool/full-payloads.md)
- [A liar withheld a block's outcomes, and so wiped the earlier ones](bugs/mempool/withheld-outcomes.md)
- [Dead brokers keep their seats](bugs/consensus/dead-brokers.md)
- [`audit --from` took any of 100 leaders' lots](bugs/consensus/audit-of-lots.md)
- [A proof of freshness hides the age of its broker's queue](bugs/mempool/proof-hides-an-old-queue.md)
- [One broker's flood had the others' bookings refused](bugs/mempool/refused-beside-a-flood.md)
- [A flood doubled any load](bugs/mempool/a-flood-doubled-the-load.md)
- [Clients stayed with proxies that swallowed](bugs/client/stranded-by-swallowing-proxies.md)
- [A restored peer was told that it never voted](bugs/consensus/never-voted.md)
- [A peer whose headers were damaged voted again in old rounds](bugs/storage/damaged-headers.md)
- [One file was taken at its word, though another that it relies on was not the same](bugs/storage/files-that-rely-on-others.md)
- [The note trusted the clock to go forward](bugs/consensus/clock-and-the-note.md)
- [`dev` goes on from an old backup of its folder](bugs/consensus/dev-vouched-for-a-backup.md)
- [A member that lacked 600 deltas asked for them ever more slowly](bugs/consensus/ever-slower-questions.md)
- [Honest commands stopped the log](bugs/membership/commands-that-stopped-the-log.md)
- [`stop` exited with 0, and the peer came back](bugs/membership/stop-that-did-not-stop.md)
- [Retiring the relays stopped the log at the next restart](bugs/membership/retired-relays.md)
- [`stop` let a needed voter go because it was slow to answer](bugs/membership/slow-peer-was-let-go.md)
- [Only `peer` heeded `may-roll-back`](bugs/consensus/may-roll-back-unheeded.md)
- [A needed voter was replaced by a peer that never ran](bugs/membership/replaced-by-a-peer-that-never-ran.md)
- [Seats asked five times a second for a certificate that no one had](bugs/consensus/certificates-without-backoff.md)
- [One large write held up every booking on office uplinks](bugs/consensus/large-write-on-office-uplinks.md)
- [A liar could pose as a slow office in every round of its term](bugs/consensus/posing-as-a-slow-office.md)
- [A slow transaction that only reads a busy key starves](bugs/consensus/reader-of-a-busy-key.md)
- [Turns held up honest use](bugs/consensus/turns-held-up-honest-use.md)
- [A write waited for a turn that no one could use](bugs/consensus/turns-that-no-one-could-use.md)
- [A write of just under 64 KiB missed one payload after another](bugs/consensus/write-under-64-kib.md)
- [Voters that had all moved never found each other](bugs/membership/moved-while-stalled.md)
- [A new peer walked hardly faster than the log grew](bugs/membership/peers-walked-one-epoch-at-a-time.md)
- [No one could skip an epoch once their pool had fallen silent](bugs/membership/votes-outlast-their-voters.md)

**Catching up**

- [Three peers of sixteen could sign a landmark](bugs/membership/forged-landmark.md)
- [Enrolled keys were told that they were revoked](bugs/membership/revoked-by-a-restart.md)
- [A genesis with brokers hidden](bugs/membership/hidden-brokers.md)
- [A peer leapt with no proof that the new log extended its own](bugs/membership/untied-leap.md)
- [A stranger could keep a peer from catching up](bugs/membership/stranger-as-guide.md)
- [No one could catch up after half of the stake changed its keys](bugs/membership/unbridged-keys.md)
- [Once shelves were pruned, a wiped peer could not mend for hours](bugs/membership/mending-after-pruning.md)
- [A wiped peer said that it was mended, and lacked its pieces](bugs/membership/mending-without-seats.md)
- [A wiped peer said that it was mended, and lacked the pieces of a relieved post](bugs/membership/relieved-and-wiped.md)
- [A verifier leapt because its pool was silent](bugs/membership/leap-on-silence.md)
- [A retired peer's disk kept its keys](bugs/membership/retired-keys.md)
- [`verify` passed a receipt that three machines had forged](bugs/membership/receipt-on-a-landmark.md)
- [A dead witness was never replaced](bugs/membership/absent-witness.md)
- [A liar keeps a peer mending by repeating a true header](bugs/membership/mending-behind-repeats.md)
- [A peer with new keys and a new name did not mend its disk](bugs/membership/renamed-and-wiped.md)
- [A peer that skipped ahead never got the headers that it then needed](bugs/membership/skipped-headers.md)
- [A new client walked too slowly to reach the tip](bugs/membership/slow-walk.md)
- [A power cut took a peer's walk from it](bugs/membership/walk-lost-with-the-power.md)
- [A sleeper woke, and knew no one who was left](bugs/membership/sleeper-that-knew-no-one.md)
- [`status` counted a resolution's approvals by old stakes](bugs/membership/approvals-by-old-stakes.md)
- [A peer with a round trip of over a second never caught up](bugs/membership/far-sleeper.md)
- [A switch of protocol versions could stop the log](bugs/membership/switch-lost-the-quorum.md)
- [A resolution's void file became valid later](bugs/membership/void-file-came-alive.md)
- [`retire` counted on a voter whose clock was wrong](bugs/membership/wrong-clock-was-counted-on.md)
- [A laptop took all of the seats of a replaced office](bugs/membership/laptop-took-the-offices-seats.md)
- [An invitation stopped working once its pinned header was pruned](bugs/membership/invitation-outlived-its-header.md)
- [In a large roll-out, laptops got no sealing key](bugs/membership/rollout-outran-the-sibling.md)
- [A switch that was forced early called no voter](bugs/membership/early-forced-switch.md)
- [A newcomer followed the archive for ever](bugs/membership/newcomer-trailed-the-archive.md)
- [The quorum guard counted a voter that was far behind](bugs/membership/voter-that-was-behind.md)
- [`enrol --voter` exited with 0 and left a standby voter as it was](bugs/membership/enrol-ignored-voter.md)
- [A passing fault cut a peer off, or ended it](bugs/network/passing-faults-cut-a-peer-off.md)
- [A stopped peer's port outlasted its lock](bugs/gateway/port-outlasted-the-lock.md)
- [A peer that starts on a full disk exits](bugs/storage/full-disk-at-a-start.md)

**Keepers and the archive**

- [Keepers were let go on a liar's word](bugs/storage/keepers-let-go-on-a-word.md)
- [The archive's places piled up on one broker](bugs/archive/places-pile-up.md)
- [Two false audits made every honest peer delete a vault](bugs/archive/false-audits.md)
- [Archivists vouched for a snapshot that they had not checked](bugs/archive/unchecked-snapshots.md)
- [One broker could end a vault's repairs](bugs/archive/repairs-ended.md)
- [A keeper waited for the same silent fellow for every new shard](bugs/storage/silent-fellow.md)
- [A keeper freed a shard on a registry from before its start](bugs/storage/rows-freed-on-an-old-registry.md)
- [One keeper held up every shard's first snapshot](bugs/archive/snapshots-held-up.md)
- [First snapshots filled the machines of an idle federation](bugs/archive/snapshots-at-full-pace.md)
- [A peer with new keys was taken to hold what the old one did](bugs/archive/new-keys-empty-disk.md)
- [A revoked peer was switched off while it was still needed](bugs/archive/retired-too-soon.md)
- [Liars and a few dead peers stopped the archive for good](bugs/archive/few-dead-places-beside-liars.md)
- [A full voter handed its pieces to a kiosk](bugs/archive/full-voter-and-its-kiosk.md)
- [A revoked peer that was enrolled again freed its pieces](bugs/archive/enrolled-again.md)
- [An epoch could be too long to archive](bugs/archive/epochs-too-long.md)
- [Keepers were let go though the archive lacked an epoch since their snapshot](bugs/archive/keepers-after-a-lost-epoch.md)
- [One lost epoch ended pruning for good](bugs/archive/pruning-past-a-lost-epoch.md)
- [A block could not be rebuilt, though honest peers had enough of its pieces](bugs/archive/pieces-out-of-reach.md)
- [Full blocks held up the archive](bugs/archive/full-blocks-and-couriers.md)
- [A recalled vote looked like a vote without pieces](testing/recalled-votes-and-the-oracle.md)
- [After every keeper had restarted, no recent height could be read](bugs/storage/recent-heights.md)
- [A peer that had gone still counted as sound](bugs/archive/sound-too-long.md)
- [A shard whose keepers folded nothing was stuck for hours](bugs/storage/stalled-shards.md)
- [A revoked peer that was enrolled again freed the only copy of its shards](bugs/storage/stranded-shards.md)
- [The rows' file was written on a root that might not be durable](bugs/storage/unsynced-root-of-rows.md)
- [A silent keeper used up the time for reading a forgotten height](bugs/archive/patience-before-a-rewind.md)
- [The archive undid its own repair, and said that all was well](bugs/archive/repair-undone.md)
- [A keeper's snapshot ignores `archive_megabytes`](bugs/archive/snapshot-beyond-the-limit.md)
- [One bad sector refused a salvage for ever](bugs/storage/bad-sector-refused-a-salvage.md)
- [Damaged journals put sound blocks and rows out of reach](bugs/storage/every-journal-lost.md)
- [Laptops took the last copies of shards home](bugs/storage/laptops-took-the-rows-home.md)
- [A read that failed once passed for the end of the log](bugs/storage/read-error-ended-the-headers.md)
- [A passing read error made every keeper erase a sound shard](bugs/storage/read-error-erased-a-shard.md)
- [An office that had been off freed the shards that only laptops kept](bugs/storage/restarted-office-freed-its-shards.md)
- [A sound copy that was set aside was overlooked](bugs/storage/set-aside-copy-was-overlooked.md)
- [Pauses kept an epoch out of the archive](bugs/archive/every-voter-skipped-blocks.md)
- [A running peer never missed its files of blocks or rows](bugs/storage/files-lost-under-a-running-peer.md)
- [An epoch was never archived unless one peer had all of its certificates](bugs/archive/certificates-from-one-peer.md)
- [The only holder of an old epoch was crowded out by holders of newer ones](bugs/archive/crowded-out-by-newer-epochs.md)
- [A search for a stripe was joined to one for its first block](bugs/archive/two-searches-shared-one-fetch.md)
- [The archive's snapshots starved the rounds on office uplinks](bugs/archive/snapshots-starved-rounds.md)
- [A wiped peer that was out of room said `mending` for good](bugs/archive/wiped-and-out-of-room.md)
- [Under an upload limit, one silent holder slowed every stripe](bugs/archive/silent-holder-under-an-upload-limit.md)
- [Sound archivists fail audits on slow links](bugs/archive/sound-archivists-fail-audits.md)
- [A wiped keeper on a slow link threw away nearly all that it was sent](bugs/storage/keeper-on-a-slow-link.md)
- [Five tests of storage had been eased, and one hid a bug](bugs/storage/eased-tests.md)
- [A shard was never served again when each copy was damaged in another row](bugs/storage/every-copy-damaged.md)
- [Honest keepers gave up the true rows for a forged fold](bugs/storage/forged-fold.md)
- [Kiosks take the last copies of shards from offices](bugs/storage/kiosks-take-the-shards.md)
- [A sound copy was never tried again once a refill had begun](bugs/storage/sound-copy-never-tried-again.md)
- [A test counted an office's shards before the log had given them back](bugs/storage/office-counted-before-it-refilled.md)
- [The archive stopped, and every check said that all was well](bugs/archive/stopped-and-looked-healthy.md)

**Recovery and restore**

- [A draft left out confirmed blocks, in silence or with only a warning](bugs/recovery/silent-draft.md)
- [`accept` took a file of last blocks that lacked them](bugs/recovery/last-blocks-withheld.md)
- [A second recovery dropped the blocks that the first had handed on](bugs/recovery/second-recovery.md)
- [A recovery's last blocks were sought only where `accept` had put them](bugs/recovery/last-blocks-after-a-wipe.md)
- [A peer that had given its salvage could vote again](bugs/recovery/retired-peer-voted-again.md)
- [`accept` erased the data of a peer that had lost its genesis file](bugs/recovery/accept-erased-data.md)
- [A shard that was quiet across a recovery could not be refilled from its snapshot](bugs/recovery/quiet-across-a-recovery.md)
- [A recovery could not be finished](bugs/recovery/recovery-that-could-not-finish.md)
- [A recovery abandoned the old archive](bugs/recovery/abandoned-archive.md)
- [A recovered federation with short epochs never archived its first](bugs/recovery/old-vaults.md)
- [A restore dropped confirmed bookings](bugs/recovery/closing-a-log.md)
- [After a recovery, the import could not fill a shard](bugs/storage/import-after-a-recovery.md)
- [An imported row had no history](bugs/recovery/imported-rows.md)
- [A restore under a new root key](bugs/recovery/restored-under-a-new-root.md)
- [An import dropped one of two holders of a key, and an export did not sync its folder](bugs/recovery/import-and-export.md)
- [The archive from before a recovery was never repaired](bugs/recovery/former-epochs.md)
- [A liar's salvage kept a draft silent](bugs/recovery/unproved-draft.md)
- [A `join` that was cut short could not be run again, nor a peer's number be dropped twice](bugs/recovery/join-cut-short.md)
- [A peer that joined at its second invitation could not open loads](bugs/recovery/joined-with-an-old-sealing-key.md)
- [A webhook is silent after a recovery that lost blocks](bugs/gateway/webhook-ahead-of-the-log.md)
- [A library's watch resumes from a height that a recovery lost](bugs/recovery/watches-from-lost-heights.md)
- [One lost block kept a whole old epoch out of the new archive](bugs/recovery/gleaning.md)
- [Holders hand over what is left of a damaged epoch](bugs/recovery/handover.md)
- [After a recovery or a restore, bookings were written over or made twice](bugs/recovery/two-futures-of-one-past.md)
- [A new root key forgot what the old one had signed](bugs/recovery/moved-root-key-forgot.md)
- [Two releases draft different recoveries](bugs/recovery/releases-draft-differently.md)
- [A closed log with `echo` and `Echo` could not be restored](bugs/recovery/twins-could-not-be-restored.md)
- [Two drafts differed when no salvage proved a pool](bugs/recovery/pool-that-no-salvage-proves.md)
- [After a recovery, a kiosk said that all stake was present](bugs/recovery/outsider-overstated-presence.md)
- [A recovery stranded the blocks of retired peers](bugs/recovery/retired-seats-were-stranded.md)
- [A restored office forgot its invitations, and more small faults](bugs/recovery/small-faults-of-the-tools.md)
- [A closed log said that a confirmed booking had lapsed](bugs/recovery/closed-log-told-of-lapses.md)
- [A copied root key signed two restores of one closed log](bugs/recovery/closed-log-names-its-successor.md)
- [A restore raised the sequence of an unchanged appointment](bugs/freight/generations-have-dates.md)
- [Blocks that a recovery gave up stayed lost, and held up repeats and webhooks](bugs/recovery/blocks-that-were-given-up.md)
- [A closed log that is recovered cannot prove the successor that it has named](bugs/recovery/recovered-log-cannot-prove-its-successor.md)
- [A recovery that dropped blocks did not say whose bookings they had](bugs/recovery/whose-bookings-were-dropped.md)
- [One bad sector under the WAL kept a peer from giving a salvage](bugs/storage/bad-sector-under-the-journal.md)

**Requests and their answers**

- [A release that took a rival's booking](bugs/client/release-of-a-rivals-booking.md)
- [Forked workers that shared their random numbers](bugs/client/forked-random-numbers.md)
- [A repeat that wrote again](bugs/client/repeat-that-wrote-again.md)
- [A choice committed with no marker, and its caller panicked](bugs/client/choice-without-a-marker.md)
- [Answers under a request key](bugs/client/answers-under-a-request-key.md)
- [A panic when a held key was freed](bugs/client/panic-after-a-freed-key.md)
- [False answers from `outcome`](bugs/client/false-outcomes.md)
- [A command that had saved its order said that it had saved nothing](bugs/client/done-in-part.md)
- [Old state served as the present](bugs/client/stale-reads.md)
- [`revoke` stopped the log on the word of a peer that was behind](bugs/client/revoked-on-an-old-registry.md)
- [A read that names a `min_height` can be of any age](bugs/client/old-reads-at-a-named-height.md)
- [A request that could not be read was refused with no body](bugs/client/bare-refusals.md)
- [Bookings that were stuck behind proofs of freshness](bugs/client/bookings-behind-proofs.md)
- [A flipped bit in the header file](bugs/client/flipped-header.md)
- [One member could hide a broker's peers](bugs/client/hidden-peers.md)
- [A thief changed what a request key does](bugs/client/tampered-markers.md)
- [A planted marker was believed after its key was replaced, or after a restore](bugs/client/planted-markers.md)
- [A marker that was written over in its own block disowned its booking](bugs/client/marker-in-its-own-block.md)
- [A header file that was locked or torn](bugs/client/locked-header.md)
- [Watches that went silent](bugs/client/silent-watches.md)
- [A watch that no longer told of displacements](bugs/client/untold-displacements.md)
- [Reads that failed with an honest keeper in reach](bugs/client/hindered-reads.md)
- [A liar that named peers without end](bugs/client/endless-referrals.md)
- [A watch and a history took 32 old blocks at once, or none](bugs/client/whole-steps-of-old-blocks.md)
- [A page that was too long, choices that were mixed up, and a height that was not kept](bugs/client/small-wrong-answers-of-reads.md)
- [A genesis that was waited for, and pages of a history that did not join](bugs/client/genesis-and-forgotten-pages.md)
- [A plain booking dropped a write, or took a second slot](bugs/client/dropped-also-and-second-slots.md)
- [TypeScript's `follow` could not be stopped, and went deaf](bugs/client/follow-lost-its-signal.md)
- [Small writes of held keys are refused as too large](bugs/client/held-keys-too-large.md)
- [Silent keepers hide the honest one](bugs/client/silent-keepers.md)
- [Answers that rested on an old read](bugs/freight/answers-from-old-reads.md)
- [Tickets and errors that spoke for part of a request](bugs/freight/endings-of-part-of-a-request.md)
- [Sheets and trips that booked twice](bugs/freight/repeats-that-booked-twice.md)
- [A stall was judged by the wall clock alone](bugs/gateway/stall-by-the-wall-clock.md)
- [An emptied header file passed for a new one](bugs/client/emptied-header-file.md)
- [A program that root ran disabled its gateway](bugs/client/header-file-of-another-user.md)
- [A large write that was too old stayed "unknown"](bugs/client/large-late-write.md)
- [A quoted request key took effect again after going back](bugs/client/quoted-key-after-going-back.md)
- [A client that was opened with a relative folder failed after a change of directory](bugs/client/relative-header-file.md)
- [An addition took "-5" for a counter](bugs/client/signed-counters.md)
- [Repeats that two releases knew differently](bugs/freight/repeats-across-releases.md)
- [Interfaces that disagreed about how a request ended](bugs/gateway/one-ending-everywhere.md)
- [A renewed certificate was never taken up](bugs/gateway/renewal-never-taken-up.md)
- [A stopped webhook never alerted](bugs/gateway/stopped-webhook-never-alerted.md)
- [Two dispatchers booked one load, and neither was told](bugs/gateway/two-doors-at-one-moment.md)
- [Going back revived a removed webhook](bugs/gateway/webhook-after-going-back.md)
- [A stranding was posted again under a new webhook-id](bugs/gateway/webhook-ids-of-unsaved-changes.md)
- [A repeat took its fallback after a restore](bugs/client/fallback-after-a-restore.md)
- [A second move split a lengthened booking](bugs/client/lengthened-booking-split.md)
- [A rival's tombstones ended a listing in a transaction](bugs/client/long-listing-in-a-transaction.md)
- [One request key saved requests of different kinds](bugs/client/one-key-for-several-kinds.md)
- [A plain write under a padded key took effect twice](bugs/client/padded-plain-keys.md)
- [TypeScript refused the request key `é`, and Python's `evict_all` had no ending](bugs/client/typescript-keys-and-python-evictions.md)
- [A lagging gateway answered a plain booking otherwise](bugs/client/withdrawn-choices-unchecked.md)
- [On a slow link, a large listing fails and holds up bookings](bugs/client/listing-jams-a-slow-link.md)
- [A listing's pages could not outlast 64 blocks](bugs/client/old-pages.md)
- [Python raised `NotSaved` for a saved booking](bugs/client/python-warning-said-not-saved.md)
- [Swallowed transactions waited, though their client had found a proxy that works](bugs/client/swallowed-copies-waited.md)
- [A block that did not come in time was said to be held by no peer](bugs/client/unfetched-was-called-absent.md)
- [Laptops are stranded once every office has moved](bugs/client/moved-offices.md)
- [Tokens reached those who should not have them](bugs/gateway/tokens-that-reached-others.md)
- [A peer's gateway did not keep to `upload_kb_per_s`](bugs/gateway/upload-limit-left-out-the-gateway.md)
- [One webhook id for two changes, and two for one](bugs/gateway/webhook-ids.md)
- [Webhooks out of turn, and small wrong answers of the gateway](bugs/gateway/webhooks-and-small-answers.md)
- [An old refusal passed for a present fact](bugs/client/an-old-refusal-passed-for-a-fact.md)
- [A transaction never went back to a proxy that had begun to work](bugs/client/never-back-to-a-proxy-that-works.md)
- [A ticket of a block that a recovery abandoned is called failed](bugs/client/ticket-of-an-abandoned-block.md)
- [A check of reads was `done`, and its ticket said `skipped`](bugs/client/ticket-of-a-check.md)
- [A batch's request key did not cover what named its rows](bugs/freight/batch-key-and-its-rows.md)
- [A gate's token got a final refusal for a request that was saved](bugs/gateway/gate-token-under-a-key.md)

**Freight and the console**

- [An owner's eviction or bar that is overtaken](bugs/freight/overtaken-owner.md)
- [Leaks and wrong answers that version 1 left](bugs/freight/what-version-1-left.md)
- [An edit that undid a colleague's](bugs/freight/edit-over-a-colleagues.md)
- [A second tab booked a load again](bugs/gateway/second-tab.md)
- [The console showed what was not so](bugs/gateway/console-showed-what-was-not-so.md)
- [The console joined two loads, and kept quiet about strandings](bugs/gateway/console-drafts-and-notices.md)
- [Where the gateway departed from standards](bugs/gateway/http-standards.md)
- [Python and the console misreported a write](bugs/freight/clients-at-their-edges.md)
- [Python's watch lost a change to a signal](bugs/gateway/change-lost-to-a-signal.md)
- [An offset that was dropped](bugs/freight/dropped-offset.md)
- [Rows that `book-csv` dropped](bugs/freight/dropped-rows.md)
- [Input that was silently misread](bugs/freight/typed-input.md)
- [Firms with different time zone rules](bugs/freight/time-zone-rules.md)
- [Freight's input at its edges](bugs/freight/freight-at-its-edges.md)
- [Appointments that were stranded, and not named](bugs/freight/stranded-unnamed.md)
- [Appointments after a change of time zone or slot length](bugs/freight/changed-clocks-and-slots.md)
- [A token that books could give its broker's facility away](bugs/freight/facility-given-away.md)
- [A rival's receipt for another broker's door](bugs/freight/forged-receipt.md)
- [A repeated resize showed a later size](bugs/freight/repeated-resize.md)
- [A run that was made again sold its pallets twice](bugs/freight/run-made-again.md)
- [A saved command whose time had come to mean another](bugs/freight/times-that-move-between-tries.md)
- [A rival kept an appointment from being cancelled, or a slot length from changing](bugs/freight/rivals-in-the-way.md)
- [A rival's rubbish filled memory, and ended a day's listings](bugs/freight/rubbish-in-a-folder.md)
- [A bar or an eviction hit a broker with a like name](bugs/freight/brokers-named-alike.md)
- [More input that was silently misread](bugs/freight/misread-input.md)
- [Views that took rows for honest](bugs/freight/rows-taken-for-honest.md)
- [Certified rows that readers did not count](bugs/freight/rows-that-did-not-count.md)
- [Rulings and evictions that hit something else](bugs/freight/rulings-that-hit-something-else.md)
- [An owner's feed left out strandings that were too many to note](bugs/freight/strandings-too-many-to-note.md)
- [A time zone that was put back after a restore left an appointment stranded](bugs/freight/time-zone-after-a-restore.md)
- [A hold or a request lapsed, and no one was told](bugs/freight/untold-lapses.md)
- [What feeds left out](bugs/freight/what-feeds-left-out.md)
- [A double click pressed the confirmation that appeared under it](bugs/gateway/console-double-click.md)
- [A write that was entered during another was dropped in silence](bugs/gateway/console-dropped-writes.md)
- [The console called holds and requests booked](bugs/gateway/console-false-words.md)
- [The console saved something other than what its form showed](bugs/gateway/console-saved-other-than-shown.md)
- [Small faults of the console's forms](bugs/gateway/console-small-faults.md)
- [An owner ruled on an appointment that the console had not shown](bugs/gateway/console-stale-rulings.md)
- [A used link left a browser signed in as the owner](bugs/gateway/console-used-link.md)
- [The Gate marked the wrong truck, and showed an evicted load as booked](bugs/gateway/console-wrong-truck.md)
- [An import called a request booked, and a cancellation called an eviction cancelled](bugs/freight/called-booked.md)
- [A claim beyond a run's size became a booking](bugs/freight/claim-beyond-a-run.md)
- [A declined request was called evicted](bugs/freight/declined-called-evicted.md)
- [A feed called an appointment restored that was never stranded](bugs/freight/false-restored.md)
- [Doors with inch marks were mangled, and `R&D` was refused](bugs/freight/inch-marks-and-ampersands.md)
- [A kiosk proved that a booked load had no appointment](bugs/freight/kiosk-denied-a-load.md)
- [A lapse changed its sequence, and its history needed old blocks](bugs/freight/lapses-across-recoveries.md)
- [An edit that replaced a lost revision was carried out](bugs/freight/lost-version-was-taken.md)
- [Blocking a door stranded a visit that had arrived or was completed](bugs/freight/marked-visit-stranded.md)
- [A ninth change of time zone restored an appointment](bugs/freight/ninth-time-zone.md)
- [`free` and a dry run offered what was then refused](bugs/freight/offers-that-were-refused.md)
- [A Python feed skipped changes while a facility was unread](bugs/freight/python-feed-skipped-steps.md)
- [Refusals that named the wrong cause](bugs/freight/refusals-with-false-causes.md)
- [A series did not warn that the facility's date differs](bugs/freight/series-and-another-date.md)
- [A sheet that never finished](bugs/freight/sheet-that-never-finished.md)
- [An honest move was said to break the horizon](bugs/freight/shortened-at-the-horizon.md)
- [A new slot length stranded valid appointments](bugs/freight/slot-length-stranded.md)
- ["Taken" at an empty facility](bugs/freight/taken-at-an-empty-facility.md)
- [A trip was `taken` by its own first stop](bugs/freight/trip-taken-though-it-fits.md)
- [New requests that passed for repeats, and repeats that passed for new](bugs/freight/twins-too-wide-and-too-narrow.md)
- [A load that could not be fetched passed for none](bugs/freight/unfetched-load.md)
- [A facility that could not be read emptied lists, and a watch did not name it](bugs/freight/unread-facilities.md)
- [Version 1's revisions were missing from an owner's feed, and its cancellations from lists](bugs/freight/version-1s-cancellations.md)
- [Every view waited for a lost block](bugs/freight/views-waited-for-a-lost-block.md)
- [An edit gave a load two doors, and the console did less than its manual said](bugs/gateway/console-edit-and-promises.md)
- [A form could be edited while its write waited, and the edits were not saved](bugs/gateway/console-edits-while-waiting.md)
- [After “Stop asking”, pallets could be booked twice](bugs/gateway/console-stop-asking.md)
- [A trip was not sent if it was booked just after a stop was removed](bugs/gateway/console-trip-not-sent.md)
- [The console did not name a facility that its feed could not read](bugs/gateway/console-unread-facility.md)
- [Guards and orders that broke what release 9647447a did](bugs/freight/guards-that-went-too-far.md)
- [A keyed sheet that two releases read differently](bugs/freight/keyed-sheets-across-releases.md)
- [One broker's gateways of two releases corrected each other's notes](bugs/freight/releases-corrected-each-other.md)
- [After ten changes of time zone, every edit saved a false stranding](bugs/freight/rename-stranded.md)
- [Two releases give one revision two versions](bugs/freight/two-versions-of-one-revision.md)
- [A dry run of one booking was false, and a row above a header was dropped](bugs/freight/dry-run-and-rows-above.md)
- [No bulk eviction counted beside an inherited booking](bugs/freight/expelled-firm-kept-its-doors.md)
- [After a restore, a repeat gave a later revision as its first answer](bugs/freight/first-answer-after-a-restore.md)
- [An owner's lane names blinded its visitors](bugs/freight/lane-names-without-end.md)
- [`DC4` and `DC 4` were both made in a race](bugs/freight/names-that-raced.md)
- [A row's null refused a whole batch](bugs/freight/null-minutes.md)
- [A rival starved a booking with one pallet](bugs/freight/one-pallet-starved-a-booking.md)
- [Steady bookings kept an owner from editing its plan](bugs/freight/owner-starved-by-bookings.md)
- [A firm booking took a second door beside its own hold](bugs/freight/second-door-beside-a-hold.md)
- [A keyless batch's steps left rows out](bugs/freight/steps-left-rows-out.md)
- [A refused flag ended as "unknown"](bugs/freight/unknown-for-a-refused-flag.md)
- [Long notes closed a facility, and long listings slowed the list of all](bugs/freight/bytes-of-rubbish.md)
- [A dry run promised more than the real run booked](bugs/freight/dry-run-and-real-run.md)
- [A facility's feed gave several bookings one id and one sequence](bugs/freight/one-id-on-several-days.md)
- [A keyless repeat named another of its load's appointments](bugs/freight/repeat-named-another.md)
- [An owner took a door unseen, behind a mark](bugs/freight/sweep-behind-a-mark.md)
- [Taking a mark back stranded a visit, and no feed told](bugs/freight/unmarking-stranded-unseen.md)
- [A corrected time zone put an honest booking beyond the daily limit](bugs/freight/zone-accused-a-broker.md)
- [A dry run refused a row that the real run booked](bugs/freight/dry-run-judged-a-row-alone.md)
- [A mark left a stranding in the feed, and taking one back could invent one](bugs/freight/marks-and-strandings.md)
- [Two kinds of request raced, and one load got two doors](bugs/freight/twins-of-two-kinds.md)
- [Two ways to change a facility's time zone unheard](bugs/freight/hidden-changes-of-zone.md)
- [Ids that were copied, all zeros, or named by a generated key](bugs/freight/owners-and-copied-ids.md)
- [An owner's run left confirmed pallets off, with no word](bugs/freight/pallets-left-off-a-run.md)
- [A conflict of zone rules that the holder's upgrade brings reaches no feed](bugs/freight/conflict-of-the-holders-upgrade.md)
- [A repeat called evicted pallets cancelled](bugs/freight/evicted-pallets-were-called-cancelled.md)
- [After 10,000 saves, a holder took the wrong plan for the one that it booked under](bugs/freight/plans-beyond-the-history.md)
- [A restore raises the sequence of an appointment of version 1](bugs/freight/restore-renumbers-old-appointments.md)
- [An edit that a mark overtook called the marked visit stranded](bugs/freight/edit-overtaken-by-a-mark.md)
- [After many changes of time zone, the owner's list called a restored visit stranded](bugs/freight/owner-disagreed-on-old-clocks.md)
- [The console dropped presses, and four smaller faults](bugs/gateway/console-redraws-and-small-ones.md)
- [Making a facility read every facility](bugs/freight/making-read-every-facility.md)
- [A stray no-show erased a visit's times](bugs/freight/no-show-erased-times.md)
- [An import showed the firm's rates to a rival](bugs/freight/an-import-showed-rates-to-a-rival.md)
- [A sheet's time zone, door or status was ignored](bugs/freight/columns-that-were-ignored.md)
- [An edited receipt said that a standing appointment had ended](bugs/freight/receipt-ended-by-a-note.md)
- [Where stops, marks and owners' moves met](bugs/freight/where-stops-and-moves-met.md)
- [A slow double tap evicted everything](bugs/gateway/console-slow-double-tap.md)
- [The console gave a load a second door, and a rival the firm's rates](bugs/gateway/console-second-doors.md)
- [Six things that the console said late, faintly or not at all](bugs/gateway/console-said-too-little.md)
- [A laptop that ran through a closing called the log live](bugs/gateway/laptop-missed-the-closing.md)
- [Two gateways gave one stranding two heights, or two ids](bugs/gateway/when-an-owner-left.md)
- [One owner's bar denied a stop at another owner's facility](bugs/freight/a-bar-followed-a-stop.md)
- [A stop's type of load was not held to its door](bugs/freight/a-stop-escaped-its-type.md)
- [A sync cancelled, moved or doubled a door that no row asked it to](bugs/freight/a-sync-took-another-trucks-door.md)
- [A sync undid an owner's move or eviction, or hid it behind exit code 0](bugs/freight/a-sync-undid-the-owner.md)
- [A sync's dry run differed from its real run](bugs/freight/a-syncs-dry-run-was-a-second-implementation.md)
- [A visit's times were wrong, and one was evicted after its end](bugs/freight/a-visits-times.md)
- [A row was booked or cancelled though one of its cells said otherwise](bugs/freight/cells-that-said-otherwise.md)
- [A feed's last word on a diverted stop was "cancelled"](bugs/freight/diverted-stop-ended-as-cancelled.md)
- [A visitor's load became a formula in the owner's spreadsheet](bugs/freight/formula-after-a-semicolon.md)
- [A sync exited with 0, and an earlier one then changed its stops](bugs/freight/overtaken-by-an-earlier-sync.md)
- [A search just after a large sync hung, and the gateway spun](bugs/freight/search-after-a-large-sync.md)
- [A stranding was not told, or was taken back](bugs/freight/strandings-had-fifteen-judges.md)
- [A trip was `taken` under a lease, and two repeats told another past](bugs/freight/trips-and-runs-that-were-repeated.md)
- [Two firms were `booked` at one door, and each view judged gifts in its own way](bugs/freight/views-judged-gifts-apart.md)
- [A sync's answer, exit code and counters said what was not so](bugs/freight/what-a-sync-said-of-itself.md)
- [Searches and lists left out what stood](bugs/freight/what-searches-and-lists-left-out.md)
- [A workbook's cells lost their types, and rows were booked as the sheet did not show them](bugs/freight/workbook-lost-its-types.md)
- [The console saved other things than it showed, and erased unasked](bugs/gateway/console-erased-unasked.md)
- [An owner's move left no trace in its holder's console](bugs/gateway/console-move-left-no-trace.md)
- [The console discarded typed work, and some of its words misled](bugs/gateway/console-typed-work-and-words.md)

**Keys and tokens**

- [A rival named a broker's root key as its own](bugs/keys/a-rivals-root-key.md)
- [A thief chose who reads a broker's loads](bugs/keys/redirected-sealing-keys.md)
- [A request outlived its token](bugs/keys/begun-before-revocation.md)
- [Other users of the machine got a peer's secrets](bugs/gateway/other-users.md)
- [`enrol` gave the sealing keys to a card that it refused](bugs/keys/granted-before-enrolled.md)
- [Repeated requests that got wrong answers](bugs/keys/repeated-requests.md)
- [A thief tested guesses at loads after `rekey`](bugs/keys/guesses-after-rekey.md)
- [An invitation or a revoked peer opened later loads](bugs/keys/sealing-key-in-invitations.md)
- [Tokens and keys that rested on one disk or one port](bugs/keys/secrets-on-one-disk.md)
- [A `rekey` that was cut short could not be run again](bugs/keys/rekey-cut-short.md)
- [A thief outlasted its token in what it had made](bugs/gateway/made-with-a-stolen-token.md)
- [Peers that were named by each other's numbers could not be revoked](bugs/keys/peers-named-by-numbers.md)
- [A founder signed for another's sealing key](bugs/keys/swapped-sealing-key.md)
- [A founder's peer accepted a genesis in which another had its votes](bugs/keys/swapped-voting-key.md)
- [A resolution gave a newcomer's stake to another's witness](bugs/keys/planted-witness.md)
- [A resolution was shown as signed by brokers that had not signed it](bugs/keys/unchecked-approvals.md)
- [An open console sent its token to whoever took the port](bugs/gateway/console-sessions.md)
- [A rival's key commanded a terminal](bugs/keys/keys-that-command-a-terminal.md)
- [A revoked key went on reading for an epoch](bugs/keys/revoked-readers.md)
- [Revocations and changes of keys that did not hold](bugs/keys/revocations-that-did-not-hold.md)
- [Anyone could make a backup that `restore` took](bugs/keys/anyones-backup.md)
- [A closed log gave a new peer no keys](bugs/keys/closed-log-gave-no-keys.md)
- [A `grant` beside a `rekey` left the old root key enrolled](bugs/keys/old-root-left-enrolled.md)
- [By default, a load could be sealed to a stolen key or an expelled owner](bugs/keys/sealed-under-a-lease.md)
- [A restored peer had lost its operator's consent to an upgrade](bugs/keys/backup-lacked-two-marks.md)
- [A backup that was restored into its emptied folder revived revoked tokens](bugs/keys/stamp-outlived-a-restore.md)
- [On macOS a secret's file was open to others for a moment](bugs/keys/inherited-access-list.md)
- [A revoked laptop joined again by its firm's open invitation](bugs/keys/thief-joined-again.md)
- [Going back to 0.2.0 and forward again ended a token, and removed its webhook with no word](bugs/gateway/going-back-ended-a-token.md)
- [Renewing a certificate renewed nothing and opened the port, and a slip replaced a sound one](bugs/gateway/renewal-opened-the-port.md)
- [A revoked or expired token booked when a stall ended](bugs/gateway/revoked-token-booked-after-a-stall.md)
- [Histories named the wrong peer, or lost the token](bugs/gateway/wrong-or-lost-authors.md)
- [A sound backup was refused, was saved for the wrong key, or restored a laptop that never got its sealing key](bugs/keys/old-backups-were-refused.md)
- [Following the guides let a revoked thief back in](bugs/keys/revoked-keys-came-back.md)
- [A revoked voter kept a member's standing on the links](bugs/network/revoked-voter-kept-its-standing.md)

**Floods and bounds**

- [Messages took gigabytes once they were decoded](bugs/network/decoded-size.md)
- [What a liar sent was bounded by count, and took gigabytes](bugs/network/kept-by-count.md)
- [A broker with many small voters was nearly all of the batchers](bugs/mempool/many-small-batchers.md)
- [One peer could make up the opening of an epoch that a client had not reached](bugs/network/made-up-opening.md)
- [A liar's answers kept a peer from taking anyone else's headers](bugs/network/answers-that-kept-a-peer-behind.md)
- [Callers at a relay took its peer's files and memory](bugs/network/relay-callers.md)
- [The least token could stop its peer, and revoking it freed nothing](bugs/gateway/token-connections.md)
- [`stop` hung up on open calls](bugs/gateway/stop-hung-up.md)
- [One broker's addresses used up every member's files, or filled its log](bugs/network/false-addresses.md)
- [One broker could hold all of a member's relays and look-ups, and gigabytes of its answers](bugs/network/shares-of-links.md)
- [A rival had a broker's links treated as strangers'](bugs/mempool/borrowed-account.md)
- [A liar's receipts and answers filled a client's memory while they waited for their header](bugs/network/waiting-for-a-header.md)
- [Strangers crowded enrolled readers out of a keeper](bugs/network/crowded-readers.md)
- [One key, or one resolution, could use up a broker's share](bugs/mempool/one-key-in-a-brokers-share.md)
- [245 brokers could fill the registry](bugs/network/full-registry.md)
- [A gateway's views held up its peer's votes](bugs/gateway/views-held-up-votes.md)
- [A calendar could miss an owner's leaving, and merge a liar's bookings](bugs/gateway/calendar-after-a-leaving.md)
- [A repeat was "certified at height 0"](bugs/gateway/certified-at-height-0.md)
- [The packages departed from their platforms' rules](bugs/gateway/packages.md)
- [Two consoles booked one load twice](bugs/gateway/two-consoles-one-load.md)
- [Two gateways posted one unsaved change with different heights](bugs/gateway/unsaved-change-had-two-heights.md)
- [A recovery gave a post of stranded pallets a new id](bugs/gateway/stranded-pallets-got-a-new-id.md)
- [A certificate in other files waited for a restart](bugs/gateway/certificate-in-other-files.md)
- [The console moved or confirmed one load and named another](bugs/gateway/console-named-the-old-load.md)
- [The console called a closed log live](bugs/gateway/console-on-a-closed-log.md)
- [An open console stayed the old release's after an upgrade](bugs/gateway/old-console-outlived-the-upgrade.md)
- [A busy gateway panicked when it was stopped](bugs/gateway/panic-at-a-stop.md)
- [Five finds that had no fix](bugs/gateway/last-finds-in-the-console.md)
- [One search, one calendar or some batches took the peer's memory](bugs/gateway/one-request-took-the-peers-memory.md)

**Tests and costs**

- [Known issues](testing/known-issues.md)
- [Tests that failed now and then](testing/flaky-tests.md)
- [What the fixes cost on a booking's path](measurements/cost-of-the-fixes.md)
- [What is in shreds, feeds and folds](measurements/bytes-of-shreds-feeds-and-folds.md)
- [Bookings after the locks on loads and the keepers that leave](measurements/after-locks-and-leaving-keepers.md)
- [Two false alarms of the outside check](testing/outside-check.md)
- [A second reading of deciding on several cores, and of one round of reads](testing/deciding-and-reads-reviewed.md)
- [The outside check of claims and of the upgrade](testing/outside-check-of-claims.md)
- [The outside check of proxies, admission, shared freshness and budgets](testing/outside-check-of-many-gateways.md)
- [The outside check of a large pool and of the dock's work](testing/outside-check-of-the-dock.md)
- [A disk that stalled, and a run that was not oversold](testing/stalled-disk-and-pallet-positions.md)
- [The old reproductions, tried again after an upgrade](testing/audit-after-an-upgrade.md)
- [A test of lying keepers rested on one story's luck](testing/refused-reads-by-luck.md)
- [The documents said what was no longer so](testing/documents.md)
- [A model's reading of the documents against the code](testing/reading-the-documents.md)
- [Tried as a new user would](testing/tried-as-a-new-user.md)
- [The last checks of protocol version 2](testing/last-checks-of-version-2.md)
- [The checks of earlier commits](testing/earlier-checks.md)
- [The outside check before the release, and 882db9df's guides](testing/outside-check-before-the-release.md)
- [Fault tests that had been eased](testing/eased-tests.md)
- [The simulation waited for a route that no one had signed](testing/route-never-signed.md)
- [A broker that gave up its stake stopped signing landmarks](testing/stakeless-witness.md)
- [Thirty contradictions in the documents of 9647447a](testing/contradictions.md)
- [Eased fault tests, after release 9647447a](testing/eased-tests-restored.md)
- [The 70 tests of 882db9df whose names had gone](testing/tests-that-are-gone.md)
- [A reading of the changed tests](testing/changed-tests-read.md)
- [The fault tests, against those of 882db9df](testing/eased-tests-checked.md)
- [The manual, read against the program](testing/manual-read-against-the-program.md)
- [The last checks of release 0.2.0](testing/last-checks-of-0.2.0.md)
- [The outside check of protocol version 4](testing/checks-of-version-4.md)
- [The outside check of the archive's schedule, restores and tickets](testing/checks-of-the-schedule-and-restores.md)
- [The outside check of instalments, dense forms and freight's pure core](testing/checks-of-instalments-and-dense-forms.md)
- [The outside check of stops, visits in motion, search and roll calls](testing/checks-of-stops-visits-and-roll-calls.md)
- [The outside check of whole days of visits, and of every part](testing/checks-of-days-of-visits.md)
- [The last checks of release 0.3.0](testing/last-checks-of-0.3.0.md)
- [Bugs of release 0.3.0 that are still open](testing/open-after-0.3.0.md)
- [Separate tests of release 0.3.0 and of its fixes](testing/tests-of-0.3.0-and-its-fixes.md)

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
