# A sound backup was refused, was saved for the wrong key, or restored a laptop that never got its sealing key

Found by separate tests of the operator's tools, on real peers.

## A backup of 0.2.0 was refused

**How it showed.** A peer had run 0.2.0's `upgrade ready`, and saved a backup. Release 0.3.0 said of that file "it does not have a peer's files".

**The cause.** The list of names that a backup may have was also the list of what to save, and named only the consent to the newest protocol version. So every release would have refused the last one's backups.
The backups in the upgrade tests' fixtures lacked a consent, so those tests passed.

**The fix.** A backup may have the consent to any version, by the form of its name. `scripts/make-backup-fixture` has each release save a backup with every file that it can have, and fails if one is missing.

**Test.** `a_backup_of_each_release_is_restored_with_every_file_that_it_could_have`. Add each new release's backup to it.

## `backup save --root` took any root key

**How it showed.** A nightly job that still named the old key after `rekey` exited with 0. The firm could not open those backups, and whoever had the old key could.

**The fix.** `save` asks the log for up to 10 s, and refuses a key that is not the broker's. A stalled log still shows its last root key. With no network, the genesis file still shows other founders' keys, and any other key gets a warning, since the flag is there for that case.

**The cost.** With no network, `save` takes up to 10 s longer.

**Test.** `a_backup_is_not_saved_for_another_brokers_root_key_or_a_replaced_one`. Three older tests saved their backup for a key that was no broker's, and now use the broker's.

## A restored laptop never asked for its sealing key

**The cause.** The file `asking` says that a laptop waits for the key, and no backup has it.

**A wrong guess.** That the file should go into backups. That would not help a backup that is saved already, and earlier releases would refuse the new ones.

**The fix.** `restore` makes that file if the secrets have no sealing key. The peer removes the file once it finds that it has a grant, or is a kiosk.

**Test.** `a_laptop_that_was_backed_up_while_it_waited_for_its_sealing_key_asks_again_once_restored`.
