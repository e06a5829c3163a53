# The peak at full size

## The question

What is the highest rate of appointments that 20,000 peers with 2 billion keys hold under default settings, at a p99 of 1.5 s and with no 10 s over 3 s, across epochs' edges, races, newcomers and a loss of power at a tenth of the machines? What sets that limit, and what makes the worst seconds?

One machine cannot say: it holds neither 400 busy members nor the keys, and cannot lose a tenth of its power. A rehearsal on 24 machines looks for faults in the procedure first. The run itself takes 240 machines of eight cores, since the last run's costs put 40,000 a second at 1,800 cores or more.
