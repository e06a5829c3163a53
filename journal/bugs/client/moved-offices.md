# Laptops are stranded once every office has moved

**This bug is open.** A separate test of membership found it.

**How it shows.** Once every member of the pool has changed its address within an epoch, a laptop cannot book for up to two epochs, though its health says 200. `peers` fails there, a new `join` hangs, and `doctor` fails a sound office.

**The cause.** Clients dial members only at the roster's addresses, which are from the registry two epochs earlier. By reading, there are two more.
An invitation can name its maker twice, and the roster's old address then replaces the new one. `doctor` lets a founder's first address replace a later one.

**What was tried.** While most of the stake was out of reach, a client asked its contacts for a proof of their place in the registry, and took members' addresses from such proofs alone.
A peer outside the pool kept its last proof of place, to answer with. `invite` and `doctor` looked each member up in the registry.
On real peers, a laptop that had run through the moves then booked, a newcomer joined and booked, and `doctor` passed.
But the laptop's own peer answered "not held", for a reason that was not found, so `peers` still failed there. The change was left out, since the existing tests had not been run on it.

**Wrong guesses.** The laptop's booking seemed to show that its own peer's proof worked. It had probably asked the last office, before that one moved.
A roster's addresses are not from the block that draws it, but from the closing block before that.

**What a fix must avoid.** An address on someone's word is not safe, even as a fallback. A liar could name a proxy that passes the handshake on and then holds the traffic back.

`a_laptop_books_though_every_office_has_moved_since_the_roster_was_drawn` shows the bug.
