# Measuring real appointments

## The problem

Every published rate was of plain keys through the client library. A throwaway HTTP driver showed that 882db9df takes 1,750
appointments a second where it takes 36,000 plain bookings, so the benchmark said little of the main job.

## Choices

| question | chosen | the other option, and why not |
| --- | --- | --- |
| How to send | HTTP through each broker's gateways | The `freight` crate in `bench`'s process would leave out the gateway's HTTP, and could drive only its own release |
| Dates | Days from a first day that `bench` chooses and records | Fixed dates go stale, since nothing can be booked in the past. Dates from the generator's clock would give one seed many traces |
| Keeping 95% booked | Each facility's requests are spread over a number of starts in proportion to its traffic over its doors | With one horizon for all, Zipf traffic fills the busiest facilities while the rest stay empty, so the share that is refused changes with the rate |
| Finding overlaps | By the heights that confirmed each booking, move and cancellation | The final read-back alone misses a double booking that is later moved or cancelled |
| Judging "taken" and searches | By the calls' times, with a second of slack between processes | A "taken" has no height |
| Brokers with no honest gateway | Another broker of the same part stands in | Dropping their requests would lower the load as liars are added. A stand-in from another part would read back while that part still books |
| Splitting the check | By facility or run | No promise spans two, so the slices need no last step together |

## Numbers

All are single runs on 4 cores of a busy machine, with 4 peers unless stated, and all but 882db9df's peers were development builds. They show that the tool works, and are no results.

- Against a stub that answers after 300 ms, `bench` offered 20,000 a second through 4 gateways and through 2,000. It took 76 µs of CPU
  for a request in both, and added 5 ms to the median. The p99 was 700 and 412 ms, with the stub on two cores. `check` took 1.8 s for those 200,000.
- 882db9df at 300 a second booked 95.8%, for 5,900 µs and 35 KB each. The throwaway driver had found 5,400 µs and 43 KB.
  At a light load an appointment's median was 3.5 times a plain booking's, against 3.6.
- In the worst of three races, 882db9df had winners in 13 blocks for doors, and in 93 for pallets, where the last answer took 33 s on those cores.
- Pausing 4 of 10 peers for 7 s, with 5 s of patience, left 261 of 1,105 operations unknown, and the history passed.

## Wrong guesses

- The light run first sent its plain bookings with the driver. That cannot read a newer release's genesis file, so the peers' own program sends them.
- The first limit on connections was a fixed 6,000 for each gateway. A gateway gives a token only an eighth of its limit on open files, which is 2,500
  where that is 20,000. The limit now follows from that. So 4 gateways there hold 9,000 calls, which is 10,000 a second only while the mean wait is under 0.9 s.
