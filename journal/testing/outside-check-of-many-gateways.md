# The outside check of proxies, admission, shared freshness and budgets

The check ran on a release build that had all of those, in five lanes on one machine, beside parts of the test suite. Four small fixes came later:
to the blame of silent keepers, to overdrawn heavy transactions, to a quiet broker's turn, and the one below.

| part | seed | result |
| --- | --- | --- |
| `freight-liars`, `freight-upgrade`, `power-cuts-16` | 3213 | passed |
| `freight-4`, `keys-4`, `recovery`, `old-disks` | 9334 | passed |
| `keys-16` | 9020 | passed |
| `torture-gateways`, `freight-16` | 9260 | passed |
| `freight-upgrade-liars` | 9260 | **one wrong answer** in 23,345 calls |

No part has over 20 peers. Proxies' forwarding, deferred certificates and resting keepers need a pool of over 64, so this check did not reach them.

## A refusal just before the switch

Two calls under one request key began 2 ms apart, at two gateways. One proved its tip fresh in version 1's last block, and got 409: nothing changed, finish the upgrade and send the request again.
The other's proof came after the switch, and it booked 1.1 s later. The refusal is never stored, since the key must still work after the switch, so nothing made it true of the other call.

| option | |
| --- | --- |
| store the refusal | the key would be spent, and the advice to send the request again false |
| always answer a keyed write "unknown" under version 1 | always true. But for the hours until operators are ready, every dispatcher would be told that a booking may have been saved |
| **answer "unknown" once the next pool names the new version** | chosen. That is half an epoch before the switch |

A twin that is held up for longer than that still books after the refusal, which is a known issue. The upgrade's test now sends a keyed write again and again across the switch.
