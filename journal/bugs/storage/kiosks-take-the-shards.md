# Kiosks take the last copies of shards from offices

**Who found it.** A separate test of the operator's tools.

**How it showed.** With 3 offices and 39 kiosks, 11 of 64 shards had no office. With the kiosks off, none of 32 facilities answered a read in 20 s, and health was 200. It ends when the kiosks' presence lapses. Nothing was lost.

**The cause.** `has_anchors` in `registry/standby.rs` and `is_precarious` in `registry/custody.rs` both look only for standby voters.

Health went only by the registry, which counts a keeper that has lost power as present for six epochs.

**The fix** has three parts.

- From version 3, a firm with a kiosk present has anchors in the shards, as one with [laptops](laptops-took-the-rows-home.md) has. Its regular voter takes its first place in each shard.
- Under any version, a kiosk among a shard's keepers makes it precarious as a laptop does, so an office goes on serving it.
- A shard that leaves a gateway's query unanswered is probed until it answers (`client/src/read/keepers/probe.rs`). `/v1/health` and the metric of health fail while the probes do. The probes go on with no callers, since a balancer sends none to a gateway that is not healthy.

**Tests.** `proofs`: `offices_keep_every_shard_however_many_kiosks_there_are`. With real peers: `under_version_3_kiosks_displace_an_office_from_no_shard`, `offices_go_on_serving_the_shards_that_kiosks_displace_them_from` and `health_tells_of_a_shard_whose_only_keeper_has_lost_power`. All failed first.
`a_key_gets_the_only_copy_of_its_shards_back_however_often_it_is_revoked` gave a kiosk the only copy of some shards, which version 3 no longer does. Its peer may now write, and its checks are the same.

**The cost.** Kiosks no longer relieve an office's disk. A block looks once through the present peers of each firm whose keepers it considers. A query that waits 2 s, or fails, costs one more small read, at most one a second for each shard.

**Wrong guess.** That `is_precarious` would be enough. Only an office's own gateway knows that it still has a shard, so a firm whose office never had the shard would wait as before.
To count every peer with no vote was rejected: voters would free almost nothing in a large federation.

## What is left

- Health learns of such a shard about 12 s after a read of it through that gateway, and not before. To probe every shard unasked would keep a link from each gateway to each shard. `/v1/status` lists only what the registry shows.
- Until the switch to version 3, [what is left for laptops](laptops-took-the-rows-home.md#what-is-left) holds for kiosks too.
