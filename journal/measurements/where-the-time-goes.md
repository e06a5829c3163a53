# Where the time goes

## The question

[Earlier runs among 20,000 peers](appointments-on-many-machines.md) had leases, 500 million keys and machines that were full at 13,000 appointments a second. None followed a booking.
Under default settings and with 2 billion keys, which stage of a booking grows with the rate, which signal closes the gates, and what breaks first while cores are still idle? The answer sets the order of the next speed work.

One machine cannot say: it holds neither 400 busy members nor the keys. Those runs fit 217 cores of fixed cost and about 28 ms an appointment, and stopped with two-thirds of the cores busy.
So 20,000 a second would fill 1,200 cores, and hide any other limit. We use 200 machines of eight cores, which that rate should half fill.
A shard takes 240 MB. With 6 keepers a machine has 7.4 GB of shards on average, and the fullest about 12. The default of 20 keepers would need 25 GB on average, which these disks do not have.
