# Two releases give one revision two versions

This can no longer arise between two running gateways, since no release after 0.2.0 [serves beside 9647447a](../../decisions/dropping-old-programs.md). The expected failure below went with that.

**Found by** a separate test of views and feeds.

**How it shows.** An appointment is booked after a recovery, and this release edits its load. From then on, a `version` that was read through 9647447a gets 409 here, and the reverse.

**Cause.** [The load is part of such a version](lost-version-was-taken.md), and 9647447a leaves it out.

**Why it stays.** The version that 9647447a gives is the very number that a lost revision with another load had. To take one is to take the other, and that cancelled the wrong load. A refusal changes nothing, and ends once a broker's gateways run one release.

**What was done.** The refusal said that the appointment had been changed. It now says that it cannot tell, why, and what to do.

**Tests.** `the_refusal_of_an_earlier_releases_version_names_its_cause`, and the expected failure `an_earlier_releases_version_names_an_appointment_that_was_edited_since_a_recovery`.

**No gateway can do better.** Take two pasts. In one, 9647447a gave the version for the present revision. In the other, it gave it before the recovery, for a lost revision with another load.
The kept log and the request are the same in both, byte for byte, and the second must be refused. The reverse refusal is made by a released program.
