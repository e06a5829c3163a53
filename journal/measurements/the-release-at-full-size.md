# The release at full size

## The question

[The last run](the-peak-at-full-size.md) held 10,000 appointments a second narrowly, while half of the machines that lost power stayed down, and booked at most 20,400. Since then leaders check in two jobs, a job's own thread works on its parts, a round has a last read index, members try out the next batchers, and a restarted gateway warms up. None of that has run among 20,000 peers.

What is the highest rate that the release holds there, under default settings, with every machine coming back? To hold is to have a p99 of at most 1.5 s, no 10 s over 3 s, nothing refused, races within 3 s, a newcomer within a minute, and a complete check with no violation. What is the most that it books, and what sets that limit?

One machine holds neither 400 busy members nor the keys, and cannot lose a tenth of its power. A rehearsal on 24 machines first asks whether all machines that lose power come back despite churn, whether their gateways' warm-up ends, and whether the edge and the return cost less. The run itself takes 240 machines of eight cores, as the last did, so that the two can be compared.
