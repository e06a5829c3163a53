# A plain write under a padded key took effect twice

**Found by** reading the journal. Protocol version 1 named a marker by its key as typed. Later releases trim keys, so `order 7` did not find what `order 7 ` had saved. Only freight searched for such markers.

**Fix.** The search and its list of markers have moved into the client, and serve both. A plain request whose key has no marker searches if version 1 may have written any key that it names.
It takes only a result of the very same request.

**Wrong guess.** To search always is simpler. But every short program on an upgraded log would then list all of its broker's markers, and one silent shard would stop every keyed write.
The shared list first took all names for 32 digits, and so lost freight's shorter ones after a change of the sealing key. Three tests of theft showed that.

**Tests.** `a_plain_write_that_version_1_saved_under_a_padded_key_is_known_by_the_bare_key`, and the same for `an_add_`.

**Cost.** Only on a log that may have old rows: a keyed write reads its keys and their histories once more, until one is old. The program then lists its broker's markers once, and from then on hashes 2,826 spellings for each keyed write.

## What is left

A marker's name is a hash, so spellings can only be tried: up to two blanks on each side, or up to 255 spaces on one. The list is made once, so it lacks what release 882db9df saves later, before the switch.
A restore drops deleted keys, so a write whose keys had all been deleted starts no search.
