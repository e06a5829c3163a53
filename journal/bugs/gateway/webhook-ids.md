# One webhook id for two changes, and two for one

**Who found it.** A record of requests that was checked against the promises, with a member's own program and a recovery in it.

| how it showed | the cause | the fix |
| --- | --- | --- |
| A visitor cancelled a visit, and took ten other days under its id. The owner's receiver dropped all ten as repeats | An id was the holder, the appointment and its sequence. A feed counts the sequence from the days that a step touches, so each claim was number 0 | From protocol version 3, a visit's id also has its height |
| An eviction of pallets was posted under a second id after a recovery | The id named the present log, and not the log of that block | It names the log of that block, as an appointment's does |

**Tests.** `a_visitor_that_uses_an_id_again_on_another_day_hides_nothing_from_the_owners_webhook`. The second fix has only the script that found it.

**The cost.** None. Ids under version 2 stay, since a gateway of release 9647447a may post the same change to the same receiver.

**A wrong guess.** To mark only claims whose record looks wrong. The visitor writes that record too.

Such a visitor's changes still each had `sequence` 0, which [has a fix of its own](../freight/one-id-on-several-days.md).
