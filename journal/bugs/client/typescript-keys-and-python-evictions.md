# TypeScript refused the request key `é`, and Python's `evict_all` had no ending

**Found by** separate tests of the clients. Neither fix has a cost.

| cause | fix | test |
| --- | --- | --- |
| `fetch` sends each character of a header as one byte, and the gateway reads UTF-8 | The client encodes the key | "any text is a request key" in `peers.test.ts` |
| Only the gateway worked out `done` or `partial` | `Evicted.result` | `tests/test_freight.py` |

To encode always would have given a new key to each caller that had encoded its own, and so booked twice. A key whose characters are sound UTF-8 already is sent as it is.
