# One owner's bar denied a stop at another owner's facility

**Found by** a separate test of freight's rules.

**How it showed.** A truck was a no-show, and that owner barred its broker. For 12 hours after the visit's end, the stop could be neither booked elsewhere nor cancelled.

**Cause.** A visit that has ended can still be moved, so a stop that leaves one notes beside it that it is replaced. Seats deny a barred broker that note, and their rules are frozen.

**Fix.** A barred broker leaves the note out. What the note prevented is then refused by each party's own rules: a holder moves no ended visit that its stop has left, and an owner moves none whose holder it has barred since that visit last changed.

**Cost.** An owner that lifts a bar cannot move such a visit, and its holder must book anew. An owner of release 0.3.0, or a modified one, can still move it within those 12 hours. That gives the load a door which the stop's row does not lead to, and takes none away. Only seats that take the note could close that.

**Test.** `a_barred_brokers_stop_can_leave_a_visit_…`, in `rules/tests/stops.rs`.
