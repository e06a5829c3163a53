# Keeping a forecast date, and what else shortens a loaded round

## The problem

[Members with machines of their own](../measurements/a-members-limit-with-instalments.md) stopped at about 26,000 bookings a second, since only 11 to 16% of full blocks were [begun before their proposals](deciding-ahead.md). Below that rate, leaders on starved machines set the p99.

A block's verdicts and rows depend on its date. A leader gave up the date that it had forecast once that was a third of a round too old, or in the future, and three misses in eight turned deciding ahead off.
Rounds were then longer and less even, so forecasts stayed wrong. [Keeping an old date](even-payloads.md#options) had been the fastest option before, and was turned down because terms are judged by dates.

## The choice

- **A header has two times** from version 4. The date is the forecast one. `delay_ms` says how much later the leader would have dated the block, up to 800 ms. Like the nonces, it is added once the block is decided, and terms take it in with the next block. A header's age, and when the next proposal is due, count from the two together.
  Pacing by the date alone failed the test of large writes among four offices, probably since a long round was then followed by a burst of quick ones. The simulated figures below are from before that fix.
- **Seats stop guessing only after five misses in eight.** Forecasts at first also erred early, by up to 400 ms, since a date in the future cannot be kept. That [gained nothing](#under-the-load-tests), and was taken out.
- **A leader proposes on its parent's header.** It used to wait until it had applied or decided that block, which on a slow machine held up a round by 260 to 370 ms. A leader that was a seat gets no delta, so collectors send it the header.
  That holds only for a parent of 16 transactions or more. We added that for the same test, which it did not mend. It spares light blocks the extra messages, with which two tests of large pools missed their limits narrowly. The figures below are from before that limit.
- **Pages are granted apart.** Granting was the largest serial step of deciding, at about a fifth of the work. A page whose transactions all only take, keep to it and contend for no key is now granted on any core. Test builds grant each small block both ways, and compare.
  A take looks for a pause only if the window has one, and contention is found once for a payload, and not also for each instalment.
- **Rows are capped since the read.** A client relies only on its signer adding at most 2,048 rows to a page from its read to its commit. Version 4 says just that, and allows 8,192 in a window. Weight bounds the window's memory, as before. A flood reaches the 16,384 rows that readers count four times sooner.

## What each gave

Simulated figures are virtual p50/p99s in ms, from `harborline-sim SEED --load --uneven --literal --scale 90`. The options were temporary switches in one build, which had no brake on guessing, and forecast 200 ms for each round.

| case | before | kept dates, and proposing on the header |
| --- | --- | --- |
| 24 members of 4 cores, the second 5 s at 19,000 a second, seeds 1 and 2 | 2,466/3,765; 1,928/3,022 | 1,935/2,620; 1,371/1,738 |
| the same: booked a second | 15,372; 15,930 | 15,390; 17,208 |
| the same at 4,000 and 10,000 a second | | the same to the millisecond |
| 400 in crews of two on 100 machines of 8 cores, four spells of 3 s at 14,000 after one at 4,000 | 1,860/4,101, 1,991/2,446, 1,743/2,120, 1,634/2,006 | 1,728/4,864, 1,732/2,379, 1,140/1,711, 836/1,338 |
| the same: blocks in each spell | 9, 8, 7, 7 | 10, 6, 10, 11 |

So a backlog that used to last now drains. That is one seed among the 400, and such runs are chaotic. None of this ran on many real machines.

With `--starved 4` among 24 members of 8 cores, at 10,000 a second and two-fifths of the usual prices, the mean of two seeds' last 16 s was 440/821 before. It was 424/813 with kept dates, and 401/669 with proposing on the header too. Both of those also sealed by the first rule in the next section.

| on real cores, one run each | before | after |
| --- | --- | --- |
| `budgets 8000 1024 3 32 4 1`, side by side: decoding and deciding on four threads, µs | 10.7 | 9.6 |
| importing 5,500 rows for one day, with two peers on a busy machine | 28.9 s | 8.8 s |
| 4 peers on 12 cores at 12,000 a second, twice: p50/p99 | 428/815; 418/1,057 | 442/946; 391/872 |

**The aim of 14 µs on one core is not shown.** The parent took 23 on a busy core, and the changes remove about a twentieth of that work by its profile, which is flat: runs 33%, judging alone 17%, granting 15%, and the new state 10%.

## What failed

**Sealing by what the steps take** (9656fbc6). We guessed that payloads were sealed 50 ms too early at a light load, and too late at the limit.

| a seal's head start | result |
| --- | --- |
| the leader's own time to seal, spreading and deciding, less half of a round's spare time | At 10,000 and 20,000 a second, within 5 ms of the old rule at the p50: seats spend those 50 ms deciding ahead. Among the 400 it once kept 707/941 from the first spell. But with two-fifths of the prices, at 30,000, it fell to 1,099/2,202 where the old program kept 594/885 |
| the same, less all or one and a half times the spare time | No better at a light load, and 572/961 and 585/908 at 32,000 against 528/756 |
| spreading and deciding alone | 616/958 at 30,000 among the 400. At 14,000 it ended at 747/1,040 |
| that or the old rule, whichever is sooner (f48a0112) | It ended at 763/1,241, against 836/1,338. That is within chance, and it needed another message |

With the lower prices the limit was a leader's checking: one that is behind does not seal until its round begins, and goes on taking parts meanwhile. [A second job](#under-the-load-tests) was the remedy.

**Resigning** (9656fbc6). A leader that was slow to seal set a flag, which ended its term, within a budget that left liars under twice their share. After two slow seals in four, the starved case above went from 401/669 to 379/547.
But each resignation costs two trials, and with a tenth lying a skip costs more than a starved leader does. Made cautious enough for that, it gave 480/780 against 489/783. A batcher's flood could also make a healthy leader resign.

**Deciding ahead at the highest urgency** gained nothing, as before.

**Fewer checks of certificates were not built.** By reading, keepers open feeds only when asked, a peer and its gateway share what they have verified, and an index is checked with its header. What is left is members' checks of indexes, and [what was turned down before](fixed-cost-by-role.md#not-built).

**A simulation of 400 members at 30,000 a second takes 10 to 14 GB.**

## What was tried against it

A review by reading found no split verdict, and these, which are fixed:

- A floor on spans was stored with the times, so a false delay carried on to every second block and hid its leader's own lateness. Only the sample has the floor now. This has no test. A liar can still frame its neighbour, as it could by its date.
- Forecasts that counted on rounds of 200 ms were all dropped once rounds took a second, and with no brake every block was then decided twice.
- Old dates used up the 2 s that a read index allows its header.

## Under the load tests

With [the waitlist](waitlist.md) beside this work, three simulated tests missed their limits. We suspected the pacing above, and **were wrong: with all of it off, the means were the same.** Two of the tests had passed by the luck of their seeds.
The options were temporary switches. A cell is a mean, with the number of seeds in brackets.

- **Overload** is the goodput in `five_times_capacity_keeps_goodput_piles_nothing_up_and_leaves_no_trace`, which wants over 8,100 a second. One run is good to about 300.
- **Tail** is the last p99 in `one_skipped_round_at_four_fifths_of_capacity_leaves_no_lasting_queue`, which wants under 1,000 ms. One run is good to about 130.
- **24 members** is the first table's case, with rates of 4,000, 10,000 and twice 19,000: booked a second, and p50/p99, in the last 5 s.

| option | overload | tail | 24 members |
| --- | --- | --- | --- |
| as merged | 7,840 (2) | 1,042 (8) | 18,410; 922/1,355 (3) |
| all of the next five together | 7,990 (2): 8,492 and 7,494 | 1,050 (4) | 15,460; 2,738/3,986 (1) |
| pacing by the date alone | | the same runs as merged (4) | |
| a brake at three misses | the same run as merged (1) | the same runs as merged (4) | |
| dates are not kept | | 1,143 (4) | |
| no proposing on the header | 7,980 (2) | 1,103 (4) | 16,400; 1,654/2,274 (2) |
| **forecasts do not err early** | 7,840 (2) | 1,020 (8) | 18,810; 901/1,386 (2) |
| deciding ahead at the highest urgency | 7,210 (1) | 1,009 (4) | |
| a delay keeps to the parent's beat | 7,530 (1) | 1,091 (4) | |
| a leader that is behind seals after two jobs all the same | 7,960 (2) | | |
| or after one | 7,930 (2) | 1,050 (8) | |
| a leader takes no parts once its seal is due | 7,180 (1), with the beat | 1,103 (4) | |
| seals come sooner by half of the time to spread | 8,100 (1) | 1,083 (4) | |
| or by half of what rounds take over 200 ms | 8,120 (1) | 1,052 (4), with the beat | |
| a payload stays open for 120 ms | | 1,095 (4) | |
| **a second job while 128 KiB waits** | 8,640 (3) | 1,014 (6) | 18,160; 965/1,433 (2) |
| the same while 512 KiB waits; or also a third job | 8,550; 8,490 (3 each) | | |
| a second job, and a proof is late after 250 ms | | 876 (6) | |
| **a second job, and a proof is late after 200 ms** | | 765 (6) | |
| **the program as it is now** | 8,630 (seeds 2 to 4) | 777 (8), and 844 at most | 17,780; 979/1,452 (3) |

The rows with a second job also have the smaller third try that is described below. Among 24 members the result is 3% fewer bookings than as merged, which is less than seeds differ by.

**No guess was wrong** in the rounds that we read of one traced run of each test. So neither the brake nor ending wrong guesses early can matter there, and the brake stays for its argument about liars.

**A leader checks in two jobs while it has a backlog.** In the overload's trace, leaders were behind for twenty rounds in a row, and each sealed only as its round began. One job has one thread's share of a machine that reads have filled.
A lying batcher can now waste two jobs before it is shunned. This was not timed on real peers, where two jobs may delay other urgent work on a machine with few cores.

**With a read index, a proof is late after 200 ms.** The 300 ms were [chosen](shared-freshness.md#the-load-tests) when a proof took a block. Under that load proofs were then always late, so no booking waited, and the p99 was about 700 ms.
The index probably made them just prompt enough to be waited for. The price is as it was: while proofs are late, a booking that loses a race sends a second transaction. That now begins at a lower load, and **we still have not measured it.**

**A carrier's third try is smaller.** `folds_keep_up_with_few_spare_witnesses_though_some_seats_never_sign` came to 80.6 seats a fold, against 80. Two folds of 48 had lacked a few signatures after two tries, and then went to 40 more seats.
The third try now goes as far as 93 seats, from where a fourth still passes any row of faulty ones. That saves only about one seat a fold, so this test stays near its limit. We ran no other seeds of it.

### Two changed tests, as a second reader saw them

- `a_stall_of_three_seconds_at_seven_tenths_of_capacity_refuses_no_one_and_costs_under_eight` is **an honest expected failure, and weaker than its first draft.** The bound of 8 s for the slowest caller was a new aim, which the system missed on some seeds.
  Its limit, seed and load were kept, it has a known issue, and it still fails if anyone is refused or the stall's p99 passes 8 s. Nothing bounds the slowest caller now. It meets the aim on its own seed today, which is no fix. The bound has since been made strict again, and the known issue stays for other seeds.
- `a_flood_is_capped_for_a_window_and_takes_no_room_from_others` is **as strict about the rule.** It makes the same checks with the same 2,048 rows, on version 3 at the real cap and on version 4 at four times 512, so it pins that factor from both sides.
  It does not show that a shard has room for others beside version 4's real 8,192 rows. By its own comment, a shard that has not been folded fills first.
