# Three designs for a reservation

**Problem.** In 882db9df an appointment at any of 60 doors takes 5,300 bytes of a payload, and every byte of a payload goes to 200 seats. Three designs
let seats decide a range of time at a set of doors instead.

- **Claims.** A take carries no proof. Each appointment is a row, the earliest live row wins, and a reader lists the day's page.
- **Occupancy.** A take carries a row of bits for four hours of the facility, with its Merkle path, so nothing ever queues. A reader fetches that row.
- **Merged.** The payload of claims, but each fold merges a page's claims into one row. A reader fetches that row and the unfolded claims.

**Method.** `cargo run --release --example reservations` at 91adf27a builds the real proofs for each layout of rows. The shard is one of 1,024, with 500 million keys in all and
20 unfolded runs at 8,000 appointments a block. Times are the quickest of 300 checks on a shared Xeon, in one run. The prototype has no ledger, and its rows are
stand-ins of the expected size. A take's 37 to 44 bytes are counted from its fields, and a fold's share is one fold's bytes for each row, times its 80 copies.
The signature, the sealed load and the index of the window's ranges are the same in all three, and are left out. Readers are cold.

| doors; appointments that day | design | payload, B | a seat's proof checks, µs | read, B | checking the read, µs | folds, KB |
| --- | --- | --- | --- | --- | --- | --- |
| 4; 12 | claims | 37 | 0 | 7,954 | 48 | 26 |
| | merged | 37 | 1.4 | 6,477 | 39 | 74 |
| | occupancy: folded; written lately | 1,219; 1,614 | 7.5; 8.6 | 2,625; 1,576 | 18; 9 | 51 |
| 20; 80 | claims | 39 | 0 | 20,348 | 86 | 26 |
| | merged | 39 | 2.5 | 9,203 | 39 | 156 |
| | occupancy | 1,317; 1,712 | 5.5; 8.7 | 2,721; 1,672 | 14; 9 | 51 |
| 60; 400 | claims | 44 | 0 | 78,427 | 269 | 26 |
| | merged | 44 | 1.1 | 22,490 | 43 | 154 |
| | occupancy | 1,562; 1,957 | 7.0; 9.2 | 2,961; 1,912 | 17; 9 | 51 |

A payload's byte is sent about 300 times, with the spare shreds. So the federation sends, for one appointment at those three facilities:

| design | KB |
| --- | --- |
| claims | 45; 58; 118 |
| merged | 92; 177; 190 |
| occupancy, folded | 419; 449; 523 |

**Choice: claims.** Occupancy is two to three times over the budget of 550 bytes before it has a load, and spends half of a seat's 15 µs on the path.
Merging was expected to win on busy pages. It does cut their reads to under a third, but the fold's witness must then carry the whole old row to 80 seats, for the
one to ten claims that a page gains between two folds. Merging only at every tenth fold would remove most of that cost, and was not measured. It would still change folds, history and receipts.

**What claims leave.** A cold reader of a full page of 60 doors takes 78 KB and 269 µs, which is over half of a gateway's budget of 500 µs. That cost falls on one
keeper and one gateway, of which there are thousands, and not on the 200 seats. A resource's rows never change, so a reader could keep a page and ask only for newer rows.
