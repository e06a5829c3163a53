# Bookings after the locks on loads and the keepers that leave

`scripts/appointments` ran for 10 s, three times on each commit in turn, on 12 cores of one AMD EPYC machine. Every answer was checked. These are single bookings, which take no lock. The difference is about that of [fresh proofs](../bugs/keys/sealed-under-a-lease.md) alone.

| peers | offered a second | | 9647447a | aa0a7495 |
| --- | --- | --- | --- | --- |
| 4 | 20 | median | 114–129 ms | 317–332 ms |
| 4 | 10,000 | booked a second | 9,213–9,424 | 8,101–9,012 |
| 4 | 10,000 | p99 | 326–348 ms | 913–2,261 ms |
| 16 | 6,000 | booked a second | 5,510–5,519 | 5,457–5,528 |
| 16 | 6,000 | p99 | 354–371 ms | 549–659 ms |
