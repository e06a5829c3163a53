# A slow double tap evicted everything

**How it showed.** In release 0.2.0, on a phone, two taps on "Evict all of its appointments…" evicted them all: 420 ms and 10 px apart, or 700 ms apart on one spot. "Cancel appointment…" did the same.
At the gate, one tap on No-show overrode a completed visit. And a click on a row discarded a filled form.

**The cause.** A question took the place of the button that raised it, and one press answered it. [The guard against double clicks](console-double-click.md) covered 600 ms and 8 px.
Each view made its own questions, and a mark or a replaced form had none.

| option | why not |
| --- | --- |
| A longer time or a wider radius | Any bound has a tap just beyond it, and each increase swallows more presses that were meant |
| Keep the yes button away from the button that asks | A second tap at some offset still lands on it, and a bottom sheet moves when it grows |
| Slide or hold to confirm | It needs its own gesture code, and another way for keyboards and screen readers. A resting finger holds |
| Type a word | No tap could say yes, but each cancellation would raise a phone's keyboard over the question |
| **A tick, and then a button** | Chosen |

Only the last was built. The others were set aside by reasoning.

**The fix.** `question.js` makes every question. Yes takes two different controls, so the two taps of a double tap can at most open the question and tick it. No one key both ticks and sends.
The button that changes nothing lies between the two, at full width, so a finger that drifts from one to the other closes the question. Three taps that jump over that button in the right order do say yes, since that is how a person says it.
The keyboard starts on the question and not on the tick: a scanner's `L 1` and Enter would otherwise tick and send.

- A second Esc used to discard what was typed. It now withdraws the question.
- A write that was left behind no longer takes the keyboard to "Send it again", where a second Enter pressed it.
- `openPanel` asks before it replaces typed work, so no caller can forget to.
- A mark asks unless it only adds to the record: any mark on a booked visit, or Completed after Arrived. A mark that is still on its way counts as made. No-show appears at the start.

The guard against double clicks stays for writes that ask nothing, such as Approve.

**The cost.** One more press for each yes.

**Tests.** `tests/test_console_questions.py`, `tests/test_console_marks.py`.
