# Laptops are stranded once every office has moved

**This bug is fixed.** A separate test of membership found it.

**How it shows.** Once every member of the pool has changed its address within an epoch, a laptop cannot book for up to two epochs, though its health says 200. `peers` fails there, a new `join` hangs, and `doctor` fails a sound office.

**The cause.** Clients dial members only at the roster's addresses, which are from the registry two epochs earlier. By reading, there are two more.
An invitation can name its maker twice, and the roster's old address then replaces the new one. `doctor` lets a founder's first address replace a later one.

**The first try.** While most of the stake was out of reach, a client asked its contacts for a proof of their place in the registry, and took members' addresses from such proofs alone.
A peer outside the pool kept its last proof of place, to answer with. `invite` and `doctor` looked each member up in the registry.
On real peers, a laptop that had run through the moves then booked, a newcomer joined and booked, and `doctor` passed.
But the laptop's own peer answered "not held", for a reason that was not found, so `peers` still failed there. The change was left out, since the existing tests had not been run on it.

**Wrong guesses.** The laptop's booking seemed to show that its own peer's proof worked. It had probably asked the last office, before that one moved.
A roster's addresses are not from the block that draws it, but from the closing block before that.

**What a fix must avoid.** An address on someone's word is not safe, even as a fallback. A liar could name a proxy that passes the handshake on and then holds the traffic back.

**The fix** (`client/src/light/moved.rs`) is the first try, written again, and it met the same "not held". A trace of the link showed that the laptop's peer did give its proof. What it refused was the next question, for a proof that the
header extends genesis. A peer that joined at block 9 lacks the headers for that. But an address needs no such tie: it is enough that the header is certified, or comes from the client's own peer, whose word already seconds a checkpoint.

An invitation also named only those who had signed the newest block, which is three offices of four. The fourth may be the one that keeps its name, so other members now follow the signers.

**Tests.** `a_laptop_books_though_every_office_has_moved_since_the_roster_was_drawn` was expected to fail. It now must pass, and also runs `peers`, `doctor` and a new `join`.
`a_sleeper_and_an_old_invitation_work_though_all_offices_but_one_have_moved_meanwhile` is new.

**What is left.** A contact's proof shows only its fellow keepers. In a federation so large that none of those is in the pool, the client learns of no member, but there every member would have had to move within an epoch.
