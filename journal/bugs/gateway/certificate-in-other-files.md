# A certificate in other files waited for a restart

**Found by** a separate check of clients' records against the promises.

**How it showed.** After `https --certificate FILE --key FILE`, a running peer went on showing its old certificate, though the command's help says "at once".

**Cause.** The gateway watched the two files that `https.toml` named at its start, and never read `https.toml` again.

**Fix.** Each connection looks up which files `https.toml` names. If that file is gone or unreadable, as after `https --off`, the gateway keeps to the files that it has.

**Test.** `a_running_peer_takes_up_a_certificate_in_other_files_and_keeps_it_until_it_stops`.

**Cost.** One small file is read for each TLS connection.
