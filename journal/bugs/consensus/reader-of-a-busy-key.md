# A slow transaction that only reads a busy key starves

Found by a separate test of the core.

**How it showed.** A transaction of half a second read a busy key or folder, and wrote elsewhere. It conflicted until its deadline.

**The cause.** [A turn](../../decisions/turns.md#what-is-left) covers only the keys that its holder writes.

**No fix has been tried.**
