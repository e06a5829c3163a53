# Serving beside programs older than 0.2.0 was deleted

**Problem.** Release 0.2.0 could serve beside gateways of 9647447a on a log of protocol version 2, and a folder could go back to that release or to 882db9df.
That took only about 230 lines, but three of 0.2.0's twelve known wrong answers needed it, and none of the three could be fixed, since the other program is released already:

| wrong answer | why no new program could fix it |
| --- | --- |
| [A batch's steps left rows out](../bugs/freight/steps-left-rows-out.md) | The old gateway orders a step by the facilities that exist then, and reads nothing that a new one could write |
| [One revision had two versions](../bugs/freight/two-versions-of-one-revision.md) | The old gateway's version is the very number that a lost revision had |
| [The console showed a saved ruling as failed](../bugs/gateway/last-finds-in-the-console.md) | The old gateway refuses a field before it looks up the request key |

**Options.**

| option | verdict |
| --- | --- |
| Keep it, and list the three | They are wrong answers under default settings |
| Refuse to open a log below version 3 | Stored data must open in every later release |
| Stop deciding blocks of versions 1 and 2 | An old folder could not reach its switch, and `audit` could not replay its log |
| **Read freight below version 3, and refuse to write it** | Chosen. No gateway older than 0.2.0 can follow a log of version 3, so no old and new program ever write freight to one log |

**What went.** The refusal and the closing row of a batch's steps, the copy of a marker under its key as typed, the writing of `rotated.toml`, a WAL label that was kept low, a booking's dependence on a twin that takes no lock,
a mark with no notice, the fallbacks for a status with no version and a gateway with no partial lists, and counting on a voter that cannot say whether it is fit.

**What stays** is whatever reads what those programs left: their markers and spellings, `rotated.toml`, the ids of webhooks' posts about old blocks, and the order of a batch's steps, which 0.2.0 shares.

**A wrong guess.** Raising the version in one comparison looked like the whole change. But 9647447a stored a marker for each row of a batch and none for the batch.
A repeat looks for the batch's marker first, by rehearsing a write, and the rehearsal was refused too. So `Freight::recall` now looks for a marker on any log, and a batch that cannot store its own marker goes on to its rows' markers.

**Cost.** A federation on version 2 books no freight through this release between the install and the switch. `doctor` says so beforehand, and 0.2.0 can take such a log to version 3 with no stop.

**Tests.** `a_log_of_version_2_takes_no_freight_until_it_has_switched_and_doctor_says_so`, and `all_that_a_federation_of_protocol_version_2_gave_out_means_the_same_and_no_repeat_books_again` for the repeats.
