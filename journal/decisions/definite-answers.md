# Definite answers

A dispatcher who is told "not booked" books elsewhere. So a client may say that only when it is certain, and a
gatherer that says "busy", "invalid" or "doomed" may have passed the transaction on all the same.

## What decides a transaction

- **A receipt from inside its window.** An id has at most one outcome there. A receipt from after the window may be
  a replay's, whatever its verdict, and only starts a search.
- **Absence from every block of its window.** The search starts at the client's tip when it signed, since the nonce
  was new. If the pool has forgotten those outcomes, the blocks are rebuilt from their pieces.
- **Doom:** a verified read showing that each choice read something that has since changed, and absence up to the last
  of those changes. The read alone is not enough, because the change may be the transaction's own. A test has
  gatherers answer every commit with "doomed". A claim that cannot be proved in a second, as with a changed folder
  or the window's rare false conflict, is answered by sending the same bytes with `insist`.

Anything else only chooses the next gatherer. When patience runs out the answer is "undecided", with a ticket. No
second attempt begins before the first is decided, so a swallowed transaction is resent and never signed afresh.
That is also why overload is refused before anything is signed: afterwards, "no" takes 65 blocks to prove.

## What we changed

The first draft searched for a transaction whenever it was late. But a seat builds a block's outcome trie again for
each search, and a stall makes everything late at once. A gatherer answers a resent id with its receipt anyway, so
the client now searches only once the window has closed, or to prove doom. We saw this in the code, and did not
measure it. Many doomed transactions at once would still cost a seat that work.

A transaction with a caller's own read height always insists. Its abort is final, and the caller was promised a
certified height for it.

## Request keys

A ticket is lost in a crash, and a file on one laptop is no help on another. So the record is in the store: a marker
row, `@broker/.requests/xx/...`, named by a hash of the request key, which the request reads and writes in its own
transaction. Two calls under one key conflict on it like any others. It holds a digest of the request and the result,
and each choice of an offer writes its own.

We did not derive the nonce from the key instead. An id also covers the read height, and is unique only for a window.

- A result that wrote nothing, such as "taken", is stored too. Otherwise asking again could book after all.
- A call that is not retried can lose to its own twin. Until e0161c9 it was told "not saved", which was true of the call
  and false of the request. It now reads the marker before it says so.
- Other errors speak only of their own call. After "undecided", ask again until there is a result.
- Markers are never removed. We weighed a life of a day or a month, as payment services give their keys. But a laptop that is opened
  after a holiday would then book twice, and nothing would be saved for it: a deleted key stays in its tree as a tombstone of
  nearly the same size. [namespaces.md](../../docs/reference/namespaces.md#request-keys) tells users so.

## A liar with a long memory (7d7b018)

A lookup turns to the pieces when the pool says that it has forgotten. A liar that always said "busy" could put that off for
only 5 s. But one that kept the outcomes could give a true answer about one block every few seconds, and so start the 5 s again
65 times. Now a short answer sends the next question to someone else, and once most of those asked have forgotten, the rest is rebuilt.
