# Faults at the gateways

## The problem

`torture` had passed 88 faults and 430,000 operations on 28f5b08 while two wrong answers were there to be had. A move through one of a broker's gateways
could leave a booking that was just made through another, and a gateway that had lost its disk could go back in height. All of its load went through
the client library, with one client for each broker, and each client lived as long as the run. Such a client has always seen its own last write. Both faults need a reader that has not.

## Judging answers that do not show their reads

`check` replays attempts, each with its read height, reads and writes. A gateway's answer has only a result and a place in the log.

| option | |
| --- | --- |
| have the gateway report its attempts | The test would take the gateway's word for what it read, and the first fault is one of reading. Not built |
| make up the attempts that an answer implies, for `check` | A passed-over choice, a "taken" with no height and a lost answer have no read height, so each needs a new rule there. Not built |
| **take the writes from a verified watch, and hold the answers against them in both directions** | Chosen. Nothing stays in doubt, since the log says what became of a lost call |

Every confirmed write must be in the log, whole, and every write in the log must be some request's. So a watch that missed or invented a change would fail the run too.
The callers' types follow the OpenAPI document, and the judge the documents' promises. Neither was written from the client's code.

## Several gateways for a broker

Founding with fewer brokers gives each more seats. With 16 peers of 8 brokers, one liar uses up the 66 that may be faulty, and no disk could be wiped.
So `--gateways` enrols *spares*, peers that write and keep rows but never vote. They can lose their disks every few seconds. Their steps are drawn last,
so a seed's other faults stay as they were. A spare is also one more keeper, which makes the loss of a founder milder, so the flag is off unless asked for.

## Making the faults show

Each row is one run on 28f5b08's peers, with three gateways for each of two brokers. The runs at 4 peers had 50 s of load, and those at 16 about two minutes.

| what was added | peers | a move left its old slot | false "taken" or "skipped" | reads that went back |
| --- | --- | --- | --- | --- |
| spares are deafened, paused, rolled back and wiped, each by itself | 4 | 2 | 1 | 0 |
| a spare restarts while clients reach only it and one lagging spare | 4 | 0 | 0 | 0 |
| all spares and one founder lag; some programs come back to one gateway after a pause | 4 | 0 | 3 | 2 |
| the same | 16 | 3 | 6 | 0 |
| a quarter of the founders lag | 16 | 1 | 14 | 23 |

The last run was cut short by a full disk, after the gateways' answers had been judged.

We guessed that a wipe alone would send a gateway back. It did not: 1,321 of the first run's 1,334 reads were of the newest height that anyone had shown,
because a new client soon finds a keeper that is up to date. It has to be unable to. Our second guess, a lagging spare, failed because the restarted gateway
then answered nothing until the cut healed. A new client needs a founder to lead it through the epochs, and among 16 it did not find the only one in 3 s.

## The result

With [both faults mended](../decisions/wrong-answers.md), `harborline torture --peers 16 --liars 7 --seed 8 --gateways 3 --epoch-blocks 30 --burst 2000` passed. It ran once, on f8c1554's peers in a
development build on four cores, and had passed once before with only those mendings. All 16 kinds of fault struck, and 134 steps more struck the spares.
Gateways gave 1,594 "booked", 748 "done", 685 "taken", 21 "failed" and 2,129 reads, and 759 calls got no answer. The other loads made 56,407 operations.

## What it does not do

It does not run with `--churn` or `--destroy`, and calls no watch, history or receipt over HTTP. "Taken" and "skipped" without a request key pass if they were true
at any height that the gateway could have read at, since the documents promise no more. No gateway's clock is wrong.
