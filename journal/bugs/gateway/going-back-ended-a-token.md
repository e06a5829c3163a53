# Going back to 0.2.0 and forward again ended a token, and removed its webhook with no word

Found by a separate test of the operator's tools.

**How it showed.** A token of 90 days added a webhook. The peer went back to 0.2.0, where another token was made. Once the peer was upgraded again, the token got 401, the webhook was gone, and `doctor` was all `ok`.

**The cause.** 0.2.0 drops the dates when it saves `tokens.toml`. The gateway took a lost date for 1970, and so revoked the token for good, with all that it had made.

**The fix.** `expiries.toml`, which 0.2.0 does not write, has the dates too, and each start copies what one file lacks from the other. Backups need not have it, since a start mends `tokens.toml`.

0.3.0 kept no such file, so a date can still be lost. The gateway then cannot know whether the token has expired. It refuses the token and does not revoke it. The token's webhooks wait, with an error that `doctor`, `webhook list` and the alert show.

**Turned down.** Putting the date in the token itself: that helps no token that exists.

**The cost.** One more synced file when a token that expires is made.

**Test.** `a_token_and_its_webhook_outlast_a_release_that_drops_the_tokens_date`.
