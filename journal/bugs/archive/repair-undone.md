# The archive undid its own repair, and said that all was well

**Who found it.** A separate test of the core.

**How it showed.** A running peer's `archive-*` files were deleted. Audits found that, and the others made spare copies. Two audits later the peer had its places back with no copy, the spares were deleted, and `status` said 200 sound places. After four peers had done so in turn, a booking's history was gone.

**The cause.** The log never takes back a holder's report, and a draining assignment's faults age away. That is sound only if the holder makes its report true again, and a holder looked at its volumes only once after each start.

**The fix.** A holder forgets what it has seen of a vault, warns, says `mending` and refills it, on any sign of a loss (`Tasks::heed_losses`): a failed audit, a page that cannot be read back, or a file that is shorter than it was.
The store measures a volume before each write and sync, since a write at the old end of a deleted file would hide the loss. The peer measures all volumes every 10 s or more.

**Tests.** `a_running_peer_refills_the_volumes_that_it_has_lost`, and `a_volume_that_has_lost_a_file_is_suspected_once_whatever_comes_upon_it`.

**The cost.** Two `stat` calls for each page written, and about a five-hundredth of one thread. A false audit costs its victim up to two readings of one vault.

**Wrong guess.** That to heed audits would be enough. With 64 vaults, each is audited once in 64 epochs. And a panel samples bundles at random, so it stops noticing once most of them are newer than the loss.

## Protocol version 3

A holder that could not refill still got its places back on its old word. Now its reports are set aside when it fails two audits running (`Assignment::doubt`), so its spares go only for what it reports again.
A report used to repeat what the log had already, and now has only what the holder has seen, or one that was under way would bring the old word back.

The first plan was to erase the reports. But a laptop that sleeps fails audits too, and a holder with no reports is let go at once, perhaps with the only pieces. So the old word still says what its successors must have.

**Tests.** `the_spares_of_a_holder_that_failed_its_audits_stay_until_it_has_reported_again`, `a_holder_that_failed_its_audits_is_kept_while_it_may_have_what_its_spares_lack`.

## What is left

A liar can report again. Its places are among the 66 that a quorum allows for.
Bits that rot in place are found only when the page is read, by an audit or at a start.

**The simulation's oracle** counted a newly safe bundle's places after each event, and one event can save several blocks. In seed 10014 an epoch became safe at 134 places, and the next block set a liar's 65 aside. The oracle now counts in the block that calls the bundle safe.
