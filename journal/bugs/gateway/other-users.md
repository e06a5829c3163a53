# Other users of the machine got a peer's secrets

**How it showed.** `ps` showed the invitation for as long as a joined peer ran. After `apply` or `join`, anyone could read the rows. And whoever listened on a stopped peer's port was sent its owner's token by the next command.

**The causes and the fixes.**

- `join` went on to be the peer. It now replaces itself with `harborline peer`, and the documents give the code in `HARBORLINE_CODE`, since an argument still shows while it enrols.
- The data's folder was made before the private one around it. The order is now the other way.
- Commands trusted the port. A peer now locks the file `listening` once it has the port, and a command sends nothing unless that is locked. The peer's own lock would not do: it is taken before the port, and by other commands too.

**Tests.** `a_peer_that_has_joined_does_not_show_its_code_to_other_users`, `other_users_cannot_read_a_new_peers_rows`, `another_user_who_listens_on_a_stopped_peers_port_is_not_given_its_token`.

**The cost.** A command opens one more file for each request.

**What is left.** A browser, or a program that speaks HTTP, cannot look at the lock, so the console [keeps no token on loopback](console-sessions.md). And a peer could die between a command's look and its call.

**What was tried against it.** By reading, `console` asks the gateway before it prints or opens a link, and the Python client uses no token.
