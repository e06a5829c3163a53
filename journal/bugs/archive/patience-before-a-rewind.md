# A silent keeper used up the time for reading a forgotten height

**How it showed.** Three keepers had restarted and the fourth was silent. A client with a patience of 2 s could not read at a recent height.

**The cause.** A read waits up to 5 s for a silent keeper before it says "not held". [Taking back the later writes](../storage/recent-heights.md) began only then, under the same deadline.

**The fix.** Once a quarter of the patience has passed, both ways go on at once, and the first answer is taken. So a slow keeper that has the height is still heard.

**The cost.** A read at an exact height that takes so long asks for a later one too, and a page for up to 64 blocks.

**The test** is `a_silent_keeper_does_not_use_up_the_patience_of_a_read_at_a_height_that_the_others_forgot`.

**A wrong guess.** Half of the patience. The page in that test takes 1.1 s to rewind.

**Tried against it,** by reading. Both ways prove their rows at the same height, so either may win. A rewind that fails, as for an imported row or a height that is too old, leaves the first read to go on.
