# A member's cost at large blocks

Among 20,000 peers with blocks of 4,900, a member's profile was flat. The largest items were wake-ups at 10%, the allocator at 9%, the index of pages at 7% and signatures at 7%.
Checking, deciding and applying were about 45%. The [floor](a-members-cost-for-each-appointment.md#roofline) is still 8 to 9 µs an appointment, and a seat is at several times that.
[Deciding ahead](../decisions/deciding-ahead.md) shortens the round. The changes here trim the cost, and **none was timed on real peers**, since the one machine was full.

## The index of pages

A block touches a sixty-fourth of the window's events twice, as they enter and as they leave. With 48 events in a bucket, that copied over half of the index, and sorted each busy page again.
A bucket now has a small table of recent events, which every eighth block merges into the rest. Both versions ran alternately in one program, three times, with the caches emptied before each block. Figures are ms of CPU for a block.

| appointments, facilities | advancing and freeing, before | after | looking up, before | after |
| --- | --- | --- | --- | --- |
| 8,000, 20,000 | 13.0 / 17.1 / 15.6 | 6.5 / 7.8 / 7.4 | 1.4 / 1.8 / 1.7 | 2.7 / 3.3 / 3.1 |
| 8,000, 1,000 | 30.4 / 26.5 / 23.6 | 9.6 / 9.0 / 9.0 | 2.2 / 1.9 / 1.6 | 2.8 / 2.5 / 2.5 |
| 500, 20,000 | 0.44 / 0.78 / 0.47 | 0.45 / 0.40 / 0.40 | 0.06 / 0.10 / 0.07 | 0.20 / 0.16 / 0.18 |

Every member advances the index, and only seats look up.

## Fewer spare shreds lost (f7525c90)

A leader sent spares for a sixth and seven more, until ten members asked it for shreds, and then every spare for 108 rounds. By arithmetic a payload of 1 MB then reaches a seat 1.33 times and not 1.47, and one of 3 MB 1.22 times and not 1.42.
In [the simulation](../decisions/deciding-ahead.md#the-choice), payloads of about 1.1 MB brought the median member 2,605 KB/s of shreds and not 2,802. But the p50 was 10 to 65 ms longer in three comparisons, probably because a seat waits for a slower relay.
With a fifth of the relays silent, the p99 in each 3 s was 998, 2,184, 1,354 and 768 ms, against 724, 1,069, 722 and 692 with every spare. Each leader pays that again whenever its 108 rounds end.
That is too much of the tail for 4 to 7% of all bytes, so we took it out.

## Smaller changes, not timed

- TLS read a socket 4 KB at a time, so a shred took seven system calls. It now takes one.
- Rows of over 128 bytes, as all of an appointment's are, were hashed one by one. They now share the 16 lanes, in folds too.
- The WAL copied each snapshot once more, which is 40 MB at 8,000 a block.
- A liar kept the states of up to 64 unsaved blocks, and "the largest member" counts liars. That may explain members of 1,400 MB, but we did not confirm it.

## Tried and left

Transparent huge pages took checking and deciding from 28.9 to 26.7 µs, in one run of `budgets` in a test build. They stay off, since they [cost small peers memory](../decisions/bulk-data.md) and are chosen as the process starts.

## Still missed

A block's fixed cost is unchanged, and is mostly pairings. By arithmetic a seat needs over 600 MB at 8,000 a block: 240 at rest, 110 for the window and its spare blocks, 90 for runs, 40 for outcomes, 50 for payloads, and the allocator's slack.
The `harborline_duty_*` metrics now say which stage a seat's rounds wait for.
