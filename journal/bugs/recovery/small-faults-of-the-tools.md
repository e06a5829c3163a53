# A restored office forgot its invitations, and more small faults

**Found by** a separate test of the operator's tools.

**How it showed.** A restored office did not hand the sealing key to laptops whose code was still good.

**Cause and fix.** A backup lacked the file `inviting`, and now has it.

**Test.** `a_restored_office_still_expects_the_laptops_that_it_invited` checks that the file comes back.

**Cost.** By reading, release 9647447a refuses a backup that has this file.

## The others

Each test was seen to fail first. None touches a booking's path.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A recovery forgot a forced switch | `Forced` had become `Fixed`, which `forget_readiness` reset | A fixed switch becomes a forced one. The registry does not say why it was fixed, so an ordinary one no longer waits for nine-tenths again either | `a_recovery_keeps_a_switch_that_was_forced_and_fixed` |
| A restored peer did not start | Its socket's folder was lost too | The peer makes the folder, for its own user alone, and warns. Other users' programs must be let in again | `a_restored_peer_listens_at_its_socket_though_that_folder_was_lost_too` |
| An impossible resolution stayed `open` | Only its last approval tried it, and the command refused to give that | From version 3, whatever takes its name or removes its broker fails it. The first fix missed a recovery's `--drop-broker` | `from_version_3_a_proposal_fails_once_its_name_is_taken_or_its_broker_has_gone`, `a_proposal_fails_if_a_recovery_drops_its_broker` |
| `restore` refused a folder that had only `may-roll-back`. A separate attempt to break the backup's fixes found this | That mark had joined the backup's files, none of which may be in the way | The mark is not in the way | `a_backup_is_restored_to_a_folder_that_is_marked_as_one_that_may_roll_back` |
| `doctor` passed a closed log | It did not look | It fails, as health does | `a_gateway_that_is_left_on_a_closed_log_is_not_healthy` |
| "List the appointments, and add the webhook again" missed the changes in between | The order | The advice adds the webhook first | None: it is only words |

`a_proposal_is_carried_out_whole_or_not_at_all_and_by_the_stakes_of_that_day` used a second admission as its impossible step. It is unchanged on version 2, and on version 3 declares a namespace that exists.
A wrong guess was to show an impossible resolution as `failed` in the views alone. The log would still have taken approvals for it.
