# Seats asked five times a second for a certificate that no one had

**Who found it.** A separate look at a simulated run that seemed to hang.

**How it showed.** In a long stall, a liar proposed a parent that no certificate justified. Up to 4,296 useless answers, of 51 MB in all, were sent in one round among 11 machines.

**The cause.** The gap between questions was always 200 ms.

**The fix.** It doubles after every three questions, up to 3.2 s, and starts afresh with each round and each certificate that is learned.

**The cost.** A seat that has asked in vain for nine seconds may be 3 s later to ask again.

**Test.** `sim`: `seats_ask_ever_more_seldom_for_a_certificate_that_no_one_has`. A seat asked 302 times in a minute before.
