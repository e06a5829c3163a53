# A renewed certificate was never taken up

**Found by** a separate test of membership.

If one connection came between the `mv` of a new certificate and that of its key, the gateway served the old certificate until a restart. So it did after a `chmod` had mended the new key.

It remembered the later of the two files' times, even when loading them had failed, and a key is older than its certificate. It now remembers both times, and only once they have loaded.
The cost is two small reads for each connection while the files do not match.

`a_renewed_certificate_is_taken_up_though_a_connection_comes_between_its_two_files` shows it.
