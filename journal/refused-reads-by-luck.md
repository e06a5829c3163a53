# A test of lying keepers rested on one story's luck

**How it showed.** When the registry and the rosters gained fields, `a_read_needs_one_honest_keeper_and_with_none_is_an_error` failed: 14 reads were refused, and it asked for over 20. No read was wrong.

**The cause.** Any change to the genesis gives a seed a new story. With four lying keepers, seeds 1 to 10 refused 14, 40, 18, 17, 30, 27, 17, 9, 20 and 28 reads, so the limit was met four times in ten.

**The change.** The test goes through the seeds from 1 until one has over 20, as the other tests that wait for a sight do. Each story on the way must refuse some, and has every answer checked.
The limit, the workload and the half with one honest keeper are as they were.
