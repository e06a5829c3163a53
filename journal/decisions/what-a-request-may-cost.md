# What one request may cost a gateway

A gateway shares its process with a voter. In release 0.3.0 a request was charged for its body, or a read for all that it had ever fetched, and nothing stopped it once it had begun.
Separate tests at the limits of load and data showed a search that aborted an office of 4 GB, 200 dry runs of 4 KB that took over 2 GB, and a calendar that had other tokens' bookings refused.

## The design

| what | rule | where |
| --- | --- | --- |
| memory | Every request, and not only a read, is charged to its token for what it holds. That is what it has fetched, less what a finished step has let go (`in_passing`), and what it has reserved before expanding (`reserve`) | `client/rpc/meter.rs`, `gateway/memory.rs` |
| refusal | The gateway drops the request's future, unless that has sent a transaction. So no layer between needs an error for it | `paid_while_made` |
| long answers | One `Listing` reads every list by strides, at one height, and stops when its page is full. The gateway sends each piece before it reads the next | `freight/ops/listing.rs`, `gateway/long.rs` |
| threads | A request that has computed for 20 ms moves to a second runtime, and a batch begins there | `gateway/workers.rs` |
| time | Each step has the client's patience, and a loop that may make no progress has a deadline. A list that keeps getting further goes on until its caller leaves | `Seen::follow` |

The Python client has no tokens to share among, and gets the strides and the deadlines, which are in freight.

## Options that were not taken

- **A ceiling on one read.** A firm with a year of appointments would get no search, calendar or CSV.
- **A fixed number of days a step.** One day suits 5,000 appointments a day, and costs a small firm 69 rounds of reads for a calendar. Doubling the step reads weeks at once when dense days follow empty ones.
  A stride asks for one proof of the rest of the range, and ends at the last whole day in that. A small firm's proof is complete, and is cached for the read that follows, so it pays no further round trip.
- **A new height for each step.** An appointment that moves to an earlier day is then missed. A snapshot already outlasts the heights that keepers hold, since later rows of claims show the earlier ones.
- **A cursor that carries its height,** to make pages exact. A later page would no longer reflect writes that were confirmed before it was asked for.
- **A list of slow routes.** Rivals' rows decide what a look-up costs, so the lane goes by measured time. Only a batch is named, since it may unpack a workbook before it first waits.
- **Charging a transaction's own reads.** Thousands of bookings at busy facilities would be refused for memory that admission already bounds.

## Costs

A booking pays one small allocation, two readings of the clock for each time that it is woken, and a look at its token. A peer has up to as many more threads as its gateway had.
A dense range's copies are fetched twice, or four times for a calendar, and its days are read one after another. An owner's list of more than three days takes one more round of reads.

Seconds by HTTP, as the median of three calls in each of two runs, for release 0.3.0 and then this design. Both were debug builds, of four peers on four cores of a very busy machine, with 40 days at ten facilities.

| | among 2,000 | among 20,000 |
| --- | --- | --- |
| a day's list | 0.04; 0.04 | 0.04–0.05; 0.06 |
| the calendar | 0.09–0.14; 0.17–0.20 | 1.1–1.2; 1.6–2.1 |
| `visits.csv` of all | 0.11–0.12; 0.15–0.16 | 1.0–1.2; 1.6–2.2 |
| the stranded list | 0.06; 0.06–0.07 | 0.5; 0.8 |
| an owner's first page | 0.04; 0.04–0.05 | 0.08–0.09; 0.11–0.16 |

So a long answer takes up to twice as long. In return, in one run each:

| | the peer's peak before | and now |
| --- | --- | --- |
| a first search that finds nothing, among 225,000 | 1,700 MB | 331 MB, in 42 s where the first report had 9 s |
| a calendar of 290,000 events | 2,056 MB | 416 MB, in 39 s, and none of 793 bookings was refused meanwhile |
| 200 dry runs at once | over 2,100 MB | 273 MB, and 192 of them were told 503 |

## What is left

- The stranded list still reads every upcoming appointment, and is answered whole, since it is sorted across time zones. A day's list is read whole too.
- The index's own task, feeds' polls, webhooks and a sync's rows are tasks of the quick lane, and only the last are charged to a token.
- Strides are not read ahead. To read the next while one is answered would win back some of that time.
- Tokens do not take turns in the slow lane, so work that never waits can hold up other tokens' batches and long answers.
- A request moves lanes only when it next waits, so one long replay still holds a thread of the quick lane.
- A bulk eviction at a page that a slow list has yet to read can fail that list, since the page no longer shows its earlier rows.
