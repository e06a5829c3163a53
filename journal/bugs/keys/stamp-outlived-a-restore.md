# A backup that was restored into its emptied folder revived revoked tokens

Found by a separate test of the operator's tools.

**How it showed.** A kiosk revoked a token and a webhook after its backup. Once that was restored into the same folder, the token read loads again.

**The cause.** The backup has the stamp that vouches for the list of revocations. With no such list, the stamp rests only on the folder's identity, which had not changed.

**The fix.** A restore always writes an empty stamp. The test is `a_kiosks_backup_that_is_restored_into_its_emptied_folder_revives_no_token`.

**The cost.** None.
