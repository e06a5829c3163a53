# State below the handle, operations above it

After [`protocol` had its layers](protocol-layers.md), nine cycles were left, and `xtask/tests/modules.rs` allowed them by name.
The largest held 9 of `client`'s 12 top-level modules, 18 modules of `freight::ops` and 11 of `sim`.

In `client` and `freight` the main cause was the same. A file defined a type that `Core` or `Freight` holds, such as the lists of
keepers, and also the methods of `Core` or `Freight` that use that type. So the handle named the file, and the file named the handle.

## Options

- **Move the handle to the crate's root.** The test lets a parent and its children use each other, so it would pass with no dependency changed. Rejected for that reason.
- **One struct for each layer,** each holding the one below. The compiler would then also refuse a method call to a higher layer.
  But every `impl Client` block would have to leave the file that explains it, since `Client` would lie above them all. Not built.
- **Move the held types into `state/`, below the handle.** Chosen. No function's logic changes. The price is that fields which were
  private to one file are now visible in their crate, and that `Core` and `Freight` are each still one struct.

## The layers, lowest first

| crate | layers |
| --- | --- |
| `client` | `ticket`, `error`, `wait`, `flow`, `rpc`, `state`, `client`, `ask`, `light`, `fresh`, `read`, `txn`, `prover`, `network`, `connect` |
| `freight` | `json`, `cache`, `holding`, `error`, `model`, `typed`, `state`, `freight`, `ops` |
| `sim` | `kinds`, `event`, `limits`, `plan`, `oracle`, `cabal`, `outside`, `host`, `world`, and then faults, work and schemes |

The registry's cycle ended when `Presence` and `VaultDuty` moved to the rows that hold them, and one constant to `vault`. The ledger's
ended when `Footprint` and its `Event` moved beside the fingerprints that they travel with.

## What the test cannot see

The test follows paths, and a method call has none. Once it passed, a search still found six of `Core`'s methods that a lower layer
called: `shard`, `keepers_of`, `stalled_for`, `doubt_tip`, `fresh_height` and `see_through`. Four more moves ended those. One call is left, from `read/census.rs` to `Client::snapshot`.
`Freight`'s methods were not searched, so files within `ops` may still call each other both ways.

A stored plan's closures are parsed with `parse_day`, which lay in `typed`, although `typed` says that stored rows never pass through it.
That function is now in `model/day.rs`, and `typed` exports it as before.
