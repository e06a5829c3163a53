# A resolution was shown as signed by brokers that had not signed it

**How it showed.** `resolution show` and `sign` said "signed by 4 brokers, with stake 4" of a file that two had signed. Whoever passed the file on could also change its decrees and keep the count, and so tell a broker that the others had agreed.
The log would not have taken it.

**The cause.** They counted the file's approvals, and checked none.

**The fix.** A broker counts once, and only if its present root key has signed that very resolution. A warning tells of any others. It costs nothing.

**The test.** `a_resolution_is_not_shown_as_signed_by_brokers_that_signed_another`.

**What was tried against it,** by reading: an approval that is repeated, or is under another broker's number, or is of another federation or resolution. None adds to the stake that is shown.
