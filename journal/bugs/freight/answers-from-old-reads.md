# Answers that rested on an old read

**Found by** a separate test of appointments, and a check of clients' records.

| how it showed | cause | fix |
| --- | --- | --- |
| A hold that had just been confirmed was told "has lapsed. Book a new one", and a request key kept that | The old read gave the transaction the hold's deadline. Seats check deadlines before conflicts, and the client believed the denial | After that denial, the client's retry loop runs the body again. The body then refuses, or not, by what it reads |
| A booking was saved after its start | It had no deadline | Every take has its earliest start as a deadline |
| A window passed over a day that a cancellation had freed | Full days were dropped before the guards were made | Every day of the window is guarded. No guard sees a lapse, so passing over a day beside one's own holds takes a fresh read |
| A search showed changes from after the height that it named | It took ids and stories from two snapshots | Both are of the last snapshot |
| An edit sealed a new load to an owner that had left | Only takes were checked | Edits and confirmations are denied there too |

**Tests.** One for each row, in the client's `untold::old_reads`.

**Cost.** A booking's transaction has 8 more bytes. A search that opens new loads lists the broker's claims twice.

**For a later protocol version.** Seats should look for conflicts before they deny by a deadline, and deny notes to an owner that has left.
