# Five finds that had no fix

A separate attempt to break the fixes of the console, invitations and backups showed each on real peers. The causes are by reading. No fix was tried then. [The stranded hold](console-said-too-little.md) and [Move](console-second-doors.md) have since been fixed.

| how it shows | cause | what a fix needs |
| --- | --- | --- |
| A running laptop or kiosk calls a closed log "Live", and its health is 200, until it restarts. Its writes are denied | A peer outside the pool learns `closed_at` only when it reads its place again, and a closing does not count as a change of place | That it does count |
| After going back to release 9647447a, a ruling that was saved and not answered is shown as failed | The old gateway refuses the field `replaces` before it looks up the request key | The version in the request key, as `harborline-first:` is |
| Confirming a hold that was just stranded says "Confirmed the hold" in green, beside a notice of the stranding | The read-back is dropped if it is stranded | To show it |
| Move gives a load a second door at one facility and time, and asks nothing | Only bookings and edits must be their load's first | The same check for moves |
| A laptop that was backed up while it waited for its sealing key never asks again once restored | A backup lacks the file `asking` | That file in the backup |
