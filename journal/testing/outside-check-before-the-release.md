# The outside check before the release

## The runs

The program is a release build of c641dc02 unless a row says otherwise. The machine's load was 80 to 400.

| part | seed | result |
| --- | --- | --- |
| `freight-liars` | 8401 | passed |
| `freight-upgrade-liars` | 8402, and 6211 twice | passed |
| `keys-16` | 8403 | passed |
| `dock-liars` | 8404, 6211 | passed |
| `recovery`, `recovery-edits`, `old-cheats` | 8405 | passed |
| `power-cuts-4` | 8405 | [70 calls were told that their key was revoked](../bugs/membership/revoked-by-a-restart.md) |
| `dock` | 8405 | `evict-all` took a truck that had arrived, which was a known issue. Honest marks and edits alone made its five guarded attempts conflict |
| `power-cuts-4` and `torture-gateways`, with appointments, on a debug build with the fix | 8405 | passed, with 2,536 and 2,827 bookings |
| Freight on 4 peers of which one lies, with no other fault | 1 | one false alarm |

No run lost a booking or gave a door twice. `torture`, and so the cuts of power, had never sent an appointment. It now has `--appointments`.

**The false alarm.** We made that run to try [the stricter rule on dates](eased-tests.md#eased-after-7ef6f398), since three records with an eighth of the stake lying had no block that was dated ahead.
It had 452 among 870, and the rule allowed each. One held only a plan's edit, whose answer gives its height as `version`, so the checker took the block for 0.4 s later than it was. It now reads that field.

## The stall of seed 6211

The recorder's forwarders searched every peer's descriptors for each caller, on the thread that also carries every link. After `kill-all`, 16 peers and their gateways make 400 to 750 calls.
While the searches run, no link carries a byte, so peers give their links up and call again. Once a round of searches outlasts their patience, that never ends.

A search took 1 to 9 ms on average here, and 90 ms at worst, and the stall did not come back by itself. So we slowed the searches, and restarted 16 idle peers of 882db9df.

| forwarders | a search takes | all serve again after | searches |
| --- | --- | --- | --- |
| As in the stalled run | 40 ms; 100 ms | 118 s; over 120 s | 2,696; 644 |
| Skipping callers that have given up, which was the first fix | 40 ms; 100 ms | over 120 s, both | 2,750; 1,145 |
| One search, on another thread, for all who are waiting | 80 ms; 200 ms; 1 s | 3.4 s; 3.0 s; 5.5 s | 3 each |

The stalled run's record is gone, so this shows that the forwarders could cause such a stall, and not that they did.

## The rule on approvals

We read the checker's rule against dispatch.md and `decide_move`. It is right both ways: a saved move must not follow a `booked` revision unasked, and the 409 must have been due at some height of its call.
But the recorder never changes a plan, and seldom races an approval against a move. `approved_and_moved.py` does both, and passes, since a move's releases conflict with any amendment of their claims.

## 882db9df's guides

| what was tried on the new program | result |
| --- | --- |
| Every `sh` block of its README, first-day, runbook, office and programs pages, as it stands | All end as their comments say |
| Each route of its freight page, the streams, a calendar with a `read` token, and a transaction | All work |
| Its Python README, as a doctest | 30 of 30 pass |
| Its `test_python.py` and `test_freight.py` | 27 of 29 pass. One watches freight's raw keys and one reads `verify`'s words, and the changelog names both |
| Both programs' `--help`, OpenAPI documents, metrics and Python signatures, compared | No command, flag, route, parameter, field or metric is gone |
| Its Rust example, which is unchanged, and the public names of `client` and `freight`, compared by reading | The changelog lacked `MoveRequest`'s new field, the changes to both `Error`s, `BrokerOp` and three methods. It now has them |

The lines for a real network with NAT were not run.
