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
| The command line marked tomorrow's appointment as a no-show with no warning. The console's gate does warn | fixed in the second try |
| An `invalid` row of a spreadsheet's results has its number, and not its load | fixed in the second try |

## A second try

Another model, which had also read no source, did what the first had left out, and typed mistakes on purpose.

| by | done |
| --- | --- |
| the command line | types, a blocked door, a daily limit, a request, a window, a hold, an edit, a series, marks, a bar and the report. A sheet of 1,000 good rows and 6 bad ones gave 1,000 `free`, then `booked`, then `already`. `evict-all` ended all 1,000, and said that 1 remained when it raced a broker that was not barred |
| curl | a token of scope `gate` found and marked a load. It got 403 for evicting, unmarking, adding and another firm's facility. The visitors' calendar had all 1,009 appointments |
| a webhook of visitors | got 1,009 `visit.booked` and 1,000 `visit.evicted`, as many as there were |
| both curl and the command line | ranges, conditions and counters on plain keys |
| Chromium | the gate under its own token; a trip that was refused for its pallets, and then booked; the holder's notice of 1,000 evictions; and the sheet, booked anew after them |

Not tried: Python, a kiosk over TLS, a hold's lapse, approving in the browser, and any rate or latency.

Nothing stopped either job, nothing was lost, and no booking's result was wrong. These misled, or cost a second attempt:

| finding | what was done |
| --- | --- |
| `facility mark` took tomorrow's appointment with no warning, after which its holder could not cancel it | it warns as the console does, and says how to take the mark back. The command reads the appointment once the mark is saved, so a kiosk's request costs no more |
| No row that was `invalid`, `taken` or `denied` named its load | each row has `load`, in every interface. It is cut at 200 characters, since a series repeats it up to 260 times |
| A dry run with 1,000 free rows and 6 invalid ones exited with 1, and gave no totals | the totals follow on standard error |
| `--latest-start 11am` got `"11am" is not a time`, though a closure may end so | taken on the start's day, unless the start has an offset |
| `facility mark` takes `no-show`, and `--state no-show` got a deserializer's error | taken |
| A calendar's URL with `visitors=1` was refused for its token, since the guard parsed the whole query to find that | the guard parses only the token, and the answer is 400 and names `visitors` |
| With 40 doors free, the form said `door 1 or 2 or 3 or 4` | it adds `and 36 more` |
| `evict-all` said `Bar it, and evict again, certified at height 299`, and exits with 0 when some remain | reworded, and dock.md gives the exit code |
| dock.md's link for a kiosk is not for a browser on loopback | dock.md names `console --as` |
| Asking for another firm's visitors gets advice for an edit: `Ask that broker to change it, or choose another name` | left. The sentence before it names the owner |
| A facility with no name of its own is `ORD-17: ORD-17` in the console's lists | left |
