# What is in shreds, feeds and folds

**The problem.** Among 3,000 peers on 88 machines, shreds were over half of all bytes: 173 to 180 KB an appointment. The floor is 80 KB, for 400 bytes to 200 seats, and a large payload's spare shreds make that 116.

## The count

A build with counters logged every sealed payload's transactions, and every shred and witness that was sent. It ran `scripts/gateways steady:300 --peers 100 --dev-flags='--crew 1 --liars 10 --site-delays'`
on four busy cores, which is an overload. Only counts mean anything here, and each is of one run.

| suspect | found |
| --- | --- |
| An appointment's bytes | 379 in a payload, and about 550 in a part, which shares and compresses nothing |
| **Transactions that an earlier payload had** | **2,188 of 7,471, or 29%.** Nearly all were one to three rounds after the first. There were none once rounds were quick again |
| Fold certificates | 10% of payloads' bytes. 3 of 165 were repeats |
| Repair waves | None |
| Direct shreds | 0.5% of what relays sent |
| Liars' payloads | Two empty ones and one of 6 KB. A full one would cost 200 seats 2.3 GB, and would show as 78 MB/s in a run of 30 s |

A leader left out only what its certified tip had decided, and that tip is several rounds behind the payload. The copies are most likely clients' hedges, though we did not trace them to their senders.
A client earns one every 2 s, so among thousands of quiet gateways any slow booking may be hedged. Slow rounds then make heavier payloads.

## What each change gained

| change | before | after |
| --- | --- | --- |
| A leader leaves out what the notarized parent or a rebuilt earlier payload has. Copies on those 100 peers | 29%, and 536 bytes for each distinct appointment | 2%, and 379 |
| The same in the simulation: `1 --load --pool 100 --crew 2 --machines 12 --liars 10 --clients 40 --literal --rates 2000,5000,9000 --seconds 6` | 14%. At the last rate, 6,233 a second at 31.4 KB | 7%. 7,183 at 28.0 KB |
| A batcher withholds what the notarized parent has. Mean goodput of 16 simulated members at three times capacity | 11,880 | 11,970, which is within chance. Only 2% of that load is copies |

The first two rows are of a prototype that did not yet give the copies' room to other transactions. Its run on real peers shared its cores with tests, got 2.0 of them against 3.25, and booked 57 a second against 175.
So **no gain in goodput has been shown on real peers.** In that run leaders were sent 3,987 copies of what their parent had, beside 6,975 transactions that they took, which is why batchers now withhold those.

A copy that is left out is reported as not taken. If it were reported as taken and the earlier round were then skipped, its batcher would take an honest leader for a liar.

The load of `an_overloaded_client_spares_a_quiet_broker` misses that test's 3,000 ms with these changes (3,133) and without them (3,068, and 3,049 and 3,146 with two other seeds). The cause was not found.

## What is left

These are by arithmetic, and nothing was changed.

- **Copies that a leader cannot see.** It has only the payloads of rounds in which it holds a seat. Leaders could send each other their ids, but a liar could then keep a booking out of the next two payloads at no cost to its term.
- **Spare shreds.** At 1,000 a second a payload is about 110 KB: five shreds and four spare, or 1.8 times. Shreds of half the size would make that 1.7, for nearly twice the messages. Fewer spares would make rounds wait for slow relays.
- **Fold certificates** are 4.6 KB each in a large pool. Ten to fourteen a second are about 15% of payloads at 1,000 a second, and over a third at 200.
- **Feeds.** A header is about 630 bytes in a feed and 510 in a backlog. A shard's entry is 450 among 1,024 shards, of which 320 are its path. Among 3,000 peers a keeper has about seven shards, so a feed is 3.7 KB before any run.
  Paths change with every block, and a keeper needs its entry to answer at that height. Sharing hashes among a feed's paths would save about a fifth. To reach 2 MB a block, a keeper must subscribe only to the shards that it is read for.
- **Folds.** On the 100 peers, 162 folds had 177 carriers, and 1% of witnesses' bytes went to seats beyond the first 80. So nearly all of the cost is one witness for each of 80 seats, where 67 must sign. Repeats among 3,000 peers were not counted.
