# After a recovery, a kiosk said that all stake was present

Found by a reading of [the fix for members of the pool](../gateway/webhooks-and-small-answers.md).

**How it showed.** A federation was recovered without one firm of five. A voter's status said 80%, and warned. A kiosk's said 100%.

**The cause.** A roster counts only the firms that have been present since its genesis. Members of the pool correct that from the registry, which other peers lack.

**The fix.** Such a peer gives null for `present_percent` if its log began without some firm, or if it joined the recovered log later, and so has too little of the genesis file to tell. It still warns once even the roster's count is low. The test is `a_firm_that_a_recovery_did_without_counts_as_absent`.

**The cost.** The field stays null there after the firm is back. The command line of 9647447a cannot read such a status.

**A wrong guess.** That the stake in the genesis file would do as the whole. It is too high once a firm is removed, and the warning would then never end.
