# A double click pressed the confirmation that appeared under it

**Who found it.** A separate test of the console, in Chromium on four real peers.

**How it showed.** With 120 to 450 ms between two clicks, an appointment was cancelled, a save stranded appointments, and a bar was lifted again.

**The cause.** A question takes the place of the button that raised it.

**The fix.** One rule, `ignoreSecondPresses` in `dom.js`. A second click reaches no button that writes, or that is in the panel or the result. A click is a second one if the browser counts it so, or if it is within
600 ms and 8 px of the last with nothing typed between. A repeated Enter is ignored there too. Confirmations are now also off in a stall.

**Tests.** `test_a_second_click_confirms_nothing`, `test_a_second_click_that_the_browser_does_not_count_confirms_nothing_and_a_later_one_does`.

That was not enough for [a slow double tap](console-slow-double-tap.md), and no question relies on it now.

**The cost.** One who means to click twice on one spot must wait 600 ms.
