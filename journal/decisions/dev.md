# A federation on one machine

Times are single runs of a release build on a 32-core Intel Xeon (Emerald Rapids) VM that other builds kept busy.

## The problem

Scripts kill, wipe and restart peers by the commands in `peers.json`, and several federations run at once under test.
A peer's address is in the genesis file, so its port must still be free whenever it comes back.

## Ports

| option | why not |
| --- | --- |
| ask the system for port 0 | that is an ephemeral port, and any outgoing connection may take it while the peer is down |
| probe for free ports below the ephemeral range | two federations that probe at once both find the same ones free |
| a lock file for each range | it outlives a killed `dev`, and the demo must leave nothing behind |
| **listen on the first port of each block of 32** | chosen: the system is the lock, and lets go when the process ends |

Only the last was built. It left a gap: a federation that is restarting holds no claim. So a block is also passed over
if any of its ports cannot be bound without `SO_REUSEADDR`, which holds for a minute after a connection has closed.
A federation that stays stopped for longer can lose its ports, though only to one of about 850 blocks chosen at random,
and then says which port is in use.

## When `dev` is killed

Its peers go on, since nothing may depend on a coordinator. Each holds a lock on a file with its process id in it, so the
next `dev` knows which processes are really those peers. It stops them and starts them again. Adopting them would have
saved a restart, but a peer that was killed a moment ago still holds its lock, and would have been adopted dead.

The first version (fcc6e2a) failed its own test once in two runs. A peer let go of its lock when `main` returned, before
the system had closed its ports, and the new `dev` found a port in use. The lock now lasts until the process ends, and
a start waits up to 2 s for both. The same tests found that `dev` checked each peer's settings but not its genesis file.

## What `ready` means

Every live peer on this machine says that it is serving, a block made since the start is certified, and a fresh client
has read a key in every shard with proofs. A resumed federation can show old blocks while it is stuck, hence the second.

| peers, with 3,000 brokers | all processes started | `ready` | `ready` after a resume | stopped | folder |
| --- | --- | --- | --- | --- | --- |
| 300 | 1.2 s | 9.1 s | 5.6 s | 0.3 s | 127 MB |
| 1,000 | 7.5 s | 37 s | 58 s | 1.1 s | 565 MB |

With 1,000 the load average reached 690. We have not found out where that time goes. Even four peers take 2.7 s, since
a founder waits 2.5 s before it votes, like any peer that has restarted. Most of the folder is a copy of the genesis
file for each peer. Hard links would save that, but then damage to one peer's copy would be damage to all.
