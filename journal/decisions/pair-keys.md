# One sealing key for each pair of brokers

**The problem.** An appointment took about 790 bytes where the budget is 550. Its sealed load was 436 of them: two HPKE wraps with a header and a tag (180), and text padded to 256.
Sealing took four X25519 multiplications, and a list took at least one for each load.

With one static exchange for each pair of keys, the difficulty is how a reader learns the other party's public key of that time. Announcements are written over, and a restore keeps no history.

| how the reader finds the other key | bytes added to a load | why not |
| --- | --- | --- |
| The envelope has both keys | 81 | Size |
| It has short ids, and a directory in the log has every key | 25 | More reads, and a load would be lost with a directory row. Keys that 882db9df announced have none |
| A row for each pair holds a wrapped key | about 25 | The same, and a pair's first bookings would race to write the row |
| **It has the XOR of both keys, and one byte of one** | 50 | Chosen. A keyring alone opens it. The byte rules out 127 of 128 wrong keys with no exchange |

**Nonces.** One row can be sealed many times with different texts, as when a request key is reused or two gateways race, and transactions that conflict are public. So a nonce made from the row's key would
repeat. A random one adds 12 to 24 bytes. AES-SIV needs none, and shows only that two texts for one row are equal, which the marker's digest already shows.

**The key is not bound to the federation.** A restore or a recovery gives the federation a new id, and loads must still open. The key is bound to both public keys, and the ciphertext to its row.

**A thief is no better off.** HPKE to two static keys already opened with either secret. After a `rekey`, the exchange involves neither the stolen key nor anything derived from it.

**Padding.** Text is padded to 128 bytes if it fits, and else to a multiple of 256 as before. Rivals learn one more bit of a short load's length. With 256 the budget cannot be met.
The record also lost its owner's name, which no reader used.

**What it gained.** A signed booking of any of 60 doors, with 70 bytes of details and two-letter names, is 529 bytes. Longer names of brokers and facilities add to that. `scripts/appointments` gave 397 bytes of a block's body
for each booking, against 677. By arithmetic the pair's key saves 130 and the padding 128. The machine was too busy to show a change in CPU time.
