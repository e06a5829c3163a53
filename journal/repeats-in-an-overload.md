# What clients repeated kept an overload up

Simulated figures are of `harborline-sim SEED --load --pool 16 --machines 4 --seconds 5 --outsiders 84 --clients 100 --literal`, at 7,333 bookings a second, then 33,000 for three spells, and then 3,666.
Real ones are of outside/keys/cases/refused_after_overload.py with a debug build, on six cores of a busy machine. Each figure is of one run.

## How it showed

[5,000 simulated clients](many-clients.md#thousands-of-clients) stopped the log, and it stayed stopped for ten seconds after their load had fallen to a third of capacity. With the real peers' turns put into the simulation, the log moved,
but **nothing was booked in the 20 s for which we looked**. A member then sent more in answers to reads than it had in the overload.

## The cause

A client's bounds on repeating itself were each for one client, and by the clock. It asked a second keeper after a third of a second at most, and one more at least every two seconds. It resent a transaction every 350 ms, and always let eight operations read.
Once every answer was late, 5,000 clients' repeats were alone more than the peers could answer, so every answer stayed late.

## The fix

While two of a client's last three answers were late, it leaves four times their middle time, and at most 10 s, before it asks another peer the same question. That is also the gap between the resends that have nothing to show for a loss.
One question in each gap may go on early, to find out a peer that is slow on purpose. If the client has had a prompt answer within a minute, the lateness is not distance, and its window for reading may shrink to one. No message has changed.

| seeds 1 to 6 | before | after |
| --- | --- | --- |
| goodput in the overload's last spell | 0 | 1,950 to 5,210 |
| blocks in the first 10 s after it | 0 | 20 to 36 |
| refused or failed, from 5 to 10 s after it | 87% to 99% | none in two seeds, and up to 13% |
| likewise, from 15 to 20 s | 13% to 38% | none |

`an_overload_from_thousands_of_clients_is_not_kept_up_by_what_they_repeat` holds it, beside the tests of `Lag`.

**The price.** Amid late answers, a question to a silent peer can wait for 10 s where it waited for 2, until two prompt answers have come. A transaction that was lost can wait as long for its resend.
A client whose every answer takes over half a second always has such a gap. After a stall, reading may open from one operation and not from eight, which is three more round trips.

## What is left

**In the simulation,** the first five to ten seconds are still lost, since no batcher sees the queue on the links. So goodput misses its aim, and in four seeds of six refusals outlast the overload by over 5 s.
The test of that now counts failures too, and has a second seed: with turns and without this fix it would have passed, with nothing refused and nothing booked.

These were tried on a draft of the fix, and not kept. Turns were modelled by reading and writing every peer's link before any client's:

| | goodput in each spell of the overload | refused from 5 to 10 s after it |
| --- | --- | --- |
| turns, without the fix | 1,080, 1,460, 220 | none, and all failed |
| turns, and busy to a broker that has waited half a second for its turn, without the fix | 740, 1,400, 40 | none, and most failed |
| turns, with the fix | 1,430, 2,000, 3,490 | 2.7% |
| turns, and busy to such a broker, with the fix | 1,050, 6,000, 7,860 | none |

The last is what we would do next. It still misses the aim for goodput, and was not built for real peers. Slowing a client's questions for the tip, and keeping a stuck read's place for longer, gained next to nothing.

**On real peers** the case has two other causes, and this fix removes neither. With it, refusals lasted 13 s, and 10 s with the peers confined as below. As much was committed as before.

- **The case's overload does not end when the case says.** The load's hundred threads get under two cores between them, and each checks every block's certificate. In two runs, `bench` took up operations 24 s and 27 s after they were due,
  and was still refusing the overload's own at 32.6 s and 31.4 s, where the case takes it to end at 15 s. The last refusal of all came within 0.2 s of that. The case is unchanged.
  One as strict would keep its rates and limits, and confine the peers to two of the six cores. The last of the overload that `bench` itself refused was then at 15.0 s.
- **A surge is let in before any batcher says busy.** So confined, the peers were offered about ten times what they could take. Some 35,000 bookings were still under way when that ended, and a heavy client had thousands set aside,
  which go before its new ones at one broker's share. Refusals lasted 8 s. At 11,000 a second, about two and a half times what was committed, they lasted under 5 s.

Letting new operations go before those set aside, once fewer came than ended, was tried together with keeping the reading window shut through a silence. Refusals lasted 7 s, and the slowest booking took 33 s where it had taken 27. That was undone.
A smaller first window cannot be the fix: until its first answer, a client cannot tell whether it is alone in a slow federation, where it must refuse nothing, or is one of a hundred in a full one.

Whether the turns for links made refusals last longer was not measured. Three runs of one build had from 8 s to 18 s of refusals, so a few runs could not tell.
