# A panic when a held key was freed

**How it showed.** A booking under a request key also wrote a held key, which a rival held at the height that was read and had freed since. The client panicked, with
"no entry found for key". A rival could bring that about by the timing of its release.

**The cause.** It came with the [storing of refusals](answers-under-a-request-key.md). The attempt that goes back to store one reads only the marker. If it finds that
the key is no longer held, it runs the request after all, and a booking takes its keys to have been read.

**The fix.** The keys are fetched before the body is called, on every path. That costs nothing where they have been already.

**The test.** In `client`, `a_booking_is_made_if_the_held_key_that_denied_it_has_been_freed_since`.

**What was tried against it.** 60 keyed bookings with a fallback, while a rival freed the held key, or freed it and took it again up to three times, after waits of 0 to 1.5 s. In half of them the client's reads lagged.
None panicked: 5 booked and 55 were refused. Each held its slot only if it said so, and a repeat from a new client got the same ending.
