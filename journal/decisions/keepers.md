# Who keeps each shard

## The problem

Keepers must be chosen by rule, one place to a broker, as peers come and go. Every seat runs the rule in every block.

## The choice

Rendezvous hashing needs no state, but gives no way to hold the old keeper until the new one is full, and looks at every
peer for every shard. We did not build it. The registry lists each shard's keepers instead, and which are still filling.

A shard that is short gets the best candidates at once. A full one gains a keeper only if that lowers its worst *strain*:
first how many places one broker has there, then how many shards a keeper has. Once the newcomer says that it is full, the
most strained is let go. There are at most 16 such moves in a block, and 8 to one peer at a time. One that never fills is
dropped after a heartbeat's life, and goes to the back of the queue. An absent keeper stays listed until it is replaced,
so in a small federation a restart moves nothing.

Candidates are those who have just arrived, and the least busy peers of the next 64 brokers. So a newcomer's first heartbeat
gets it its first shards in the same block.

A test grows a federation from 4 peers to 56, with 128 shards of 4 keepers, while one broker enrols half of the newcomers.
No shard is ever short of full keepers, each ends with four brokers, and no peer ends with more than 14 shards.

## The wrong guess

We guessed that looking at 64 shards in every block would cost about 0.2 ms. On a very busy machine it averaged
3 to 13 ms, in every seat while the round waited. A block now looks at the shards that it has touched and 4 more, and at 64 only
until it has been round them all after an arrival. That takes 50 µs at best. The first figure is a mean and the second a
minimum, so the gain is smaller than it looks.

## Clients

A client keeps a shard's list until a keeper is gone, refuses or is slow, and then fetches it again with a proof: about
11 KB, where a bare list is 1 KB. Unproved, a lying member could steer it to keepers who all lie, and so keep it stale.

## Known limits

- "Filled" is a peer's own word. A liar that says it falsely takes one place, as it could by filling and then lying.
- A broker whose peers are all idle is preferred to one whose peers are busy, so many peers win it one place in more shards.
  That is now [bounded by its stake](rotation.md).
