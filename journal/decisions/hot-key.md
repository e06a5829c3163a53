# A key that everyone writes

A write to a shared key counted as a read of it, so a key took at most one write in a block, and every other `put` lost, backed off and tried again.
Serializability does not need that: a write that has read nothing can go anywhere in the order.

Each write now says what it rests on, and a `put` asks to overwrite. Bookings, their `also` rows and transactions that name a read height do not ask,
so two of those still cannot both win. A held key ignores the request, since its holder's proof is a read.

**One conflict stays.** A run keeps only a key's last write in its block. If an overwrite could follow a booking in the same block, the booking
would have a receipt and be in no run. A watch from the booking's height would never see the row change, and `receipt` would give the rival's write.

| option | why not |
| --- | --- |
| Keep every write in the run | A hot key's run, and every watch of it, would grow with the rate, and the trie would need a leaf for each |
| Have a broker look in its booking's own block | It mends `Broker::displaced`, but a gateway's watch does not know what was booked |
| Order overwrites first | One transaction can have both kinds of write |

So an overwrite gives way to any other kind of write to its key earlier in the same block, and the client sends it again. Overwrites never stop each other.

Four peers and the load shared 4 cores, and ran `workload hot-key --rate 1000 --seconds 15 --brokers 100`. All 14,948 puts committed at their first attempt,
with a p50 of 127 ms, a p99 of 228 ms and a worst of 258 ms, and `check` passed.
