# A Python feed skipped changes while a facility was unread

**Found by** a separate check of recorded requests. [Setting facilities aside](what-feeds-left-out.md) had caused it.

**How it showed.** With a shard out of reach and signals whose handler raises, a feed gave 3 to 5 of 13 moves at a facility that could be read.

**Cause.** Naming a step's place told the core that the caller had that step. While anything is unread, steps share a place.

**Fix.** `ChangeFeed.next` first looks at the step that the core keeps, and names its place only if it has returned that very step.

**Test.** `tests/test_feed_steps.py`, with a stand-in for the core.

**Cost.** One more call into the core, and a copy of each step's text.
