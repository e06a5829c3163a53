# One trip through the log for a booking

**The problem.** On claims, an appointment's median wait at a light load was still 3.3 times a plain booking's. Each booking first sent an empty transaction to prove
its reads fresh, only so that no load is sealed to a key that `rekey` has replaced. Even a transaction that conflicts is seen, so the seats' check comes too late.
A booking also read its own sealing key a round early, since a keeper must not be asked for a marker's name under a stolen key.

| option | trips | why not |
| --- | --- | --- |
| A proof for each booking | over 2 | The wait. It stays, for brokers that run `rekey --sealing-only --fresh-proofs true` |
| No proof | 1 | Liars could hold a gateway at an old key for ever |
| Seal the load in a second transaction | 1 to the answer | A confirmed booking could lose its load |
| **A lease of a minute, which `rekey` waits out** | 1 | Chosen. It rests on clocks, but only secrecy does, and no answer |

Any receipt renews the lease, so a busy gateway sends no proofs. An idle one sends one every 45 to 50 s, for an hour.

**What the proof had also been doing.** Each of these needed a rule of its own once it went.

- A request with no key finds an identical appointment by reading. On an old read it would book a twin of one that was just made under a request key.
  Its first attempt now conflicts with any new row of its own broker's in those pages. That receipt is a proof, so the second attempt has no such guard.
- "In the past" is judged by the newest header, which may be a minute old. A booking that starts within two minutes still proves freshness.
- A repeat's `current` was read at the proof's height. It now gets a proof of its own.

**Details that matter.**

- An attempt keeps the lease that it began with. On a busy gateway the newest lease is often above the attempt's reads, and would send it back for a proof.
- Headers' dates are compared with the receipt's date, and not with the wall clock. Otherwise a laptop whose clock is a minute slow would never have a lease.
- The broker's own key is remembered with its lease, but only as a hint of which rows to fetch. The transaction still reads the announcement and depends on it.
  A gateway that has not booked for a minute reads in two rounds.
- The opt-out is a row beside the announcement, and not a word in it. So it outlasts `revoke`, and 882db9df still parses the announcement.

**The price.** `revoke` and `rekey` take 61 s longer. The revocation itself still holds from the next block. [threats.md](../../docs/reference/sealing.md#stolen-keys) has the frozen machine.

**What it gained by itself.** These are single runs of 5 s, of test builds, with 4 peers on six cores of a busy machine. At 100 appointments a second the median wait fell from 504 ms to 121, and transactions
for each booking from 1.29 to 1.06. At 20 a second the median was 1.16 times a plain booking's. With [pair keys](pair-keys.md) too, races of 500 still took 3 blocks, and one broker won 2.5 times as often as another. The cause is not known.

## What was tried against it

| what broke | the fix, and why that one |
| --- | --- |
| A lagging gateway stored "taken" beside a holder that had been expelled since its read | An expulsion writes no row, so its block now leaves a mark that trips `Freeing`. A proof before each "taken" would have doubled that answer's wait |
| It stored an old count of the pallets left | That refusal now conflicts with any new row of the run |
| A proof made within a request counted however long the machine then slept | It lasts a minute like any other. A clock that jumps costs one more trip each time |
| `revoke`, cut short and run again, said "no peer", and neither replaced the key nor waited | It keeps a note in `--dir` until it ends. To replace the key for any unknown name would make a typing error cost a minute. A note in the log would delay the revocation |
| By reading: a slow read of the keyring could put back one from before a `rekey`, and a repeat then miss its marker | The keyring only moves to greater heights. The race is between threads, and has no test |
| On a gateway with no lease, all but the first of a burst waited for a second proof, and lost their races | They wait for a lease, which the first proof gives. An idle gateway still keeps none: 20,000 would send over 400 proofs a second |

The wait also outlasts the 64 blocks that keepers answer for, and a gateway's patience. Two tests that hold a request across a `rekey` now stop the command when it begins to wait.
The test of a client that lags through a `rekey` no longer shows that a lease ends, so one with a wall clock that jumps does.

These held, by reading. Every other refusal under a request key rests on a snapshot, and so is proved fresh first. A keyed request depends on its broker's announcement, so it cannot commit under two keys.
A keyed move, cancellation or edit on a lagging gateway named its marker under the old key, so every keyed request now needs a lease too.
As before leases, a move or a cancellation judges "in the past" by a header that may be 64 blocks old.
