# Bugs of release 0.3.0 that are still open

Separate tests of that release, on real peers, found these. No fix has been tried. Each cause is by reading, and so is each likely fix.
The [known issues](../../docs/known-issues.md) say what a user sees, and name each test. The tests play the scripts in `tests/scenes/`.

## Health and advice

| bug | cause | likely fix |
| --- | --- | --- |
| Health is good while an unreadable header file fails every request | `gateway/src/health.rs` misses the failure of `Stored::open`, and rehearses a booking's path only at the start | Fail health while the last rehearsal has had no answer. To ignore the file could let a height go back |
| `doctor` is all `ok` with an office dead, or with a replaced peer's seats empty | `others` in `cli/admin/doctor.rs` accepts any one answer. Nothing counts the present pool's seats | Give the seats that answer, and how many can be spared, in `doctor`, `status`, a metric and an alert |
| A healthy peer says `serving: false` | `reads::status` waits 1 s for the node, which outside the pool leaves its feeds unopened for up to 3.2 s | Have the node open them first |
| Health fails just after a shard's keepers have moved | The probe in `client/src/read/keepers/probe.rs` asks the old list once, and gives up in milliseconds | Wrap its read in `persist` |
| A restarted gateway is unhealthy for a minute | `Heartbeat::has_turn` holds its heartbeat for up to 64 blocks, and the warm-up waits for that | Let the warm-up prove a height fresh itself |
| No warning of an intermediate certificate's end | `load` in `gateway/src/https.rs` dates only the chain's first | Take the earliest date |
| A dead proxy is blamed on the receiver | `Message::post` has one message for any failed connection | Name the proxy |
| `audit` calls a sound genesis damaged | `whole_genesis` adds the parser's error to its advice | Drop that error if the file's front is sound |

Health was also good while an office that could look up no name could book nothing. A gateway now [reaches its own peer without a name](../bugs/network/passing-faults-cut-a-peer-off.md), so that office books.

## Dead keepers

| bug | cause | likely fix |
| --- | --- | --- |
| Impatient readers call no roll | Only `ask_any_keeper` makes a shard a suspect, from inside the future that a caller's hang-up drops | Count a shard's silence across queries |
| Writers call no roll | A refusal for lack of room is taken for an overload | Probe the written shards after one |
| Dead peers are made stand-ins | `best_for` picks among all who count as present, as the dead do for epochs, and prefers the idle. `probe_shards` doubles its rest after every call | Rank last a peer that is silent in any shard, and reset the rest once a call has brought keepers |
| A keeper with a hung disk or an outdated release stops the roll call | `call_roll` calls only if no listed keeper has a link | Call anyway after a minute of failed probes |
| A read at a named height needs a voter | While members forward its reads, a gateway never fetches a shard's list of keepers | Fetch that list after the first forwarded read |
| A keeper that always says `TooLarge` (found by reading) | `protocol/src/node/forward.rs` believes it, asks no other, and charges 256 KiB of the member's 8 MiB a second | Believe that only from a second keeper |

## The archive

| bug | cause | likely fix |
| --- | --- | --- |
| The default limit stops the log | `archive_megabytes` is 20,000 however large the disk is | Let an office use its disk by default |
| An idle block takes 340 to 370 bytes, where 130 were reckoned | Not known. That is each office's archive after four idle epochs of 1,000 blocks, in two federations | |
| An archive that catches up passes its limit | `survey` in `protocol/src/archive/fill.rs` checks the room as it begins a volume, and up to 12 begin at once | Count what begun volumes still need |
| Former offices do not refill a lost archive | `Fetcher::catalog` asks only a vault's archivists for a safe epoch's manifest | Then ask other peers too, and prune no epoch whose archivists are mending |

## Offices and relays

| bug | cause | likely fix |
| --- | --- | --- |
| A replaced office stops relaying | The guide's `apply` makes a folder with `relay = false`, and no check misses the relay | Put `--relay` in that step, and have `revoke` and `doctor` notice an address that others name as their relay |
| Two retirements at once stop the log | `lost_quorum` reads the registry, waits 8 s for dead voters, and only then sends its change | Make the change depend on the registry that was checked |
| A relay that is lost in silence stalls the log | `until_lost` in `links/src/nat.rs` waits for the library, which pings every 15 s | Check the relay when a call through it times out |

## Reads and memory

| bug | cause | likely fix |
| --- | --- | --- |
| A later page of a range fetches other keys | `rewind_page` takes a full page of the folder, and the range is applied afterwards | Give it the range and the limit |
| A weekly series slows every later stop | `extend_index` proves one range for each day up to the last booked one | Update the index from the changes since it was made |
| Each new feed reads all upcoming appointments | The first `Portfolio::poll` reads every facility, and feeds share nothing | Skip a facility whose plan is older than the firm's claims there |
| A joining peer holds its rows in memory | `UNWRITTEN_CHUNKS_MAX` bounds each shard, and nothing bounds their sum | One budget for each keeper |
| Former members keep their memory | Over half is freed memory that the allocator has not given back. The rest was not traced | Force a collection after leaving the pool |
