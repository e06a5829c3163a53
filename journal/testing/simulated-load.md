# Limited cores and links in the simulation

## The problem

On 88 two-core machines, a federation's p99 passed 2 s while half of its cores were idle, and at higher rates it committed less than it was offered.
The simulation could show none of this. A message took as long whatever its size, and a job as long however many were waiting. So each change to
the data path needed many machines to judge.

    cargo run -p harborline-sim -- 1 --load --pool 16 --machines 4 --rates 4000,8000,24000,4000,4000 --seconds 6
    cargo run -p harborline-sim -- 1 --load --pool 200 --machines 88 --rates 7000,7000,7000

Each rate gets a line, and a table of what the median and the busiest member sent and received, by purpose. A test calls `Load::run`.
The oracle checks every promise meanwhile, and a seed replays exactly. A plan with no limits takes none of this code.

## The model

Peers are dealt to machines, and machines to sites 20 to 70 ms apart. Each peer has the threads and the ranked queues of the real one. A machine moves a
millisecond at a time, and shares its cores equally among the threads that have work. Its uplink and downlink are shared equally among connections. Each connection
fills its socket from its lanes [as a real link does](eased-tests-restored.md#the-simulations-links), and each lane keeps its order. A job runs when a worker takes it, and its result is held back for as long as it costs.

Timing the real code would have needed no table of costs. But a run would not replay, and the simulation remembers each signature and coding, so its times are not a peer's.
All costs are in `limits/costs.rs`:

| | of one core | from |
| --- | --- | --- |
| a message, at each end | 65 µs, and 2.75 µs a kB to send or 4.5 to receive | small virtual machines |
| checking a booking, and its signature | 5 µs, and 6.5 | a seat's profile |
| deciding it | 6 µs, and 1 for each block since its read | 7 µs when fresh, 15 at 10 blocks and 70 at 60 |
| a certificate; a fold's witness | 1.1 ms; 20 µs a kB | the prototypes |
| a message that shares another's write; handling a message; a block's fixed cost; other jobs | 5 µs; 10 to 100 µs; 4.1 ms; 0.2 ms and up | guesses |

No cost was changed to fit the runs below.

## One booking for fifty

200 seats deciding 7,000 bookings a second in one thread would take many minutes. So one simulated booking stands for `--scale` real ones, 50 unless told,
and all figures are of real ones.

**Our wrong guess** was that multiplying costs is enough. At 7,000/s that version committed only 4,000 to 5,000, and sent up to 616 kB a commit. The protocol has
rules of its own that go by bytes: how many batchers there are, when a batch is cut, when a queue is full. Those saw a fiftieth of the load, and so
too few batchers carried all of it. Now each booking is padded to the bytes of fifty, and only times, counts of messages and proofs are multiplied.

The first runs also kept the seeds' clock skew, and 16 peers at 2,000/s had a p99 of 1.2 s. With clocks in step it is 0.5 s.

## Against real machines

Real runs are of 28f5b08, with 3,000 peers on 88 two-core machines, for 25 s less the first 8. Simulated ones have only the pool, on as many machines, with seed 1,
and show the second and third spells of 8 s. Each is a single run, and took from 42 to 208 s of a busy core in the dev profile.

| offered | real, crews of one | simulated: p99 | goodput | blocks | kB a commit | cores busy |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000/s | p99 1.31 s | 0.81, 0.86 s | 2,987, 2,875 | 35, 36 | 88, 99 | 14% |
| 7,000 | 3.67 s | 1.41, 1.44 s | 6,887, 6,900 | 22, 22 | 85, 89 | 22% |
| 10,000 | 4% refused | 4.50, 4.12 s | 10,112, 9,975 | 15, 14 | 96, 99 | 32% |
| 14,000 | 27% refused | 4.57, 4.85 s | 15,906, 13,087 | 12, 10 | 74, 109 | 41% |
| 20,000 | not run | 23%, 77% failed | 14,818, 9,987 | 7, 6 | 166, 337 | 75% |

| offered | real, crews of two, a tenth lying | simulated: p99 | goodput | blocks | kB a commit | cores busy |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000/s | p99 2.25 s | 1.33, 1.58 s | 3,068, 2,956 | 28, 30 | 101, 112 | 15% |
| 7,000 | 4.65 s | 5.59, 4.46 s | 6,987, 6,800 | 11, 13 | 160, 137 | 26% |
| 10,000 | 30% refused | 6.59, 5.96 s | 10,162, 10,100 | 9, 8 | 143, 145 | 38% |

The shape is the same. Rounds lengthen with the load, the p99 passes 2 s with most of the cores idle, liars and a changing committee bring that
sooner, and past the top the bytes for each commit grow while goodput falls. **The simulation flatters**: without liars its p99 passes 2 s at about one and a half times
the real rate, and it fails at about twice. It lacks the 2,800 other peers, handshakes, and the clients' own cores, which may be why.

The first command above collapses in 12 s. Sixteen members on four machines carry 8,000/s with a p99 of 0.71 s. Offered 24,000/s they commit 1,850,
and have not recovered 12 s after the load has dropped to 4,000. That size has not been run on real machines.

## What it leaves out

- **Refusals come late.** Limits that count requests, as the client's do, see one for every `--scale`, and a simulated inbox is never full. So each simulated
  client stands for `--scale` real ones that ask that much less, which is [the harder case](../decisions/many-clients.md). A link that a peer would stop reading is still read.
- **A backlog on the links is [harsher than a real one](../decisions/many-clients.md#the-cause).** A simulated peer reads and writes every connection's urgent lane before any
  connection's bulk, one message at a turn. A real one takes connections in turn, with all that each has waiting,
  and [puts members first](../decisions/many-clients.md#turns-by-who-a-link-is).
- Of a liar's flood of questions, only reads are multiplied. Nor is the window in a snapshot, so a change of epoch is too cheap.
- A sync takes up to 4 ms however much was written, and a machine's memory has no limit.
- A message crosses an uplink and then a downlink, so a large one takes up to twice as long as it would.
