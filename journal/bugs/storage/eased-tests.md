# Five tests of storage had been eased, and one hid a bug

**Who found it.** A review of the changes to tests since release 9647447a. All but the last were run again in their earlier forms, and failed.

| test | why it failed | now |
| --- | --- | --- |
| `a_lost_file_is_reported_once_whatever_comes_upon_it_and_a_pruned_one_never` had stopped calling `take_stock` | **A bug.** A lost file was reported when it was measured, and again when the scrub came to its lines, so the peer mended twice. The test's items were also no headers, which the scrub rightly calls damage | The scrub passes over the lines that a noted cut explains. The test calls `take_stock`, on real headers |
| `a_running_peer_says_that_it_is_mending_until_it_has_the_blocks_that_it_lost` waited before its damage | Its own check that the damage had taken failed. The probe opened a copy of the store, which puts back the WAL's copies | The probe leaves out the WAL, and the wait is gone. That is stricter at the end too, since the blocks must be in their own files |
| Two tests in `last_copies.rs` ran only on version 2 | Each waits for a laptop to displace an office, which version 3 forbids | They stay for version 2, and each has a twin for version 3. In those the office keeps every shard, and all four offices have each shard while a laptop frees some |
| `brokers_with_two_thirds_of_the_stake_recover_every_confirmed_booking_and_fewer_cannot` allows `unknown` if the draft named a lost block in a ticket's window | The earlier form was wrong. Two peers of five lack any block that one of them did not vote for, and such a block may hold any transaction | `after_a_recovery_a_ticket_has_failed_if_and_only_if_every_block_of_its_window_shows_that` stages both cases, and allows one answer in each. A saved booking in the lost block is `unknown` too, so `failed` would be a wrong answer |

**The cost.** Two numbers in memory for each file that was cut short.

**Wrong guess.** That the first test failed only for its made-up items. It failed earlier, at the second report.
