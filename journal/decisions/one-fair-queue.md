# One fair queue in the mempool

## The problem

A batcher's admission had four exceptions to two limits, each from [an attack](../bugs/mempool/one-key-in-a-brokers-share.md), and 40 stolen keys still kept their broker out. A link's account could be [borrowed](../bugs/mempool/borrowed-account.md).
And a leader was fair among batchers, so a broker that flooded them all had a share of each, and made others wait four to six times as long.

## What was chosen

Each stage is a `fair::Queue`; [the design](../../docs/design/mempool.md#load) lists them. The exceptions became names in that queue:

| before | now |
| --- | --- |
| Links vouched for by what they bring, and a minute of doubt after a forgery | The link's verified caller pays |
| A key with three-quarters of its broker's queue, and keys with under 4 KiB | The queue's third level |
| Room for one heartbeat and one proof of freshness | Each queues as a key of its own |
| Room for one order | A class, for one order of each root key in each payload |
| Pooled shares when none has room for a transaction | The leader evicts whole transactions until the payload fits |

A full class evicts only for a strictly lighter sender. With plain eviction, thousands of equal senders would each displace another, and every one would cost a signature check.

## Beside a flood

These are simulated, as the p99 in ms of the second and third spells of 5 s. With no flood it is 440 to 500.

```sh
harborline-sim 1 --load --pool 16 --machines 4 --seconds 5 --literal --rates 2750,2750,2750 --liars 7 --schemes flood-transactions --flood 33000 --lies
```

| each row adds to the last | seed 1 | seed 2 |
| --- | --- | --- |
| Before | 2,292, 1,775 | 2,337, 2,997 |
| The payload is shared among brokers, and one broker has a cap that follows the time between blocks | 1,302, 1,043 | |
| That cap also halves when notarizing takes 50 ms over the quickest | 1,351, 777 | 960, 943 |
| 25 ms | 831, 614 | 1,151, 1,387 |
| **A broker stays throttled for eight payloads that do not name it** | 695, 653 | 800, 720 |

Seeds 3 and 4 then gave 706 to 777. But a later change to the first heartbeat gave seed 1 another story, with 1,024 and 785 against a usual 447.
So twice the usual held in nine spells of ten, and its test is an expected failure.

- **Our wrong guess** was that rounds would show the load. Blocks still came every 200 ms with the cores 80% busy, while each step of a booking took twice as long.
- **The tail was the throttle lapsing.** Even a cap of 32 KiB left a p99 of 900 ms. The flood comes in bursts, and after each pause one passed whole.
- Holding one broker to a third of a payload, and not half, gave 744 and 495 without the last row. It was dropped, since by reading two honest brokers would cut each other down to the floor.

## The price

- A broker that has most of a federation's load, as in a bulk load, gets less than before once it adds 25 ms to a round, and on a noisy machine may get only 128 KiB a block. Heavy transactions still pass at one a payload.
  One broker wrote for 6 s to four real peers, twice in turn with dd16e7e4. With 96 writes of 16 KB under way it got 720 and 860 KiB a block, against 1,430 and 1,440. With 16 of 240 KB it got 2,150 and 2,700, against 3,660 and 3,570.
  None was refused. That is a test build against a release build, on a busy machine, and dd16e7e4 took nearly all that was offered.
- A leader queues each transaction twice. The simulation does not price that, and it was not measured.

## What is left

- Brokers that flood together, of whom none has half of a payload, count as an overload. Others keep their shares, but wait for longer rounds.
- A throttled broker's honest keys share its quota, and so may wait for one more payload.
- A lying leader's own payload passes no queue. With two of 16 that fill theirs (`--liars 13 --lies FullPayload`, seeds 2 and 3), others' p99 was 1.5 to 2.5 s. Only a rule of the seats' can [end that](../bugs/mempool/full-payloads.md).
