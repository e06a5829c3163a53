# An invitation stopped working once its pinned header was pruned

**Found by** a separate test of membership.

**How it showed.** A code for 72 hours failed 3,000 blocks after it was made, with epochs of 20 blocks. `join` said that no peer in the code had answered, while all were up.

**Cause.** A code has only the hash of the header that it pins. `join` asked the code's peers for that header, which they drop once the archive has it, and it took "not held" for silence.

**Fix.** `join` then asks those peers, and the members that they name, who archives that epoch, and takes the header from the epoch's manifest. It accepts only a header with the code's hash, as before, so a liar can only waste time. The code's format and the messages are unchanged. If the archive fails too, the message says which block is lacking.

**Not chosen.** Putting the header in the code would not mend codes that are already given out. A client that starts from genesis could fetch it, but that trusts the retired keys that the pin is there to shut out.

**Test.** `an_invitation_works_though_its_peers_lack_the_header_that_it_pins_and_a_false_pin_does_not`. Pruning takes thousands of blocks, so the test's code names a peer that lacks the header because it joined later.

**Cost.** Such a join downloads one epoch's headers.
