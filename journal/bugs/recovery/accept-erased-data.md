# `accept` erased the data of a peer that had lost its genesis file

## How it showed

A founder lost its genesis file. `peer` told it to run `accept`, which removed its rows, pieces and votes, and wrote a journal that said
that it had never voted. With one founder the log began again under the same identity, and a confirmed booking was proved absent.

A recovered peer lost its journal in the same way if its old genesis file was put back from a backup and it accepted again. One that had no
genesis file could not accept at all.

## The cause

Both kinds of `accept` reasoned that the peer could not have run, and so took whatever was in `data` for the remains of a try that was cut short.

## The fix

Neither removes anything of a peer's now. A file marks `data` as unfinished while it is being made, and only a `data` that is so marked is ever
made again. Any other is kept, and is refused if it is another federation's. If the secrets name this genesis already, `accept` writes
only the genesis file, so a peer that has lost its `data` too is not told that it never voted. If they name another, it refuses.

The tests are `a_founder_that_has_lost_its_genesis_file_keeps_its_data_when_it_does_as_it_is_told` and
`accepting_a_recovery_again_after_files_were_lost_or_restored_keeps_the_journal`.

## What it costs

Three more syncs in an `accept`.

## What was tried against it

Three attacks worked. A peer lost its disk after a recovery, and its three files were restored from a backup made before it. `accept` then wrote a journal that said that
it had never voted in the new federation, so it could vote twice in a round, and a later draft counted its seats as heard. Now only a folder that itself retired to give a
salvage gets such a journal, and only once. Any other peer starts as one that has lost its data does. A peer that gave no salvage has no seat at first, so that costs it nothing.
The test is `a_peer_that_is_restored_from_before_a_recovery_is_not_told_that_it_never_voted`.

The mark lay beside `data`, and a refused `accept` left it there. If the peer's true `data` was then put back, the next `accept` erased it. The mark is now inside, and
a refused `accept` takes back all that it wrote. The test is `data_that_is_put_back_after_a_refused_accept_is_kept`.

A fresh disk that was mounted as `data` has a `lost+found`, and so was kept as a peer's. `accept` said "Accepted", and neither checked nor loaded the import.
The test is `a_fresh_disk_that_is_mounted_as_data_is_given_the_import`.

Two more cases looked just like a first `accept`: secrets from before the founding beside no data, and a restored folder in which `recover salvage` is run although the recovery is over.
[A mark that no backup brings back](../consensus/never-voted.md) now tells them apart.

By reading, these did no harm: a cut after each step of `accept`, accepting a second draft after a first, and the old genesis file offered to a recovered peer.

## A wrong guess

Going by the secrets alone looked enough. But they may come from a backup that is older than the founding or the recovery.
