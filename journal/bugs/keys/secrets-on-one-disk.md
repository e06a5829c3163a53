# Tokens and keys that rested on one disk or one port

## A restored folder revived a revoked token

Only the disk knew of a revocation, and a second file only moved the problem. Revocations are now rows under `@broker/.peers/revoked/`, which the gateway lets no token write.
A row is named by a hash of the token's digest, so no one can revoke by guessing. A starting peer reads one key for each token that it has, and does not list the folder, which a stolen peer could fill.
`revoked.toml` is the queue, so revocations that the last release made, or that a recovery lost, are logged at the next start.

Making `token revoke` wait for the log would keep a thief in during a stall. Taking tokens before the log is read would let one in at each start. So a revocation holds at once, and tokens from the disk wait,
except where an operator watches a stall.

## The console sent its token to whoever had the port

A proof of knowing the token, in place of the token, does not help: whoever has the port also serves the page. So a link has a code that lives only in the peer's memory, and on loopback the page refuses to send anything else.
Sessions were a keyed hash of the token, so none could be ended. They are now random and listed.

`token create --link` still prints the token, since the guide for programs takes the address and the token from that link. The socket is made only on request: a socket in every peer's folder would be out of reach of programs
that run as other users, and some tools fail to copy a folder that has one.

The last release refuses a `tokens.toml` with a scope that it lacks. A calendar's token is therefore stored as `metrics` under a digest with a prefix, which that release keeps and never matches. An extra field would have been
dropped by its next write, which would have turned the token into one for metrics.

## Backups had voting keys in the clear

Short-lived voting keys that are never backed up were considered, but with two of four peers wiped the log could never resume. So a backup is encrypted to the root key, whose public half is in the log.
The `age` library keeps X25519 recipients behind a legacy feature. So the file's key is sealed as a grant is, with HPKE, and `age` encrypts the body.

## What was tried against it

- **A kiosk's backup revived a token, and an old `sessions.toml` a session.** A kiosk cannot write the log, and logging sign-outs would let any token fill it. So those two files have a stamp of their contents,
  inode and birth time. A copy ends every session, and on a kiosk every token and webhook. The stamp is removed while `revoked.toml` is written, so a crash costs a kiosk no token.
- **In a stall, 8,192 later revocations pushed one out before it was logged.** Only logged ones now give way, and new tokens are refused instead.
- **Each read's body was parsed twice** to be dated, and is now parsed once.

What held: no booking, move, release or sheet writes under `.peers/`.

What is left: anyone can make a backup that a root key opens. With no network, `restore` has no key to check a signature by, and the only secret that a peer shares with the root key is one that thieves have too.
