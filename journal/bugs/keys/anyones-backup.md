# Anyone could make a backup that `restore` took

**Found by** a reading of the journal, and shown by a separate test of the operator's tools.

**How it showed.** A laptop's user saved a backup under the office's name, and put it in the place of the office's. After the restore, that user's admin token worked at the office's gateway.

**The cause.** A backup is encrypted to a public key, and nothing said who had made it.

**The fix.** `restore` needs `--key`, the peer's public key, and refuses a backup that lacks the secret half. The encryption is authenticated, so no one without that secret can make or alter such a backup. The format is unchanged, and 9647447a's backups restore in the same way.

**What was turned down.** A signature by the root key would put that key on every machine that saves at night. A signature by the peer, or a look at the log, is checked against keys and a genesis that the forger supplies.
A digest would also stop a thief of the peer's own keys, but changes every night, and so would be kept beside the backup.

**The test.** `a_backup_that_another_has_made_in_a_peers_name_is_not_restored`.

**The cost.** Every script that restores needs the new flag. `save` prints the key, and `peers` lists it.
