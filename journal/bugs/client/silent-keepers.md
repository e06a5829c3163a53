# Silent keepers hide the honest one

**Found by** a second separate test of the core. **It is open, and no fix has been tried.**

With 19 of a shard's 20 keepers silent, and the honest one ranked last, every read got 503, five times running.
By reading, `client/ask` asks the next keeper only after 2 to 4 s, and does not blame the silent ones when its deadline passes, so each read starts with the same order.

`test_silent_keepers_do_not_hide_the_one_that_answers` shows it.
