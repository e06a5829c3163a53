# A closed log gave a new peer no keys

**Found by** a separate test of membership.

A firm lost its peer after its log was closed. `enrol` enrolled another and said "Run this again", and `grant` was denied, so the firm could not read its loads though it had its root key.

A grant is an ordinary row, which a closed log denies. There, `enrol` and `grant` now put the announced sealing key in the peer's `secrets.toml`, as a sibling's answer does. The log already has a grant of every earlier key to that one.

`a_new_peer_of_a_closed_log_gets_the_keys_to_its_brokers_loads` shows it. The cost is that the root key must be used where the peer's folder is, and that a running peer needs a restart. A peer that joins by invitation needs that `grant` too.
