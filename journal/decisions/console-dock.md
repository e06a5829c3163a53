# A dock's work in the console

## The problem

The gateway could [evict, mark, approve, hold and book sheets](dock-work.md), and the people who do that work use no terminal. The facility's editor sent a whole plan,
so it would also have dropped every limit and type that the command line had set. And a trial as a dispatcher found that about seven doors fit on a screen.

## Forty doors

At 1280 by 760 the board has about 840 by 620 pixels beside the panel.

| layout | an appointment of one hour gets | |
| --- | --- | --- |
| a column of 112 px for each door | 112 by 60 px, with 7 doors in sight | kept up to seven doors |
| forty narrow columns | 19 by 50 px, or two letters | worked out, and not built |
| a row for each door | 61 by 15 px, or a load's number | chosen from eight doors on |

Both are one grid with its axes swapped, so the arrow keys and the placing of holdings are written once. On a phone the rows keep a finger's height, and the board scrolls.

## A batch is a write like any other

At first a batch under a fresh request key booked every row anew, so a dispatcher who corrected one row and ran the sheet again would have booked the rest twice. A key made from the file
would have kept each row's first refusal for good. So 9f8d4033 sent batches with no key. The gateway then echoes nothing, no refusal can settle a request, and the page needed a second retry rule.

The gateway now recognizes a row that stands under any key. Each step of 500 rows has its own key and goes through the one remembered request, which is settled once no row is `unknown`.
A reload finishes only that step, and tells the dispatcher to check the sheet again.

## Smaller choices

- **Notices.** Evicting a hoard ends thousands of appointments in one block. There was a notice for each, and each change searched all earlier ones. More than three at one facility now share a notice, drawn once for each event.
- **A scanner** sends Enter before the form's lists have come, and the browser refused the empty required fields. The form now locks the load at once, and reads the lists when that booking's turn comes, so two scanned loads do not both get the same time. A first version kept a time that the form had been offered while it waited, and so refused the second load.
- **The gate** gives the keyboard back to its search after each button, or the next scan's Enter would press that button again. It lists no loads until one is named, since drivers can see it.
- **Details** may hold numbers longer than a script's. They were shown as strings, and an edit would have saved them so. They are `JSON.rawJSON` now.
- **Which doors suit a load type** is asked of the gateway's `free`, and not worked out again in the page.
- **A second door for one load** is still looked for by the page before it books. The gateway's `warn` speaks only once the booking is saved.

## What screenshots showed

The page rewrites the times in the gateway's messages, and so spoiled the example in "is not a time, as in …". A long facility's name pushed a series' results out of the panel.
On a phone the gate's buttons were below the load's details, out of sight. A hold's lapse did not say by whose clocks it was.

## A day at full size

Measured once in Chromium, with four peers of a debug build, all on three cores of a very busy machine. A sheet of 1,000 rows for forty doors took 0.8 s for its dry run and 2.5 s to book.
The gate found one of those loads in 0.3 s. Evicting the other 999 took 0.4 s, and their holder's console showed its notice 1.1 s after the owner began to type the reason.
