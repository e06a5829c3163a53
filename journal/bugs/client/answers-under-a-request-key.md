# Answers under a request key

**How it showed.** In three ways, and after each a broker books a second door.

- A request was saved, its answer was lost, and it was sent again under its key. It was told "failed", "denied" or "nothing changed" if the repeat met a cut, an overload, a
  full disk, a revoked peer, lying keepers, an old read, or a gateway that was down or had just restarted.
- A request was refused, because a key was held or a door was closed. The cause went, and a repeat or a late copy was saved.
- Two calls were undecided, and each got a ticket. One committed. The other's ticket said "not saved, and it never will be".

**The cause.** Every answer spoke of one call, and the caller asks about the request. The gateway had a list of four errors that it turned into "unknown", and each other route had
none. Only a commit wrote the marker, so most refusals left no trace.

**The fix** is one rule, in `client/src/once.rs`. Under a key, the only definite ending is the one that the marker holds. Every other is `Error::Unsettled`, which says why and has no ticket.
An error that is added later is unknown unless someone lists it as a refusal.

- A body's refusal is written to the marker in place of the body's writes. That transaction still depends on all that was read, so a refusal that rests on an old read conflicts, and the body runs again.
- A refusal by the seats is stored by a second transaction. "Another broker holds it" is read again first, since the seats judge it as of the read.
- A refusal's marker begins with another digest than a result's, so markers that were written before mean what they did.
- Freight stores its refusals as JSON, with no load. Python stores the name of the class that a body raised, and not its words.
- A call may never reach the client. `gateway/once.rs` stands around every route and turns its own troubles, and a bad token, into "unknown". The command line does the same when it gets no answer,
  Python opens freight inside the call that needs it, and the console now believes a definite answer to a second try. All take their words from `Error::unsettled`.

**What it turned up.** Giving back trailer space did not depend on the pallets when it found none of its own, so an old read would have stored "no such booking" for good. A move read its appointment
before it looked its key up. And we first meant to leave a `submit`'s conflict unstored, since its copies must conflict too. But its read height is not part of the request, and a conflict may be false.

**Tests.** The modules named `request_keys`, in `client`, in `harborline` and in its `freight`. In Python, `test_what_a_body_raises_under_a_key_is_final` and
`test_a_saved_request_is_not_disowned_when_no_peer_answers`. The simulation and the judge of `torture --gateways` now hold a keyed refusal against every call of its request.

**The cost.** A booking that succeeds costs what it did. A keyed refusal takes a block and a row, and a denial or an abort takes two blocks. Whoever mends the cause needs a new key.
In an overload a keyed caller hears "unknown" where it heard "failed", and must ask again. A kiosk, or a revoked peer, can never tell, and says to ask another. So does a command whose gateway
cannot look up the time zone of a facility. Other brokers can read a stored refusal.
[Measured](../../measurements/cost-of-the-fixes.md) through a gateway, a keyed appointment's wait stayed within noise.

**Tried against it.** Every step that a keyed call takes before or after `once` was read, at each door. One thing [panicked](panic-after-a-freed-key.md), and four more broke the rule. Each now has a test in `request_keys`.

| the call | was told | now |
| --- | --- | --- |
| A saved appointment, repeated in a cut, at a facility whose owner is no founder | nothing changed | The owner's name was fetched only to choose what to prefetch. It is now used only if it is known |
| A saved request whose repeat lost the end of its body | 400 | unknown |
| A saved command with `tomorrow`, repeated after midnight | not saved: the key was used for a different request | unknown, and to run it with the date |
| A command with a mistyped facility or appointment, and a time with no offset | unknown, for ever | It is sent with a start in 1970, which nothing can book, so the log stores that there is no such thing |

We thought of trying earlier dates for `tomorrow` until one fits the key. But a script that uses one key every day would then be told "booked" of yesterday's door.
If a mistyped facility is later made, its old command is told that the key was used, and is still not saved.

These held, by reading: a marker lies where only its broker can write; a stored refusal has no load, and depends on the rows that it rests on; and no peer's unproved word is a
kind of error that is stored. `book-csv` uses no request key.

A time with no offset [may mean another at each try](../freight/times-that-move-between-tries.md), which is mended too.

**A refusal that rested on an old read.** An edit that added a door looked for appointments with cells of another length there, outside its transaction. Through a client that lagged, it was refused for one that had been cancelled before the edit began,
and that was stored. The refusal now depends on the appointment's record, at one more read for an edit that is refused: `a_keyed_edit_is_not_refused_for_an_appointment_that_was_cancelled_before_it_began`.

**A token that may not write those keys.** A plain write to a key that says who owns a facility [needs an `admin` token](../freight/facility-given-away.md). Its repeat under a `book` token got a bare 403, which says that nothing changed, since only a handler can tell what is written.
That 403 now says `unknown`, as any other refusal of a token does, and costs nothing: `a_saved_request_is_not_disowned_because_the_token_of_its_repeat_may_not_write_its_keys`.
