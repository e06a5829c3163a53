# A wiped keeper on a slow link threw away nearly all that it was sent

**Who found it.** A separate test of the core.

**How it showed.** At 2 Mbit/s, 34 MB of rows needed 48 s. After four minutes the keeper had been sent 168 MB, and had kept 3 to 8.

**The cause.** All 64 shards asked at once, and each forgot its question after 4 to 32 s. So the links stayed full of answers that no one awaited.

**The fix.** An answer counts however late it is, until another has helped that shard. Over all its shards, a keeper has one large question open to each fellow, and up to 16 while answers come within a second
(`keeper/context/downloads.rs`). It waits three times as long as its quickest fellow's last answer took. A shard that waits for a silent fellow counts that silence as its own miss, so the archive's turn comes no later than it did.

**The cost.** On fast links the first few shards are asked for one after another. A fellow that is the only one to answer can stretch the wait for each chunk to four minutes, where it was 32 s.
A peer with several keeper threads has a window for each.

**Test.** `sim`: `a_wiped_keeper_is_sent_its_rows_about_once_among_offices`. Before, fellows answered with 279 MB in 150 s and the keeper did not serve. Now they send 16 MB, and it serves after about 80 s, which is the link's own time.
