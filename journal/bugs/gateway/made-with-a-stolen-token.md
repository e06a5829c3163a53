# A thief outlasted its token in what it had made

**How it showed.** With a stolen `admin` token a thief made a token and a webhook. After `token revoke` it could still do everything, and was posted each new load in the clear.

**The cause.** Nothing recorded which token had made another, or a webhook.

**The fix.** Each records its maker, and a revocation takes all that descends from the token. The command names what went. A token is marked as revoked while the table is locked,
and a webhook is checked against that mark as it is saved, so a request that is under way cannot slip one in.

**The test.** `a_revoked_token_leaves_no_token_and_no_webhook_behind`, across a restart.

**The cost.** An honest administrator's tokens and webhooks go with her token too, if she made them over HTTP, and the answer over HTTP does not list them. Those that an earlier version made have no maker, and stay.
If a file cannot be written, the revocation may be half done, and must be repeated.

**What was tried against it.** On a real gateway, six threads made tokens and webhooks, revoked them, used their names again and asked for sessions, each under any token that they had got, while the first token was revoked.
In 25 rounds they made 474, and none was left or still worked.
