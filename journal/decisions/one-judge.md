# One judge of an appointment's rows

## The problem

Seats let an owner give a visitor any claim, and put any note beside one. Readers decide what those mean, and six places did so for themselves: the story, the sweep, the day, the owner's lists, `evict-all` and the receipt. [Eight bugs](../bugs/freight/views-judged-gifts-apart.md) were each two of them that disagreed. Protocol version 4's rows stay for good, so the readers had to be mended whatever a later version might do.

## The design

`replay/judge.rs` takes one id's claims, and makes a `Judged`, whose fields are private. It goes through the rows once, a transaction at a time, and keeps what is live, what is vacated and the mark. It finds which gifts count, the one ruling of each transaction, and what a sweep spares. Every view takes those from it.

| choice | instead of | why |
| --- | --- | --- |
| Vacated time with no mark to account for it becomes a release | a `booked` revision of the whole length, with a warning | No later code then needs to know of the case, and `minutes` is true |
| A gift that is queued when it is made does not count | a revision when it comes to stand | A holder's feed sees no rival's rows, so it would have had to poll, and a sweep of the rival would have erased that moment |
| That test reads swept rows too | the page as it is | Otherwise a sweep of the rival turned the eviction back into a move, with no event |
| A holder that has put its id in pieces loses the rules that protect it | judging a link by its neighbouring pages alone | That needed an extra page for each move, and a claim that raced the owner's move still voided it |
| A gift names the page from which links lead to it | the page of the holder's first claim | Only a row of the holder's own led from the first to the later ones. Release 0.3.0 follows either |
| The sequence leaps at the first row that is overruled | counting on | Release 0.3.0 had made revisions of such gifts, and a calendar drops a lower sequence. No honest history has such a row |
| A receipt names stray gifts, and only if its own pages cannot rule them out | every receipt carries its chain of links | An honest receipt stays byte for byte what it was, and an old one has no chain. Whoever edits the list can only prove less, or prove a claim that did stand |

A receipt may not name marks to leave out, or a holder could drop its no-show. If its few pages would show another mark than the story's, it has all of the appointment's pages.

## The generated histories

`judged/generated.rs` has a modified owner sign moves, shortenings, extensions, strays, vacatings and marks beside random claims, among honest moves and a rival's bookings, and then sweep. After each round it holds the history, both feeds, both lists, both searches, three brokers' days and the receipt to the look-up. The rival then tries to book whatever is offered of the time that any view calls kept. A second generator has a visitor hide, show and plant pages under an honest owner's moves.

With release 0.3.0's readers, 5 of 33 seeds gave a door twice with no warning: 100, 201, 600, 602 and 900. An earlier generator had missed that in 6,966 steps. This one puts a random mark beside every claim of each transaction, and ends each episode with a sweep. Its first run with the judge found one more fault, which was the receipt's false mark across midnight.

## What a separate try at breaking it found

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| An owner revived a visit that its stop had replaced | The owner made it 288 claims. The honest holder's extension was the 289th, which counted as putting it in pieces | A stretch is whole with any number of claims up to its minutes. Nor is a holder blamed for pieces that follow an owner's cut | `a_holder_that_extends_a_visit_of_many_claims_waives_no_rule` |
| A visitor voided an honest owner's move, by racing it with a claim that adjoined its own | The id stayed whole, and the move had not amended that claim | A holder's take that leaves a live claim unamended waives the rules too. One that amends them all conflicts with the move | `a_visitor_voids_no_move_by_overtaking_it_with_an_adjoining_claim` |
| A move was answered `booked`, and was `queued` | The revision of a gift that did not count was an owner's move, which forgot an earlier cut | That revision changes nothing else. The generated histories now check answers too | `a_gift_that_does_not_count_hides_no_earlier_loss` |

## Cost

An ordinary booking does nothing more. With a daily limit, it judges its broker's own claims of that day, where it joined them before. A look-up of an appointment that its owner has moved checks the gift against the earlier claims of that page, and takes one more range if the page has a bulk eviction.

## What is left

A gift of release 0.3.0 does not lead to its link. If the visitor then deletes its list of pages, the owner finds the link among its own rows. A third firm's day shows that door as taken by the owner, since a search there would let an owner make every reader fetch all that it has ever written about a holder.
