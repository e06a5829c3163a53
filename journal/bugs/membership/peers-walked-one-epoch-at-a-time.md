# A new peer walked hardly faster than the log grew

**Found by** the simulation's `an_archive_of_500_epochs_is_handed_on_amid_faults_while_new_ones_become_safe`, once other fixes had changed its story.

**How it showed.** Three newcomers in turn had no pin. Each walked from genesis at about 80 epochs a minute while the log made 55, and the last did not serve within 900 s.

**Cause.** For each epoch in turn, a peer asked a guide for the vault and then an archivist for the manifest. It drew the archivist afresh each time, so a silent one cost 4 s again and again.
[Clients had been cured of this](slow-walk.md), and peers had not.

**Fix** (`protocol/node/manifests.rs`). A peer has as many manifests on their way as a client does, by the same rule. It asks for a vault once for all of those, and asks last whoever has failed it.
After a look for a checkpoint it goes back to the way that last worked, where it had asked every guide for headers that none has. No message has changed.

**Test.** That test, with its seed, limits and workload as they were. Seeds 2 and 3 of the same plan pass too.

**Cost.** Up to 32 manifests in memory, with 512 members and headers between them. Epochs of the default length still come one at a time, and each lasts minutes.

**Wrong guesses.** The mender was suspected, and had not begun. So were [calls to newcomers](sleeper-that-knew-no-one.md). Giving every newcomer a pin made the test pass, and was undone, since that eased it.
The first fix asked to be woken at once after each epoch, and the simulation rightly took a run of those for a spin.
