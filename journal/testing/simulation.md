# The simulation

## The problem

The promises must hold through any mix of crashes, partitions and lies, and most mixes are too rare to meet with real
processes. So `crates/sim` runs the code that ships in one thread, from a seed: nodes, keepers, the store on simulated
files, and the client library on a paused Tokio clock. Every message goes through the codec.

    cargo run --release -p harborline-sim -- 1 10000     # seeds 1 to 10,000; every hundredth has 300 peers
    cargo run --release -p harborline-sim -- 46 --log debug

A seed replays exactly, but only on the same code: any change to what peers send gives it another story. So a failing
seed becomes a named test with a plan aimed at its cause, and that test must fail before the fix. Where
the cause is one part's alone, the test is with that part.

## What the oracle believes

The plain way is to check certificates and replay the clients' history. But a certificate is checked by the code under
test, so a quorum of 100 would pass, and a history shows nothing of disks. The oracle instead watches every vote leave
and counts seats itself, with 134, 64 and 200 ms written out again. At the first moment that a block has the votes,
before anyone can hold its certificate, it rebuilds the block from honest disks and replays it in a plain model. Every
header that a peer takes, and every read, listing, watch and receipt, is then compared with that.

"Durable" could mean copying each disk, cutting its power and opening it, for each block. That is quadratic in a run's
length, so we did not try it. The oracle notes what a store has called synced, and holds it to that each time that it is
opened. Every run ends with a power loss on every machine.

It shares with the system the draw, the coding of pieces and the signatures. A bug in those is for other tests to find.

## Counting faulty seats

A later epoch's crews are not known when the liars are cast. But a broker's stake is one stretch of the line, so it
touches at most one more of the 200 parts than it fills. Liars get as much stake as that bound allows, a disk is
spoiled only while the bound has room, and the oracle counts the real crews at every block. In 13 of the first 86 runs
to pass, the count reached exactly 66. The price is that a disk is never spoiled while the liars are at their limit.

## Liars

A liar is a layer around an honest node and keeper, so the same 28 lies run in the simulator and in `dev --liars`.
To split a vote, liars must all sign both of a leader's blocks. We could have given them a channel of their own. Instead
the two blocks differ only in the last bit of their time, so whoever decides one can work out the other's root.

## Speed

Measured on an Intel Xeon (Emerald Rapids) VM that was busy with other work. With each distinct BLS check remembered,
field arithmetic was still about half of a profile of 20 seeds. A stand-in signature scheme would be faster, but would
not be the code that ships. So the memo notes who made each signature, and which signatures went into each sum: one that
is what it claims to be needs no pairing, and any other gets the real check. Pairings fell to 2.5% of the profile, and
real signing is now the largest part, at 25%. The memo is switched on for one thread at run time. A Cargo feature
would have reached the shipped binary whenever the workspace was built as a whole. A test runs one plan with and without
it, and compares every message.

Seeds 1 to 300, three of them with 300 peers, took 506 s of processor time: 1.7 s each, so 10,000 should take about
14 minutes on 20 cores.

## What it found

| seed | what went wrong | the fix |
| --- | --- | --- |
| 46 | A peer with an empty disk mended one block at a time, and asked itself first for the pieces that it lacked. It waited out a timeout for each, and after a minute had still not caught up with a log of 216 blocks. | 16 blocks at once, and a refusal moves on to the next holder. |
| 257 | A watch from long ago went round all of a shard's keepers for each old write, and liars held each turn. It covered 39 heights in two minutes. | Each step takes every write in the next 32 blocks. |
| none | A peer stopped mending at the first block dated after its own start. With its clock behind, as on a machine restored from an image, it said that it had caught up while it lacked pieces. | It also reckons its start from the tip's time. |
| 3341, 3675 | Every keeper of a shard lost one run in a power cut. They copied each other's old tree, which counted as progress, so none went on to rebuild the block, and the shard stayed unreadable. One liar could do the same. | A tree is copied only if it is newer. |
| 400 ms links | A client looking up an old transaction kept asking peers that had all refused, since one was always still to answer. | A peer that has refused is not waited for. |
| 400 ms links | The client had room for one old pool, so two lookups fetched each roster again and again: 317 rosters in a minute. | It drops the old pool that it fetched first, and keeps 16. |
| 88 | A torn line of the shelf's index was ignored at start, and made whole by the next write's padding, so a lost piece came back. It did no harm. | A torn line is always read as padded. |

We saw the third while reading the code for the first. About 400 seeds had passed over it, since nothing checked a
peer's word that it had caught up. The oracle now does.

One check of ours was wrong: that every honest peer may vote again after the faults. It failed 12 of the first 99 seeds.
A peer outside the pool has no need to, and did not try until it was drawn. The check is now of the pool's members.

