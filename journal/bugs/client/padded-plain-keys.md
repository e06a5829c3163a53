# A plain write under a padded key took effect twice

**Found by** reading the journal. Protocol version 1 named a marker by its key as typed. Later releases trim keys, so `order 7` did not find what `order 7 ` had saved. Only freight searched for such markers.

**Fix.** The search and its list of markers have moved into the client, and serve both. A plain request whose key has no marker searches if version 1 may have written any key that it names.
It takes only a result of the very same request.

**Wrong guess.** To search always is simpler. But every short program on an upgraded log would then list all of its broker's markers, and one silent shard would stop every keyed write.
The shared list first took all names for 32 digits, and so lost freight's shorter ones after a change of the sealing key. Three tests of theft showed that.

**Tests.** `a_plain_write_that_version_1_saved_under_a_padded_key_is_known_by_the_bare_key`, and the same for `an_add_`.

**Cost.** Only on a log that may have old rows: a keyed write reads its keys and their histories once more, until one is old. The program then lists its broker's markers once, and from then on hashes 2,826 spellings for each keyed write.

## The list went stale

**Found by** reading. The list was made once, so it lacked what release 882db9df saved later, before the switch.

**Fix.** A marker is in the block that wrote its request's keys. So a request also reads the blocks in which version 1 has written its keys since the list was made. The list is made again if those are over 32, and once after the switch.
To list for every request was simpler, and would fetch every marker for each addition to a counter.

**Test.** `a_padded_key_is_known_though_version_1_saved_it_after_this_program_had_listed_the_markers`.

**Cost.** Until a log leaves version 1, every keyed write reads its keys once more, and the history and new blocks of each that has changed.

## What is left

A marker's name is a hash, so spellings can only be tried: up to two blanks on each side, or up to 255 spaces on one. No fix is possible for the rest, which are without number.
A marker does show which request it saved. But the same addition under another key leaves a marker that looks just the same. To refuse on that would refuse every later "add 1" to that counter, under any key, for good.
`a_key_that_version_1_saved_with_any_mix_of_white_space_is_known_by_the_bare_key` is expected to fail.

A padded write that release 882db9df saves while the bare one is on its way can be missed too. To version 1 they are two keys.
A restore drops deleted keys, so a write whose keys had all been deleted starts no search.
