# Renewing a certificate renewed nothing and opened the port, and a slip replaced a sound one

Found by following the guides as a new user would, and by a separate test of mistyped input.

**How it showed.** A gateway listened on `127.0.0.1:7443`, behind nginx. `https HOST`, which the guide gives for a renewal, exited with 0, kept the old certificate, and moved the port to `0.0.0.0:7443`.
And `https office.example:7443` at once replaced the serving certificate by one that was for no host.

**The causes.** The default of `--listen` was taken for a change of port, and a change of port keeps the certificate. And we relied on rcgen to refuse what is no host, but it asks only for ASCII.

**The fix.** With no `--listen` the port stays, and if `https.toml` cannot be read the command asks for the flag. The host is parsed as a TLS client would parse it, before any file is written. A certificate that is given with `--certificate` must be for that host.

**A wrong turn.** The name was at first checked after a new certificate had been written, so `https office.example.` said "nothing changed" and locked every device out. A separate test found that. A new certificate is now checked before it is written.

**The cost.** A certificate that names its host only in its common name is refused, as browsers refuse it.

**Tests.** `a_renewal_makes_a_new_certificate_and_leaves_the_port_where_it_is`, `a_sound_certificate_is_not_replaced_by_one_that_no_device_would_take`.
