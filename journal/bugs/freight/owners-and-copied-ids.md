# Ids that were copied, all zeros, or named by a generated key

**Found by** a separate check of a record against every promise.

| how it showed | cause | fix |
| --- | --- | --- |
| Identical bookings sent at once through TypeScript got two doors | Each generated key names its own record, and a retry has no guard | Such a booking takes a lock that is named by its request |
| A late ruling marked a rival's copy of the id | The search stopped at the recent days | With no holder or day, all days are read |
| The id of all zeros hid a visitor from the owner | That tag was taken for version 1's lack of an id | Only a claim of version 1 can lack an id |
| A saved ruling was "unknown" once its id was copied | The repeat needed a sole holder | It looks for the ruling in each holder's story |
| A copied id changed an honest event's DTSTAMP | Dates were kept by id alone | They are kept by holder and id |

**Tests.** One for each row, in the federation's `freight::ids`.

**Cost.** A booking under a generated key writes one more row, by which rivals can tell that a request was made again. A ruling or look-up with no day or holder reads the facility's whole past.

**Wrong guess.** That the load's lock would serve. It needs a proof of freshness for every booking.
