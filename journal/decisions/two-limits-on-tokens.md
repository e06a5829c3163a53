# Two ways to a token that no rule of the gateway can close

An audit of the known issues asked for a fix of each, or the reason that there is none. Both stay in [what is not defended](../../docs/design/not-defended.md#stolen-keys). No code was changed, and the options below were weighed and not built.

## Another user listens on the loopback port while the peer is down

A program sends `Authorization: Bearer` to a plain TCP port, and a browser runs whatever page that port serves. While the peer is down, none of our code runs at either end. So the other user gets just the bytes that the gateway would have got, and those must be enough for the gateway.

| option | why it is no fix |
| --- | --- |
| The gateway proves itself first, or tokens are signatures | `curl` and every HTTP library send the header at once. A page that checks is served by the impostor |
| The gateway refuses a token from another user's socket | A named token is meant for other users' programs, and works over TLS from anywhere. Only the owner's token could be bound, and only where the system names a TCP caller |
| Something holds the port meanwhile | That needs a process that outlives every crash, or a port that only root may bind. Neither can be a default for a program that any user runs |
| Every start ends all tokens | Every program would then stop at each restart |

A caller can tell only if it checks who answers. The socket's folder and TLS both do that, and both exist.

## A revoked token works again

**After a folder is lost in the stall in which the token was revoked.** Take two histories with the same backup. In one the token is revoked in the stall, and in the other it is not. Then the disk is lost, and the other peers restart before the log moves.
Every disk that is left is the same in both, so a restored gateway must treat the token alike in both. To refuse it means that no restore keeps any token, which is what a backup is for.
The gateway does send the revocation during the stall, and it is saved if any peer that holds it outlasts the stall. To have those peers store it would let any key fill rivals' disks with what no block has paid for, and would still fail for a gateway that is cut off. `token revoke` says when the log lacks the revocation.

**After a kiosk's disk image is put back.** A kiosk's key may not write, so the revocation is only on that disk, and an image brings back every byte and inode from before. The same two histories apply. A kiosk that could write its revocations would be a new right in the log's rules.
The operator can say that the disk may go back, with `may-roll-back`, and every start then revokes the kiosk's tokens.
