# Following the guides let a revoked thief back in

Found by a separate test of the operator's tools, and by an audit of the journal's admissions that was then tried on real peers.

## How it showed

| the firm did | the thief then |
| --- | --- |
| restored the stolen laptop's backup, and ran `join` there, as `doctor` advised | cancelled an appointment, and read later loads after the next `grant` |
| gave `enrol` the stolen peer's old card | had the new sealing key at once |
| recovered the log with a loss that included the `revoke`, and signed with the same root key | read a later load's private rate, and cancelled it |
| ran `revoke` after the thief had enrolled a second peer with a code | was granted the new sealing key at that peer, which `revoke` did not name |

A retired laptop that joined again as a kiosk also kept its sealing key, and showed new loads.

## The cause

Nothing remembered a theft. The registry forgets a revoked key, and does not record which code enrolled a peer. `join` sent the card of whatever folder it was given, so that a run which was cut short could go on.

## The fix

- **`join` enrols only keys that it has just made.** A file marks the folder until the enrolment is saved, and no backup has that file. Any other folder must be enrolled already. `apply` refuses a folder that was enrolled and is not now.
- **The root key notes a theft beside itself,** before the order leaves, and takes the note back if the order is refused. `sign` refuses a genesis that enrols a noted key.
- **The root key flags keys in the log,** before it replaces the sealing key: the stolen one, and every writer that joined after it and that the operator has never named. Siblings and every grant pass those over, and `enrol` refuses the stolen one.
- **A note with no flag is an unfinished revocation.** `grant`, `revoke` and `rekey` finish it. That covers a command that was cut short, a recovery that lost it, and a `revoke` in a closed log.
- `--reinstate` is the one way back. `join` has it too, since `enrol` reads rows, and a dropped peer may have the last copy of those. `enrol` also wants it for a key that has a grant and has left, since release 0.3.0 flagged nothing.

| option | why not |
| --- | --- |
| Hold the key back only if a code was still open | A thief uses up a single code, and a day's code expires over a weekend |
| Only name the later peers, and grant to them | The key is in the log for good by the time that anyone reads the names |
| Revoke the later peers | Most are honest, and one may be the office that replaces the stolen one |
| Have `join` give the old folder new keys | The folder also has the sealing key, the webhooks' secrets and the certificate's key, all of which the thief has |
| Have `join` look for the file `enrolled` | A backup can be older than that file |
| Only notes, or only flags | Another copy of the root key lacks the notes, and a recovery loses the flags |

## What was tried against it

A separate test on real peers broke the first version twice.

| what broke | the fix |
| --- | --- |
| With the root key on a read-only disk, `rekey --sealing-only` or a second `enrol --replacing` finished a cut revocation and granted the thief's peer | The note then goes to the folder in `--dir` |
| The stolen key's flag meant "finished", and was written before the sealing key was replaced. So a `grant` after a cut there left the stolen key in use | The flag holds the sealing key that the thief has, and the revocation is unfinished while that key is announced |

## The cost

After a theft, each laptop that joined later cannot book until `grant` names it. That happens once for each laptop, and `grant` takes many names. `enrol` and `grant NAME` take about three more blocks, and `revoke` and `grant` do for a root key that has noted a theft.

## What is left

- The registry itself still admits a stolen key, and a flagged peer can write until it is revoked. To refuse the key, and to record each peer's code, needs a new protocol version.
- A root key on a read-only disk, a cut command and then another `--dir` leave no note. The first command warns of that.
- Release 0.3.0 ignores the flags. `revoke` stops the sibling in its own `--dir`, as before.
- Other brokers with two-thirds of the stake can sign a recovery without the firm that was robbed. Its next `grant` then withholds the key from the stolen peer, and says to revoke it again.
- A peer that joined before the revoked one is not flagged, so the theft of a code alone still needs a look through `peers`.

**Tests.** `stolen_keys`, on real peers. `a_former_writer_that_returns_as_a_kiosk_gets_no_new_sealing_key_until_it_is_named` and three tests in `staleness` that enrol a revoked key on purpose now give `--reinstate`. One test that foretells peers' numbers counts the further number that `enrol` uses.

`a_running_laptop_takes_the_sealing_key_from_a_sibling_that_answers_late` failed once on a busy machine. By reading, a sibling went on answering for up to a second after its file `inviting` was gone. It now looks before each answer.
