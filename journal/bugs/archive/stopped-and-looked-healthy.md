# The archive stopped, and every check said that all was well

**How it showed.** Four peers had `archive_megabytes = 1`. The archive stayed at epoch 2 while the log reached epoch 13. `doctor` was all `ok`, health was 200 with no warning, `status` said "200 sound places of 200", and no alert's metric moved.
Only `peer.log` warned, on each of the four, that "others hold it too". An idle log fills the default room in about six months, so every federation would have met this.

**The cause.** Every check asked how well the archive holds what it has. None asked whether it has what it should. And a failure to store went only to the log file.

**The fix.** `protocol/archive/status.rs` gives one account, which status, health, the metrics, the console and `doctor` all report. It looks at the effect, so the cause does not matter:

| sign | where it comes from |
| --- | --- |
| overdue epochs | the registry's safe epochs, held against the height of that same registry |
| late snapshots | the vaults' counts of lapses |
| this peer cannot store a bundle | the archivist's last failure in each queue, until that bundle is stored or nothing is owed |
| nine-tenths of the room is used | the disk |

A peer outside the pool read the registry only when its own entry changed, which can be six epochs apart. It now also reads it once an epoch, at a moment that its key sets. Among 20,000 peers that is 20 small proofs a block.

**Options.**

| option | why not |
| --- | --- |
| health answers 503, or the status has `trouble` | Both mean that the peer cannot serve. A full archive is full at every office, so a load balancer would take them all out while they can book |
| compare the archived epoch with the tip's | Outside the pool the registry is older than the tip, which would show a lag that is not there |
| warn only when out of room | It misses disk errors, slow links, and the firm whose own peer is sound |
| the registry's own patience, twelve epochs | That is over three hours in an idle log. Archiving takes a third of an epoch, so one epoch leaves slack. The floor of 100 blocks is for tests' short epochs |
| count every failure to store | A keeper's false snapshot fails in the same place, and would have let a liar raise alarms about honest disks |

**Tests.** `archive_warnings.rs` runs real peers: two of four out of room, seen from a full peer, a sound one and one outside the pool; and one disk that gives errors, while the others stay quiet. Both end with the warnings gone. Both fail on 0.2.0.

**What is left.** Nothing bounds the archive's growth. The warning says how much room is used, and not how many days are left.
