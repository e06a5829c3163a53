# Tokens reached those who should not have them

**Who found it.** A separate reading of the documents.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A calendar's URL, which ends up in logs and on other firms' servers, held a token that reads everything | Release 882db9df had no scope `calendar`, and its URLs were kept working | Such a URL gets one event, on every day, that says to revoke the token and subscribe again | `test_a_calendar_follows_bookings_moves_and_cancellations_with_a_token_that_can_only_read` |
| A TypeScript program sent its token to whoever had taken a stopped peer's port | The client could not call the gateway's socket | The option `socket`, which the examples use | `socket.test.ts` |
| A restored image of a machine revived a session that had been signed out, despite `may-roll-back`. A separate test of the operator's tools found this | That file cast doubt on the revocations, and not on the sessions | Each start of such a folder ends its sessions | `no_session_outlasts_a_restart_where_the_folder_may_roll_back` |

**The cost.** Old calendars need new URLs. With `may-roll-back`, browsers sign in again after each restart.

**Wrong guesses.** To answer an old URL with 401: a calendar program then shows its last events for ever, and says nothing.
To open a socket in every peer's folder: a socket's path may have only about 100 bytes, and common ways to copy a folder fail on one. So an operator still names its place.
