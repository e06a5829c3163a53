# Webhooks out of turn, and small wrong answers of the gateway

**Who found it.** A record of requests that was checked against the promises, and separate tests of the operator's tools and the clients.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A webhook that caught up posted evicted pallets after later changes | A step's appointments were posted before its pallets | One list, in order of height | `test_a_restarted_webhook_still_waits_as_it_was_asked_and_then_posts_pallets_in_their_turn` |
| A restart forgot the receiver's `Retry-After` | The wait was only in memory | Its end is stored with the webhook. A clock that is set back prolongs it to an hour at most | the same |
| `doctor` passed a peer whose webhook had stopped | It never asked | It names each webhook that has an error | `test_a_receiver_that_asks_to_be_left_is_left_and_misses_nothing` |
| After a recovery without one firm of four, `status` said that all stake was present | A roster counts only firms that have been present since its genesis | In a recovered log, a peer of the pool counts each firm that has a voter | `a_firm_that_a_recovery_did_without_counts_as_absent` |
| One facility that could not be read froze a whole calendar | A calendar program cannot ask for a partial list | The feed has the rest, and an event that names the facility | none on real peers |
| A 503 for too many connections had no `Retry-After` | Only the client's overloads were given one | The gateway's own get a second | `test_the_small_promises_of_commands_and_routes_are_kept` |
| OpenAPI allowed a load of 200 characters, and the limit is in bytes | JSON Schema cannot count bytes | Its description says so | the same |
| Python could not connect through a folder that had no `data` | Its header file lies there | It makes that folder, for the peer's user | `test_python_connects_through_a_folder_that_has_no_data` |

**The cost.** One write of `webhooks.toml` for each `Retry-After`.

**What is left.** A peer outside the pool has no whole registry, and still gives the roster's share of present stake.
