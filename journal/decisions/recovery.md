# Recovering from a dead committee

## The problem

With 67 seats gone a round can be neither certified nor skipped, and no substitute may be drawn. The brokers must be able
to start again without losing a confirmed booking that survives anywhere, and a minority must not.

## Three designs

Only the third was built. The others were turned down on paper.

| design | why not |
| --- | --- |
| Export the rows, and found a new federation that imports them | Heights start again at 0, so a client's view goes backwards, and every keeper rewrites every row |
| A block in the old log that brokers sign in place of a committee | Every verifier would have a second kind of certificate for ever, and old clients would follow it without being asked |
| **A new genesis that is the next leaf of the same log** | Genesis is no longer always height 0 |

The new genesis carries the old log's last leaf, the shard table and the registry. So every row's proof still holds, and
keepers keep their files. The price was one setting, `origin`, that epochs are counted from. Founding and recovering then
share their last steps: each broker builds its own copy from public files, signs it, and peers accept the copies.

**Salvages are files, not messages.** Asking live peers would be less typing, but the dead might come back while the
brokers were signing, and the old log would confirm bookings that the new one lacks. A peer that gives a salvage retires.
Once 67 seats have, the old log is over. Those same 67 include one of any certified block's 134 voters, who journaled its
notarization, so the highest-round notarized chain has it. That holds if they are honest, and a draft [refuses](../bugs/recovery/silent-draft.md) when it has fewer.

**Whose two-thirds?** The genesis says who the old brokers were, and a minority could write a table of its own there. So
a peer or a client requires that table to be the one in its own latest header. One that slept through a change of brokers
is refused too, and needs an invitation. Two-thirds can sign anything, even two recoveries, and that is outside the promises.

**Only those who gave a salvage are present.** The first idea was to drop the peers that were named and draw from the
rest. But no one knows who else is dead, and the log would stop again. The others come back with a heartbeat.

## What we had not thought of

- **Keepers flush every five seconds.** If the survivors crash too, the newest runs are only in pieces, whose committee is
  gone. So the last 128 blocks go with the genesis. With five peers killed at 300 operations a second and three recovered,
  they were ready by the second block after the new genesis. With those blocks withheld, they were still not serving after
  15 s. The first try at that experiment showed no difference: the kill had come just as they flushed.
- **The window is empty, but heights go on.** A transaction that read just before the recovery would have been checked
  against nothing. The rule is now "no further back than the window reaches", which is the old rule everywhere else.
- **Old tickets stayed undecided for ever**, and told their holders to ask again. The same 128 blocks now settle them.
- **`status` blamed the living.** It listed whoever had not voted in the stuck round, and a restarted peer does not vote
  until a quorum is back. The test that crashes the survivors waited two minutes for the right list. It now counts those
  who take part in a recall, and not those whose link is down. A member with no seat in the round says whom to ask.

## Measured

41 peers at 1,000 operations a second, with 16 killed, in a debug build on a machine with a load average near 400:

| | |
| --- | --- |
| `status` | 120 of 200 seats heard, and exactly the 16 named |
| `dev recover`: salvage, draft, sign and accept for 25 peers | 3.7 s |
| from starting them to reading every shard | 2.9 s |
| the genesis, one salvage, and the last blocks | 58 KB, 1.2 MB, 3.9 MB |
| `check` over both logs, with every key read back | 42,385 operations, no violation |

In those runs the last notarized block was also certified. Keeping one that was not is shown by `protocol/tests/recovery.rs`.

## Not done

The new federation does not serve the old one's blocks, which stay in each peer's `retired-` folder. A shard whose every
keeper is gone is not refilled from there, and a draft refuses unless that loss is accepted. A draft holds all its salvages in memory.

Serving them is not a small change. No one folder has a block: it takes 50 seats' pieces, or 50 places of a vault, after a third of the seats have gone.
So questions would have to name a federation, peers would have to serve a second store and clients trust a second chain of pools, and nothing would audit or
repair the old vaults. Until then `receipt` says that a write is from before the recovery. It used to say that no such write was made.
