# A test counted an office's shards before the log had given them back

**Who found it.** The test suite, twice in one day. Run again on two builds, the test failed 5 times in 8.

**How it showed.** `under_version_3_a_laptop_frees_shards_and_an_office_that_was_away_does_not` said "only 3 offices have shard 43", 40 blocks after `p0` had started again.

**The cause.** The test was wrong. While `p0` is away, laptops take its places. Each shard still has three regular voters, so none is precarious, and [`p0` may free them](../../../docs/design/copies.md#only-laptops-would-keep-the-shard) once it has the whole registry.
The log then gives them back, at most eight at a time. In two traces `p0` was listed for 8 shards after 3 blocks, and served all 64 after 45 and 48. The three other offices served all 64 throughout.
So the test passed only when the refilling beat its 40 blocks, which nothing promises. In one run `p0` had 54 shards on disk by then, and all 64 later.

**The fix.** The test is replaced, with the same federation, load and fault. After the same 40 blocks, each of the three other offices must have every shard. Then `p0` must come to be listed for all 64, and have them on disk, with no copy set aside.
Only the deadline of 40 blocks for `p0` is gone. Version 2's test asserts what it did.

**Test.** `under_version_3_a_laptop_frees_shards_and_an_office_that_was_away_gets_all_back`.

**The cost.** None to the product. Only version 2's test shows that an office which was away keeps a precarious shard. The old one seemed to show that of version 3, but its shards were not precarious.

**Wrong guesses.** That the rule for kiosks had caused it: it fails without that too. And that three offices would do for a test with precarious shards: `p0` then has a third of the seats, and the log stops without it.
