# A refused flag ended as "unknown"

**Found by** a separate test of the command line. Under a request key, a flag such as `--details` with one name twice exited with 4, and would do so for ever.

**Cause.** Release 9647447a took such flags, and may have saved the request. The command did not ask whether the key had been used.

**Fix.** It asks, by a request that the gateway calls malformed only under an unused key. That stores nothing, so the corrected command can have the same key. A route for the question would be plainer, and would have widened the API.

**Test.** `a_flag_that_an_earlier_release_took_is_unknown_only_under_a_request_key_that_has_been_used`.

**Limits.** With `--weeks` it is still unknown, since [an old batch's key cannot be looked up](repeats-across-releases.md#what-is-left). A gateway of 9647447a may store its refusal of the question under the key.
