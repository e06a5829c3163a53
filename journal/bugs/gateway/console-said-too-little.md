# Six things that the console said late, faintly or not at all

Each showed in release 0.2.0, in Chromium on real peers. The tests are in `tests/test_console_words.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| "Confirmed the hold" in green, though the hold was stranded | The read-back was dropped unless it was good news | It is shown. A read-back that fails is not green either, nor is any saved change to a stranded appointment |
| A cancelled trip kept its pallets, and nothing said so | Nothing links an appointment to its pallets | The question, the ended appointment and Find a load look in the runs of the load's days |
| "send a new request with give_up_approval", "1 to 200 bytes", "at height 723" | The gateway writes for programs too | `words.js` rewords the messages that a form can cause |
| A taken time was told in grey, under the browser's "Please select an item in the list" | | It is a red note, and the field's own message. A change of date keeps the time |
| "Not confirmed" took 70 s when the firm's peer was paused | The page waited for the try to fail | It says so once the status, which has 5 s, shows that nothing can be saved. The try goes on |
| A card was by the facility's clocks, and its history by the browser's | | Both are by the facility's, and say so |

A shorter limit on a try was the other option for the paused peer. It would call every slow write unconfirmed, and refuse the writes that wait behind it.

## What is left

No route lists a firm's pallets. The console reads up to 40 runs on up to 10 days, and says so if there are more. Pallets on a day on which the load has no stop are not found, so the question always says that a load keeps any pallets.
