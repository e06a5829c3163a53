# A day at the dock, from the documents alone

A model that had read none of the source did an owner's and a dispatcher's jobs on four `dev` peers, with the README, the guides and `--help`.

| by | done |
| --- | --- |
| the command line | limits, types, a blocked door, a window, a hold, a trip with pallets, a series, a spreadsheet (dry, real and again), a search, an edit, the overlap warning, a request, three marks, an eviction, a bar, `evict-all`, the report |
| Chromium | a hold and its confirmation, a spreadsheet, an approval, the gate, the report, evicting all of a broker's, and the holder's notice of that. Forty doors fit 1400 by 900 pixels with no scrolling |

Not tried: a token of scope `gate`, visitors' webhooks and calendars, a trip in the browser, and 1,000 rows.

Nothing was lost, and no answer was wrong. These were in the way:

| finding | what was done |
| --- | --- |
| The README's table had neither dock.md nor dispatch.md | added |
| `--requires-approval` needs `true` after it, and no page showed that | added to dock.md |
| The nginx recipe's pattern of streams missed a facility's feed of visitors, which got 502 while the peer was down | fixed. The test now takes the streams from `/openapi.json`, and failed before the fix |
| The command line marked tomorrow's appointment as a no-show with no warning. The console's gate does warn | reported |
| An `invalid` row of a spreadsheet's results has its number, and not its load | reported |
