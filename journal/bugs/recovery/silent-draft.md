# A draft left out confirmed blocks, in silence or with only a warning

## How it showed

- With three good salvages at height 202, the draft of a peer that had lost its disk said "The log is certified up to height 0", and nothing more.
- Whoever passed a salvage on could put older contents behind its signature. The draft then left out a confirmed booking, and still counted that peer's seats as heard.
- With too few seats, too few pieces or no keeper for a shard, a draft printed a warning and succeeded. A keeper that was listed but had no rows drew no warning at all.

## The cause

A salvage signed only the federation's name. A draft passed over whatever did not join on to its own peer's log, counted every signer as
knowing its own votes, and took the registry's word for who has a shard.

## The fix

A salvage signs all that it holds, and now says whether its journal is complete, and up to which height its disk has each shard whole.

A draft refuses while any salvage's last block is beyond or beside the log that it can prove, and names the file. The operator then drafts
from another folder, or leaves a liar's out. `Remains::losses` lists everything else, and each kind stops the draft unless `--accept-loss` names it:

| kind | when |
| --- | --- |
| `unseen` | Peers with complete journals have under 67 seats in some round from the last certified one to the second after the last that they saw end, or in the next epoch's first if that may have begun |
| `notarized` | The highest notarized block cannot be rebuilt |
| `blocks` | One of the last 128 certified blocks cannot be |
| `shards` | No surviving keeper has the shard up to a height from which every block to its last run is handed on |

The count of seats used to stop a round sooner. That was too soon: the survivors can have voted in a round whose end they never saw, and
the others can then have gone on without them.

The tests are `a_draft_that_leaves_out_what_a_salvage_proves_is_refused`, `whoever_passes_a_salvage_on_cannot_change_what_it_holds` and
`a_draft_refuses_to_lose_a_shard_until_that_loss_is_accepted` on real peers, and `every_block_that_is_lost_or_may_be_is_named`.

## What it costs

Salvages are of version 2, and making one reads the peer's rows once. A recovery from few survivors more often needs a flag. A liar can have
its own salvage left out, which it could always do by withholding it.

## What a draft still cannot know

That a survivor holds a shard, and that it has forgotten no vote, are its own word. The promise assumes honest peers with 67 seats.
A draft now [names what rests on that word](unproved-draft.md).

## What was tried against it

A rival can draft with a salvage whose peer has since gone back to voting, so [a peer now retires for good](retired-peer-voted-again.md).

By reading, these did no harm: a salvage whose last header is malformed or beside the log, a liar's state or certificates, a salvage of a key that is not enrolled, and a keeper that
is part way through a copy. `every_block_that_is_lost_or_may_be_is_named` fails if a peer without its journal counts as heard.