## Ten thousand seeds

Seeds 1 to 10,000 were run once, on `9d19e40`, which has the archive. Nine failed, in 22 minutes on 24 busy cores. None gave a wrong answer or lost a
certified block, but two of the causes lost something that a disk had synced. Every seed below 1,000 passed, so the few
hundred that we had been running after each change were not enough.

| seed | what went wrong | the fix |
| --- | --- | --- |
| 4336, 6800, 8088 | The shelf noted only its last leap over a gap, and a later note replaced it. A peer came back at an old tip, without the votes that it had cast since. | The list of leaps only grows. |
| 3286 | Every disk lost some certified headers in a power cut. They can be sealed again from notarizations, but seats threw away those from before the last certified round, and the log stopped for good. | A seat takes any notarization of a block above its tip. |
| 4874, 1131 | A peer that replayed the log swept a vault by a record from before a snapshot had its digest, and freed its pieces. After a blackout six of eight did so, and a snapshot that the log called safe was gone. | A renewal's pieces are kept with or without a digest. |
| 6802 | With epochs of two blocks, the archive did not keep pace: 121 epochs of 155. | A lying courier cost 1.5 s, which was longer than three epochs. The wait is now at most a tenth of the time that a vault has for an epoch, and a seat uses its own pieces first. |
| 7099 | With epochs of three blocks, a peer that had been paused for a minute stayed about nine blocks behind. | At every epoch on its way it waited a second for a silent guide to show it a landmark. If no one has one, it now does not ask again for 10 s. |
| 6953 | One liar held 66 seats. Skips in a row doubled the seats' patience to its limit of 8 s, so each round that the liar led cost 8 to 12 s, and no block was certified for a minute. | [Things are said again before a seat gives up](../decisions/patience.md). |

The last three were fixed later, in 9d90db6. For each we first wrote a plan aimed at the cause, and saw it fail.

## Near misses

A failure in 10,000 seeds is a poor guide, since the next change to any message gives the seeds other stories. So each run
now prints its longest wait with no fault in force. A run fails at 60 s, and we read the longest of each few thousand.
We ran 4,652 of the seeds that way, 18 of them with 300 peers, on one commit or another from just before 9d90db6 to e3b8046. Most were
chosen for short epochs or many liars. None failed, but two of the longest waits, aimed at, became failures:

| seed | waited | why | the fix |
| --- | --- | --- | --- |
| 88 | 38 s | A keeper that had lost a row made a snapshot without it. Each archivist refused that, and then left the whole vault alone for 20 s, again and again. No other snapshot was asked for until that one lapsed. | A keeper checks each chunk as it writes it, and refills its shard if one is wrong. Only the bundle that failed rests. |
| 2044 | 26 s | A peer with an empty disk asked a member at random for each old epoch's roster and headers. A liar, or the peer itself, cost half a second each time. | It keeps to whoever last helped. |

The waits that remain have bounds of their own: 20 s after a full disk before a bundle is tried again, and 10 s before a
restarted peer can tell that a block is newer than its disk. A watch from genesis has twice as long, and took up to 35 s:
every 32 blocks it went round keepers that drip. Once refused, it now leaves them alone until it is within 96 blocks. That bounds the
turns, but shortened only one of the six seeds that we tried, from 35 s to 21. With `--churn`, one seed waited 40 s for the
archive, which we did not change.

## Ten thousand again

On 2f56efd, two of the 10,000 failed.

| seed | what happened | the fix |
| --- | --- | --- |
| 1206 | A peer's minute of pause was counted as a minute wasted on the epoch that it was mending. So a liar's withheld snapshot had the next minute to itself. | A gap counts for one turn at most (e54f65f). |
| 8588 | **A synced piece was lost.** A flipped bit made the length of the shelf's last item too great. A read stops at the end of the file, so the item passed its checksum, and was not put back from the journal. Once another item followed it, it never read again. | An item must be exactly as long as its line says (1cab14f). |

The store's own test flips 2,000 bits, and had missed the second because it writes again only what it finds lost. The block was not lost: other seats had their pieces.

With both fixes, on 1cab14f, all 10,000 passed, in 829 s on 32 cores.

