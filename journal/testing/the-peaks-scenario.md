# The peak's scenario, on many machines

## The problem

A run among 20,000 peers can be afforded once, and must have races, a newcomer, and a tenth of the machines losing power, with every answer checked.
[Earlier runs](../measurements/where-the-time-goes.md#what-went-wrong) lost time to founding, to one starved machine and to the read-back. None had a caller that outlived its gateway.

## What we chose

| trouble | choice | what else we considered |
| --- | --- | --- |
| A broker's gateways were all on one machine, with its driver | A number of hosts that shares only a factor with the brokers, so two machines have each broker's gateways. One drives both | Moving peers between machines needs a new layout in `dev`. Spreading a broker over seven machines would leave eight drivers in all |
| Gateways listen only on loopback | `dev` passes connections on, and dies with its machine | TLS and a token for each of 10,000 gateways would be the real thing, and would add minutes of set-up |
| A machine that loses power closes no connection, so a call waited out its minute | TCP keepalives every second, and a health check once a gateway has answered nothing for 4 s. A lost gateway is left out until its health check passes | A timeout for each call would also repeat calls that are only slow, and so add load in an overload |
| A starved driver spoiled the check | The less starved machine of each pair drives, and only drivers check. Others get 30 s of grace | |
| The summary came only after the read-back | It comes when the load ends, and `--again` checks from the files | |
| 46 of 200 machines failed to fetch the genesis file from one voter | Each asks the voters in an order of its own, until one gives it | |

## The read-back

It read 25,000 bookings a second while the machines were half idle, which would be 16 minutes for ten minutes of the peak. Each broker read four days at once, though it has seven gateways, and the busiest facility spreads its bookings over hundreds of days.
Each gateway now gets four short lists at once, or one long one. The window that guards against overload also narrowed for any list that took 8 s, which at the peak a long list does by itself, so it now allows for the length.

The same lists are read and judged as before. At the peak a broker has about 770 days, of which 15 have over 100 facilities.
Two brokers with seven gateways each read 413 short lists from one federation of 21 peers with `--site-delays`, alternately with the old driver: 14.2 and 15.6 s before, and 3.3 and 3.6 s now. That was a debug build on a busy machine. Long lists were not timed, nor anything at size.
Reading by facility would need far fewer proofs, but would no longer check each holder's own copies of its claims, so we did not.
