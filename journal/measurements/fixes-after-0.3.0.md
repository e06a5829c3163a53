# What the fixes to release 0.3.0 cost a booking

Release 0.3.0, which is b5df0063, was raced against 19d8ffa7 on a 32-core AMD EPYC machine that did nothing else. The two ran in turn, three times each.

```text
scripts/appointments 15000 --peers 4 --cores 0-11 --seconds 10 --extras light
```

A cell has the three runs in order, or their range.

| case | figure | b5df0063 | 19d8ffa7 |
| --- | --- | --- | --- |
| 15,000 offered a second | p50, ms | 328, 385, 330 | 387, 375, 377 |
| | p99, ms | 631, 688, 623 | 655, 635, 631 |
| the light load | p50, ms | 147 to 159 | 144 to 155 |
| | p99, ms | 346 to 412 | 297 to 381 |
| the whole command | CPU as the host measured it, s | 153.9 to 160.3 | 157.8 to 159.3 |

The p99 under load and the CPU are inside the release's own range, and the median CPU is 1.6% higher. The light load is no slower.
The p50 under load is higher in two of the three pairs, and its median rose from 330 to 377 ms. One of the release's own runs had 385 ms, so three runs do not tell whether that is a cost or noise.

**Not measured.** The booked rate was not captured, so this does not show that both booked as many of the 15,000. Later commits were not raced. The command sends no sync, batch or long list, and each of those fixes has its cost in its own entry.
