# A day's list, and thousands of them at once

## The problem

Among 20,000 peers, about 11,000 lists of a day were asked for at once, and [some got no answer for a minute](../measurements/appointments-on-many-machines.md#the-third-question). None was refused.
We did not trace that run. By reading, a list of N appointments at N facilities, with as many on the days before and after, made these reads:

| what | before | now |
| --- | --- | --- |
| the broker's copies of its claims; the pages that it has moved to | 2 | 2 |
| the deeds of facilities that the gateway has not seen | up to 3N, all at once | with the plan |
| plans, for their time zones | 3N | about 2N: only where a claim is on that day in some zone |
| pages, with the plans again | N | with the plan |
| records, which hold the loads | N, all at once | only those that the gateway has neither written nor read |
| in all | 5N to 8N | 2N to 3N |

The count was not the worst of it. Beyond a burst of 256 reads a client [dials keepers itself](forwarded-reads.md), as it does when its three members say that they are busy. So each of 2,700 gateways would open links to hundreds of keepers, and use each once.

## The floor

The design meant a list to read one folder. That cannot be right:

- Copies do not show a rival's earlier claim, so a claim that a stolen key has queued would show as standing.
- An owner may strand a claim and write no note. Only the plan shows that.
- The plan's time zone says which day a claim is on, and an owner can change it.

So the floor is one proof for each facility whose claim may be on that day. The page comes in the plan's proof.

## The choice

A list is a *bulk read*, and so are a calendar, the list of stranded appointments and an owner's list of visitors.

| rule | why |
| --- | --- |
| All of a client's bulk reads share 32 queries in flight. A query gives up its turn after 2 s | It bounds what a gateway asks of its members. A silent shard must not hold up other lists |
| Their queries do not count towards the rate at which a client dials every keeper | A link costs about ten forwarded reads. A shard that is read often still gets one |
| If most members say that they are busy, a query asks them again, for up to 4 s | Their budget is then the pace of all lists, and is not evaded by handshakes |
| 32 run at once, and only two more are admitted while members are busy. The rest are refused, with `Retry-After` | The queue and the advice are those of bookings |
| Only the first query passes a shard's admission | A list that is refused at its last read wastes all the others |

| option that lost | why |
| --- | --- |
| Skip the page of a claim that has been seen to stand | It saves bytes and no proof, and needs a second way to replay a claim |
| Go by the time zone that was last seen | It halves the reads, but after a change of zone an appointment could be missing from its day. That zone only chooses which pages come with the plan |
| Use kept records for every operation | A move or a cancellation saves only one read, and the tests of stolen keys would no longer reach a record that has been written over |

## What it gained

80 peers with four voters and 512 shards of three keepers ran on five cores of a busy machine. Twelve gateways each booked 50 appointments on each of four days, among 600 facilities, and then all 48 days were listed at once.
These are three alternate runs, and every one listed all 2,400.

| | c641dc02 | now |
| --- | --- | --- |
| gateways' messages | 11,994 / 11,490 / 12,130 | 3,795 / 3,754 / 3,803 |
| their handshakes | 754 / 752 / 758 | 0 / 0 / 3 |
| MB that peers sent | 29.5 / 25.6 / 28.9 | 14.4 / 14.7 / 15.4 |
| seconds | 1.48 / 0.96 / 1.32 | 0.65 / 0.70 / 0.87 |

Each gateway used to dial 63 of the 80 peers. The changes were measured only together: the fewer reads account for the messages, and they and the pacing for the handshakes.

## What was tried against it

**Admitted lists starved each other.** Records were read 512 at a time, and such a read needs all of its shards at one height, under one deadline. With queries waiting for turns, answers were of many heights and most were asked for again.
A bulk read now asks each shard by itself. These are virtual times, through a new gateway while blocks keep coming:

| lists, appointments in each, round trip | before | now |
| --- | --- | --- |
| 12, 320, 300 ms | 35 s | 28 s |
| 16, 800, 200 ms | 60 s | 35 s |
| 30, 320, 300 ms | an error after 72 s | 69 s |
| 32, 840, 200 ms | an error after 69 s | 69 s |

So the 32 queries in flight bound a distant gateway to 100 or 160 reads a second for all of its lists.

**A new client asked for the expelled brokers once for each broker in a list**, all at once. Callers at one height now share the question.

These held, by reading:

- A proof of the expelled must show as many accounts as its header counts, at the client's height or later. No rule takes an expulsion back. A genesis header has no count, so seats count afresh after a recovery, a restore or the switch from version 1.
- A kept record is only ever a first value, and says nothing of a claim's state. Moves, pages and plans are read for every list.
- A link's writer takes a pending wake-up before it looks at its queues, so none is lost. No query holds a turn for over 2 s, so turns cannot deadlock.

## What is left

- It has not been run among 20,000 peers.
- A search by load with no day, and a feed's polls, are not bulk reads. The search reads 256 records at a time.
- A member also says that it is busy when all three keepers that it asks have failed. A bulk read of such a shard then waits 4 s before it dials the others.
- A broker's lists and bookings share its budget at a member. A booking whose read is refused dials the keeper.
