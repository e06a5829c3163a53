# The console, the Python package, and tests from outside

## The problem

A dispatcher will not use a terminal, and most brokers' programs are not in Rust. Both must get the same definite answers
as the library gives. And a federation has 200,000 laptops, nearly none of which has a console open.

## The peer keeps nothing for the console

The charts need two minutes of history. The peer could sample itself into a ring, but then every idle laptop would wake
for a page that no one reads. So the page reads the blocks, which carry their times, counts and signers already, and
remembers them itself. A tab that is out of sight closes its watch and stops asking. The price is that the latency line
starts when the page opens, since a block does not record when a peer heard of it.

Measured once, over 30 s each, with four idle peers, a debug build and a very busy Intel Xeon (Emerald Rapids) VM. The
figures are shares of a core:

| the console | its peer | the other three |
| --- | --- | --- |
| never opened | 0.97% | 0.90 to 0.93% |
| showing a dock's day | 1.07% | 0.97% |
| showing the federation | 1.03% | 0.87 to 0.97% |
| closed again | 0.83% | 0.87 to 0.90% |

## The token

| where it could go | why not |
| --- | --- |
| a cookie | a browser sends it to every port on 127.0.0.1, so any other local server would get it |
| the query, which `EventSource` needs | it is sent, and ends up in logs |
| after the `#`, and then the tab's own storage | each new tab had to be given the token again |
| after the `#`, and then the origin's local storage | chosen; an origin includes its port, and the page reads its events with `fetch` |

A browser's history may still keep the link, in a profile that is as private as `secrets.toml`. `--open` does not put the
link in a command's arguments, which other users can see, but in a private file that leads on to it. Rivals choose the text
that the page shows, so the policy turns on trusted types and defines none: a slip with `innerHTML` would throw.

## It shows only what is true

The first console drew one folder of raw keys, and kept its own copy of the rows. "Booked" stayed on screen after a change of dock, and "is yours" could
stand beside "Not confirmed yet". Now the page keeps no model. Each part names a request, and one loop (`live.js`) draws the answer and asks again when a stream
says that something changed. A part that cannot be read puts up a banner and dims the page. A result goes when its user moves on, or when its
appointment changes. A form whose chosen time is taken empties that field, and never picks another time for its user.

Reading every view each second would have been simpler, but a facility's day takes several proved reads. So the day and the doors follow streams, and only forms, trailers and the
list of facilities are polled, while they are open. A browser has six connections to a gateway for all of its windows, so the windows share four streams by a lock, and the rest poll.

Screenshots at a phone's width showed a booking's length and cut off whose it was, so the holder now comes first.

## A lost answer

If the peer stops answering in mid-booking, the page cannot know. It then says so, starts no other write, and keeps
sending the same request under the same `Idempotency-Key`, even after a reload. If that fails too, it is still "not confirmed":
a second try's failure says nothing about the first. Python had the same trap. A mistyped ticket first raised `Invalid`,
which is a `NotSaved`, on which a caller would book again. It is a plain `ValueError` now.

## Wrong guesses that screenshots showed

- A joining peer's bar was full while it served 0 of 64 shards. "Catching up" had been counted as copied, but a shard is
  in that state before its copy as well as after.
- A quarter of the seats of four healthy peers are always empty, since no one waits for more than 134. One block could not
  tell a dead peer from a slow one, so the page also shows how often each has signed. Healthy ones showed 58 to 83%.

A history rebuilds a whole block for each line, so it is fetched on request, and not as the arrow keys pass a slot.

## Python runs the Rust client's own retry loop

A loop in Python would have been shorter, and a second place to get "never start an attempt that could commit beside the
last" right. Instead the client hands each attempt back to the calling thread. The package is a member of the workspace, for
its lock file and lints, but not a default one, so that `cargo build` needs no Python.

## What schemathesis found

No server error. But 8 of the first 12 operations refused requests that the document allowed, since it did not say what a
key is. The rules are in it now. Then it found that `23845766.0`, a whole number in JSON Schema, was refused as a height, and
that the document called a watch's events strings. A second seed, with more examples, found that it let a header be null.
Two refusals depend on the log and not on the request's form, and became 409: a height that is not reached, and a reused
`Idempotency-Key`. One gap remains: a schema counts a key's length in characters, and the gateway in bytes. The tool's own
worker threads crashed Python 3.11.7's parser, so each path gets a process.
