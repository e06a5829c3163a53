# Tests that failed now and then

None of these was a fault of the product. No limit, workload or seed was changed.

| test | how it showed | cause | fix |
| --- | --- | --- | --- |
| the floods in `attacks::` | 6 of 40 runs on three busy cores had a refused booking, and these tests allow none | A siege keeps eight cores busy. Four sieges ran at once beside 28 other tests' federations, so the machine was truly overloaded, and the client's limiter rightly said so | `cargo xtask test` runs the sieges in a step of their own, one to every eight cores |
| `a_shard_whose_keepers_lie_or_fall_silent_gets_new_ones` | By script on two busy cores, 1 run of 4 had an answer where the test wants none | The read waits for 30 s, and a new keeper is drawn after about as long. The answer was the new keeper's, and right | The test requires what it meant: no answer unless another peer keeps the shard by then, and in that case the true value |
| `a_peer_goes_on_to_another_relay_when_its_own_is_down` | By reading | It freed a port and bound it again seconds later, when another test may have it | A socket that does not listen holds the port meanwhile |
| the fuzz targets `headers`, `reads` and `transactions` | A panic in the fixture after 71,000 to 1,550,000 runs | The target put an offer that it had signed straight into a payload, though its action had a false signature inside. A batcher refuses such an offer | The target verifies what it signs, as a batcher does. `the_target_for_transactions_puts_in_a_block_only_what_a_batcher_admits` has the fuzzer's input, and fails without the fix |

A shorter patience for the keepers' reader was weighed first. That would have left a race, only a narrower one.

## Looked at, and left

- `refuses_every_forgery` needs 35 of 40 flipped bits to be refused. We flipped about 1,400 places in each of three receipts and a snapshot.
  At most 0.6% of a file's places changed nothing that it proves, so six such places among 40 come less than once in a million runs.
- `peers_that_leave_or_vanish_drop_out_of_the_draw_and_one_that_moves_is_found` has not failed in 139 runs since the fix in [torture](torture.md).
- A seed of the simulation and a check of the lottery give the same result in every run of one commit. They change only with the code, and a seed that then fails has found a bug.
