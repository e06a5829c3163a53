# The last checks of release 0.3.0

## The simulation

This range was written down before any of its seeds ran: **970,001 to 972,000.** Seeds of over 16 founders take most of the time, so the others run first, and the larger ones for as long as the machine is free.
Should fewer than 2,000 have run by then, the seeds of up to 16 founders from 972,001 on make up that number.
