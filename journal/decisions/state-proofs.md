# Proofs about rows

Figures are from `cargo run --release -p harborline-proofs --example rows`, on an Intel Xeon (Emerald Rapids) VM that
was also compiling: the best of five tries, in a shard of 2 million keys. Every key has a folder of its own, which is
the worst case. Figures from the prototypes say so.

## The problem

Seats are trusted and hold no rows. Keepers hold rows and are never trusted. So a client needs proof that a value is
the *newest*, that a slot is free, or that a listing is whole, and a seat must certify a shard's new root without the
shard. `jmt` and `nomt` fix paths at 32 bytes, so cannot list a folder in order (the prototypes). The trie is our own.

## One partial tree

A branch's hash covers its whole prefix, so an insertion never changes the hash of a subtree beside it. A partial tree
then reads as a sorted list of leaves and hidden subtrees. A lookup is a search of that list, and a fold or a chunk is
a merge of it with new leaves, hashed by the same builder that makes runs. Nothing recurses, so a peer cannot overflow
a stack. The proof *is* its wire bytes, and a fold is checked as they are read.

| writes in 16 runs | 48 | 320 | 2,560 | 20,000 |
| --- | --- | --- | --- | --- |
| a fold: bytes a write | 637 | 528 | 427 | 325 |
| a seat checks it: µs a write | 5.6 | 4.7 | 3.8 | 2.9 |
| a seat builds the runs: µs a write | 0.8 | 0.8 | 0.8 | 0.8 |
| a read through all 16: bytes | 3,099 | 4,527 | 6,117 | 7,754 |
| a client checks it: µs | 18 | 25 | 33 | 44 |

We aimed for 400 bytes a write, and reach that only in folds of several thousand writes. About 75 of the bytes are the
write's own leaf; the prototypes' 333 at 2,560 writes left that out. The rest is nearly all sibling hashes, so what
helps is a longer fold period, and keys that share folders.

## The hash

This was later reversed, and runs were given filters: see [the speed of rows](../measurements/speed-of-rows.md).

| | 71 bytes, alone | checking a fold of 2,560, a write | checking a read | |
| --- | --- | --- | --- | --- |
| SHA-256, with the processor's instructions | 135 ns | 3.8 µs | 32 µs | chosen |
| BLAKE3 | 153 ns | 4.2 µs | 34 µs | |
| BLAKE3, with a node's first 32 bytes as its key | 88 ns | 2.7 µs | 26 µs | |

A branch is a little over 64 bytes, so it takes two blocks either way. The keyed form takes one, but it relies on there
being no collisions across keys that an attacker picks, which has had less study, and it saves a seat 1 µs of its 25.
A processor without SHA instructions would favour BLAKE3; we did not measure one. We guessed that feeding the hasher a
field at a time was costly. Alone it is (153 ns against 135), but one buffer made no difference in the trie.
The variants were each a few lines of `Hashed::hash`, and were not committed.

## Cuts

A fold must fit in a message whatever names an attacker picks, so a write is charged for its worst path: 34 bytes for
each bit of its name, and for 88 bits of its folder's hash, since going deeper takes 2^88 hashes. A test builds the
deepest path that names allow. The charge for a 20-byte name is 9.4 KB, some 20 times the real cost, so only 6,700 such
writes fit between two cuts. With one cut to a fold and a fold a second, a hot shard would miss 10,000 writes a second.

We could have let folds from later cuts queue up, but a seat cannot judge one until those before it have landed.
Instead a fold may end at *any* of up to eight pending cuts. One cut always fits, and a keeper takes as many as really
do. All valid folds still agree on the tree at each cut.

Cutting *after* a run that nears the cap would let small writes starve a transaction of 1,024 longest keys, which needs
nearly all of it. So a run that does not fit gets a cut *before* it, and a shard with a cut to spare has its full room.
Room is 0 at 192 unfolded runs, which bounds a read's proof.

## History

A tree's leaf holds its row's digest, its height, and a hash chain over the heights of the key's earlier writes. So the
witness alone gives the next leaf, for 9 more bytes a leaf. Chaining whole leaves would have needed none, but keepers
would store 40 bytes for each old write.

A counter can be written in every block, and its row must still fit in a chunk. So keepers keep a key's last 10,000
earlier heights, and a proof says whether there were more. It cannot say so falsely. Older ones are only in the log.

## Smaller choices

- The table's root covers its height and its number of shards, so a proof is checked with that root and nothing else.
- A link covers the height of the one before, so a watch proves that it reaches back far enough without another run.
- A listing carries its tombstones. Only the row shows that a key was deleted, so a page can be empty and not the last.
- A chunk opens the tree only at its two ends, and its rows supply the rest. Showing each leaf would add about 75 bytes.
