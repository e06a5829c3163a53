# Going back revived a removed webhook

**Found by** a separate test of going back to 882db9df.

**How it showed.** A webhook whose secret had been rotated was removed, and an older copy of its file brought it back. That took 882db9df to have had the folder at some point.

**The cause.** A removal is logged under the digest of the webhook's first secret. 882db9df knows only the present secret's, which gave three ways:

- It dropped the first digest when it saved the file, so a later removal was logged under a digest that older copies lack.
- Its own removal was noted under the present digest, which this release did not look for.
- This release dropped a removed webhook from a restored file only in memory, and 882db9df then found it there.

**The fix.** `rotated.toml`, which 882db9df leaves alone, has each rotated webhook's two digests. Each start restores the first from it, and carries a removal over from the present digest to the first. A webhook counts as removed under either, and is dropped from the file too.

**The tests** are the three of webhooks in `going_back`.

**What is left.** 882db9df never reads removals from the log. So a copy that is restored and then started with that release still has its webhooks, until this release runs.
