# Lost instalments cost rounds

**How it showed.** `instalments_that_are_lost_are_fetched_and_cost_no_round` loses every shred of an instalment until a seat has asked for it. Seven simulated peers saved every write, but skipped 2 or 3 rounds.
In each of three such rounds, the leader and three others had the payload, and a quorum needs five. Two had it about 120 ms after the proposal, and one just after the first resend.

**Cause.** A leader answers two seats directly between resends. It sent a wave through other relays only once *unanswered* askers held 67 seats, which is three of seven members.

- Seats ask at different times, from 90 to 330 ms after the proposal, because each goes by how long payloads have lately taken to reach it. So three were seldom unanswered together before a resend cleared the list.
- One payload would still get through, since the resend's new budget serves a third and a fourth seat. But each instalment has its own budget, which goes to whoever asks for that one first, and a seat needs every instalment.

The times and the counts are from the seats' logs. That the budgets went to different seats is inferred from them.

**Fix.** For an instalment, all who have asked since its last wave count towards the 67 seats, answered or not. So the third of seven askers brings the wave. Liars alone still hold too few seats to call for one, and no wave is sent while the budget lasts.
The last portion keeps the old rule, under which the runs with 66 faulty seats were measured. The new one was not tried there.

**Wrong guess.** That the skipped leaders were on trial, and so had less time. None was.

**Test.** The same test asserts again that no round is skipped.
