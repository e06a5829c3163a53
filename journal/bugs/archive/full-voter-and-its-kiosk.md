# A full voter handed its pieces to a kiosk

**How it showed.** Three voters of four reached `archive_megabytes`, and each had a kiosk. The kiosks were given their places, and the voters freed their pieces. Only disks that are often wiped then had those places.

**The cause.** A holder that was present could go for any heir of its own broker. Once it had gone it was weak no longer, so it would be given the places again, to copy anew.

**The fix.** A voter that is present is not let go for its own broker's kiosks. The kiosk still fills, and its word counts, so new epochs become safe.

**The cost.** Both keep the old pieces for as long as the voter is weak.

**Test.** `proofs`: `voters_whose_archives_are_full_do_not_hand_what_they_have_to_kiosks`.
