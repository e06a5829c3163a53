# The last checks of release 0.2.0

These ran on 4717d761, on one machine that was also running the whole test suite. Only the console, tests and documents have changed since.

## The simulation

Of 2,000 new seeds from 940001, about 1,000 were run, on a build from just before the last changes to freight. Three failed, and none was looked into. None lost data or answered wrongly. [They were looked into later](three-seeds.md).

| seed | peers | how it failed |
| --- | --- | --- |
| 940252 | 12 | No new client catches up, though the log goes on, while the founders are replaced |
| 940423 | 22 | The same |
| 940668 | 12 | A peer is still mending height 242 when the wait for it ends |

## The outside check

With seed 4127, `keys-4` said that a move was skipped though its booking was there. The record shows that an unanswered move had lengthened that booking, and such a move is documented as skipped.
The checker lacked that rule, and now has it. No one else has read that change.

## The scripts of earlier finds

Of 118, 114 hold and four cannot tell. Three of the 114 give `backup restore` the `--key` that it now needs.

## One failure under load

`brokers_with_two_thirds_of_the_stake_recover_every_confirmed_booking_and_fewer_cannot` failed once, while the load average was about 120 on 32 cores: 49 requests failed, and the median took 2 s. Why they failed was not read.
