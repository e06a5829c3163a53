# A resolution gave a newcomer's stake to another's witness

**How it showed.** Whoever proposed to admit a broker, or passed its card on, put a witness key of its own on that card. `resolution show` and `sign` showed nothing amiss. By reading, that key would then sign landmarks with
all of the newcomer's stake until a `rekey`, since the log replaces only a witness that is one of the broker's peers.

**The cause.** A newcomer signs only its name and its sealing key.

**The fix.** `keygen` makes no witness key, so every `resolution` command refuses a card that has one. Over two-thirds of the stake must sign, so no rule of the log has changed. It costs nothing.

**The test.** `no_broker_signs_a_resolution_that_gives_a_newcomers_stake_to_anothers_witness`.

**What was tried against it,** by reading. `show`, `sign` and `submit` all load a file through that check. A card with another root key is shown with that key, and one with another name or sealing key is refused by the log.
