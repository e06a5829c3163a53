# A copied root key signed two restores of one closed log

**How it showed.** `sign` [notes what a key has signed](two-futures-of-one-past.md) in a file beside the key. A copy of the key without that file signed a second restore of the same export, and both federations would have confirmed the same slots.

**The wrong guess.** We had thought that a close cannot name its successor, since the successor's identity rests on the export, which comes later. But a closed log goes on deciding blocks, so a *second* resolution can name it.

**Fix, in protocol version 4.**

- A closed log passes one kind of resolution, alone: `NameSuccessor`. The first stands. It changes nothing that a restore carries over, so the export stays whole.
- A restore's genesis says which federation must name it. `accept` derives that from the export and the old genesis, so a drafter cannot leave it out, or found on an older protocol version that has no room for it.
- `resolution prove` writes the old genesis's front, a block's provenance and the registry's head to a file. The new genesis has the old identity, which is a hash of that front, so `sign` checks the file with no network and no other input. `accept` checks it too.

| option | why not |
| --- | --- |
| `sign` asks the old log | A root key may be on a machine with no network |
| The proof goes into the genesis file | Each founder makes its own copy of that file, and a firm that is new has no old peer to ask |
| A second export as the proof | It has every row |
| No way around the proof | If the closed log's machines are lost, or a founder of the named federation never signs, the rows could never be restored |

So `--without-naming` exists. Every founder must give it, twice, and the notes beside the keys still apply. It says that the old log decides nothing any more, which is the stuck log's case and a stated limit.

**Cost.** A restore takes one more resolution, and the old peers must run until it has passed. A proof from a long log may rest on a checkpoint, and then needs `--trust-witnesses`, as its export does.

**Tests.** `a_root_key_that_was_copied_without_its_notes_signs_one_future_for_a_log` was expected to fail, and passes. So do `no_other_logs_word_and_no_damaged_proof_names_a_successor` and `a_closed_log_names_one_successor_and_passes_nothing_else`.
