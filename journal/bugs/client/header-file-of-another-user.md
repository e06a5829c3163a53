# A program that root ran disabled its gateway

**Found by** a separate test of the clients.

Programs share the gateway's header file, and one that finds it locked makes a spare. Root's spares could not be opened for writing by the peer's user, so the gateway answered 503, and after a restart it always did.

A file that root makes now goes to the owner of its folder. One that a client may only read still counts towards its height, and is passed over when it writes.

`a_program_of_another_user_leaves_no_header_file_that_stops_the_gateway` shows the first half when root runs it, and the second otherwise.

**What is left.** A spare that an earlier release left, and that the peer cannot even read, still fails each request with that file's name. Health does not show it.
