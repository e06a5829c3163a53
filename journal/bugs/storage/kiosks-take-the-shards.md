# Kiosks take the last copies of shards from offices

**Who found it.** A separate test of the operator's tools.

**How it showed.** With 3 offices and 39 kiosks, 11 of 64 shards had no office. With the kiosks off, none of 32 facilities answered a read in 20 s, and health was 200. It ends when the kiosks' presence lapses. Nothing was lost.

**The cause.** `has_anchors` in `registry/standby.rs` and `is_precarious` in `registry/custody.rs` both look only for standby voters.

**The fix.** None yet, and no test. `is_precarious` could count a peer that neither votes nor writes as it counts a laptop, which changes no rule of the log. To count every peer with no vote would have voters free almost nothing in a large federation.