On 7f5474c seed 4568 failed: a peer that started on an old disk with its clock 15 s behind **said that it had caught up while it
lacked pieces**. It reckoned its start as the tip's time less the 18 s that it had run, but the log had stalled for most of those, so it
took a block that it had voted for in its last life for a new one. Now it takes off only the time for which it has seen the log
move, and also reckons back from its clock as that is now. This is still a guess from times: a peer whose clock stays behind, and
that is shown only old blocks one after another for over 10 s, could stop too soon. [It now ends at its heartbeat](../decisions/archive.md#where-mending-ends).

That seed's test asked that its story have the three faults, which twice stopped being so when something else changed. The stall is now staged, and failed on 20 seeds of 20 with the fix taken out.

## With churn

187 of the first 193 seeds were also run with `--churn`, on one commit or another from b1d55de to 107f4e4. Two failed.

- **168 was the test's mistake.** A run ends by leaving each shard one honest keeper, but it chose among the founders, who had
  all been replaced. One shard had only liars, and the error that the client got was right. It now chooses among the present keepers.
- **151 lost an epoch.** A founder with 53% of the stake was revoked while the 29 or so places of two earlier ones were still too
  few to be repaired, and its heirs never asked it. [The archive](../decisions/archive.md#handing-on-and-going-on-after-a-loss) has the fixes.

### What the oracle did not look at

Its last audit counted the disks of founders who had gone, so with churn it could hardly fail. It did not count places, or open
a snapshot. It now follows the registry itself. At the moment that a bundle is called safe, 134 places must claim it, and every honest
one must have it on disk. A snapshot is rebuilt and compared with the model's rows. After the last power cut, the living must have
all that they claimed (4af7789).

That audit would fail wherever a run destroys most of a vault at once, which nothing promises to survive. So a revoked founder now
stays until 50 honest places are left without it, and the run fails if that never comes. Where that holds already, nothing waits.

Seeds 1 to 10,000 kept the plans that they had, until every fifth [was given schemes](schemes.md). Every later one has churn, or imported rows, or both. With rows, a broker exports
them amid the faults, and the file must verify and equal the model. No fault destroys rows before their first snapshot is safe.

| seed | what went wrong | the fix |
| --- | --- | --- |
| 269, 277 and an ordeal | **A synced page of the archive was lost.** It was seed 8588's bug again, in the archive's own files: a power cut lengthened the last page's line. | 797edf6 |
| 165 | **Synced votes were lost.** A peer noted a leap, and died before it synced that. The next process synced everything but that note, and a later power cut took it. | 797edf6 |
| 151 again | The first fix was not enough, though the seed had passed. An heir asked only the three likeliest archivists for a bundle's contents, and those who are present come first. | 22c5e97 |
| 10090 and three more | The test's mistake. It gave a withheld snapshot 6,000 blocks, where the plan's own settings gave it 11,220. Plans with both rows and churn then lost the one who withholds. That hid a slow archive, and has been undone, with the limit as it was. Such seeds failed again, [until the archive was mended](../decisions/archive.md#new-epochs-do-not-wait-for-old-ones). | 125a303 |
| the ordeal of lost epochs | The test's mistake. It asked that a liar fill its post too. | 7d43d21 |
| 1699 | The oracle's mistake. Since leaders have terms, two can each think that they lead a round, and their empty blocks differed only in the lot. | 2e3f416 |

The third and the fifth also failed on a side commit that is not in this history, which had leaders' terms and neither fix. We replayed both there, and each
passed with its own fix. Seed 151 had stopped failing before we began, and as a test it passed with the first fix taken out again. So did our first
aimed plan, probably since newcomers to a young log have all its headers. The test that fails without either fix uses a snapshot, which no seat has.

About 3,200 seeds were run with `--churn`, and 860 of those over 10,000, on one commit or another from 4af7789 on. Nearly all had at most seven founders,
since larger ones take minutes. The table has every failure. On 1817a18, the last, 2,075 and 462 were run, and none failed.

Of 29 plain seeds, 21 failed with a bundle made safe at 100 places, and all with an archivist that did not sync. Of 18 later ones, 4 failed with an
export that left out the blocks made meanwhile.

Seed 3589 wiped a peer's disk while its word for a snapshot was on the way to the log, and the peer then called itself mended without
the snapshot. It doubted only the vaults in the first entry that it read, and only until one record agreed with its disk: here the record
at height 167 did, and the one at 171 did not. Now it judges each record afresh, and [allows for a word that is still to come](../decisions/archive.md#where-mending-ends).

## Ordeals

Some troubles take several steps, and would never come about by chance in a run of 100 blocks. A plan may have one of these,
with its faults, liars and work going on meanwhile:

- a peer sleeps for 300 blocks, and comes back with its disk or without;
- a peer starts on an old disk with its clock behind while the log stands still, or its report is saved long after its disk was lost;
- every piece of a snapshot is destroyed, or every keeper loses a row just before one is due;
- a fifth of the peers are destroyed, three times over. Each time they must lapse, and their seats, shards and places in the
  archive must pass to others;
- half of the brokers try to change a stake, all of them do, and a peer is given new keys.

We had suspected, from reading the code, that a lost snapshot would keep its vault from being renewed, and it did: archivists
mend the old one first. Our first cure passed over whatever a stuck chore had been working on, and failed the same test. Each
new epoch counted as progress, so the chore was never stuck. Now each bundle has its own count of the time wasted on it, and
gives way after 10 s.

Only aimed plans have ordeals, so that a seed's plan is still what it was for the first 10,000.

## Can it fail?

Sixteen bugs were planted one at a time, each for a minute of the first seeds (32 to 60 of them):

| planted bug | seeds that failed |
| --- | --- |
| a seat may contradict its own vote | 56 of 60 |
| a restart forgets its votes | 11 of 42 |
| a restarted peer votes at once | 1 of 34 |
| a notarization passes for a certificate | 19 of 41 |
| the leader's lot is not checked | 4 of 37 |
| a block's time is not checked against the clock | 5 of 36 |
| a read need not show the newest runs | 7 of 34 |
| an id may be in the log twice | 59 of 60 |
| the window is one block short | 7 of 38 |
| a quorum of 100 | 58 of 60 |
| a vote before its fsync | 60 of 60 |
| a fold that no seat checks | 6 of 60 |
| a block may pass over a round that was not skipped | none; now `a_leader_cannot_pass_over_a_notarized_block` |
| a peer with no journal falls back on it | none; now `a_peer_with_no_journal_never_falls_back_on_it` |
| a snapshot is not checked | none; now `a_wrong_snapshot_is_not_taken` |
| a step's changes are not compared with its header | none. The result has another root, so it is never used |

Our wrong guess was that checking the promises is enough. Three of these bugs break one only after a further coincidence,
so the oracle now also checks the rule that each of them broke. The first of the three still went unseen until messages
took 400 ms: on a quick network, a block is certified before the next leader can pass over it.

## A first month

The random seeds never have a lapse, a keeper's draw, a new key or a pruned shelf. `sim --lifetime FIRST COUNT` runs plans that have them all, at about 15 s a seed: 4 to 10 peers, 300 to 2,300 blocks,
and up to twelve overlapping episodes, such as long sleeps, upgrades, old disks, new stakes and new keys. About 1,000 of them ran on 7089d78 while the mode grew. None gave a wrong answer or a fork,
but they led to two ways to lose imported rows, and two in which a wiped peer does not come back. `crates/sim/tests/lifetime` stages each.

Its checks are weaker than the other seeds'. They wait 600 s and not 60, seats owe no pieces of an archived block, and liars turn honest at the end if they could be all of a shard's keepers.

## What it leaves out

Links, threads and the file of rows, which the torture test covers. Admitting or removing a broker, a peer
that leaves politely or moves, and receipt files. The first 10,000 seeds have no churn unless `--churn` is given, and no large federation has.
A client's header file, so a client's
height is checked only within one life. A quorum whose clocks are far ahead: it would date a block then, and the log
would wait for that time.

## Seed 3915, on 8b39475

A peer sent a vote for a block of which it had no pieces. It had restarted, and a collector reminded it of its vote in a skipped round. It said that again, as it does any recalled vote,
though a rival block had been certified since and it had rightly dropped its pieces. That block could no longer be saved, so no promise was at risk. But a vote says that its pieces are held,
so one for a block that has lost is no longer repeated (29e9fa5). All 10,000 seeds then passed.

## A test that rested on luck

`a_broker_hears_who_displaced_its_booking_though_keepers_lie` ran up to twenty seeds until one had a broker hear of a displacement. On dd11f19 none did, and no check of an answer failed.
Its brokers watched slots at random, so only 9 of 60 seeds had one. The twenty had two displacements of a watched slot: one watcher was cancelled, and the other heard nothing for 6 s.

Our first replacement added brokers who watch what they have just booked, and asked for four runs with a hearing. A separate review made the client hang whenever the loss came before the question, and that replacement still passed.
So the test now keeps the twenty old runs, and needs both kinds of hearing from twenty more.

## Seeds 1 to 10,000 on 9585275

Two failed, and neither gave a wrong answer.

| seed | what failed | cause |
| --- | --- | --- |
| 1193 | A peer showed a header without its votes | A search for an outcome ended at a block that only a later one had vouched for. It now ends at the last that has votes |
| 1880 | A booking took 11 s | Two lying batchers sent nothing on, but showed the receipt once a third had got the booking in, and so were forgiven every time. A receipt from more than six blocks on now leaves a minute's blame |

A churn seed also hung, on a newcomer whose first try to join had been saved unheard. **Our wrong guess** was that a flood of strangers kept its second try from being refused, so we had `join` look in the registry, and the seed passed.
A review then asked that the simulation still demand that refusal, and 8 of 29 seeds failed: all had twelve peers or more. A spent invitation outweighed the strangers' share of twelve batchers, flood or no flood, so it was never let in.
One transaction may now outweigh that share, and later payloads make up for it.
