# The console did not name a facility that its feed could not read

**Who found it.** A separate test of the recent fixes to typed input and the console.

**How it showed.** A step of the feed had `unread`, and the page showed nothing. So its news and notices seemed complete.

**The cause.** The page read only a step's changes.

**The fix.** A notice names those facilities and trailers until a step comes without them. Our day asks for a partial list, and names what that lacks.

**Tests.** `test_a_facility_that_the_feed_cannot_read_is_named` and `test_a_list_names_the_facility_that_it_lacks_and_shows_the_rest`. Each puts `unread` into the answers itself.

**The cost.** None.
