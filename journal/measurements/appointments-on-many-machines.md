# Appointments on many machines

## The first question

On 32 cores, 1,000 peers with crews of one [fill the machine](gateways-and-appointments.md) at 1,000 appointments a second, and their 200 seats take 13 cores with no load.
A pool with larger crews does not fit there at all. So one machine cannot say what 3,000 peers spend by role and by kind of message once members are off duty most of the time,
nor which size of crew is best. 882db9df was measured on 88 two-core machines, and needed half of them with no load, so we use as many.

## The second question

The first run showed a tail from cold and lying keepers, four times the payload in shreds, and machines that were saturated by their members. None of those shows on one machine.
Have the changes since removed them, and what fills the same 88 machines now?

## The third question

The 88 machines are full at 3,000 a second, with the median one 75% busy. Does a federation of 20,000 peers and 500 million keys start at all, and does it carry the same load for each core?
Its peers need 1.5 TB of memory, and the goal is stated for about 800 cores, so we use 100 machines of eight.
