# After ten changes of time zone, every edit saved a false stranding

**Found by** a separate test of views and feeds.

**How it showed.** The first zone was back, yet a new name saved `stranded`, and the holder `restored`, until the holder had no notes left.

**Cause.** [The fix for a ninth zone](ninth-time-zone.md) calls an appointment stranded whose clocks the plan has dropped. The owner's edits saved that guess over the holder's proof.

**Fix.** The clocks of the last `restored` note stand in for the dropped ones, unless the holder has since noted a stranding. An owner saves no note on dropped clocks alone.

**Test.** `once_the_first_of_many_time_zones_is_back_only_another_strands_an_appointment`.

**Cost.** With no such note under the clocks that are kept, the owner's views call the appointment stranded, since the zone has changed too often to tell.

**A wrong guess.** That the holder's notes were enough. It writes none while its owner's are right.
