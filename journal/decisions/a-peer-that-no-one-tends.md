# A peer that no one tends

## The problem

Nine ordinary events stopped a peer of 0.2.0, or went untold: a restored backup whose certificate was elsewhere, one command under `sudo`, a closed terminal, a name whose first address is silent, an upgrade that moves a link,
an expired certificate, phones that trust only authorities, an office with a proxy, and a share that cannot sync a folder. Nothing said when a disk would be full.

## The choices

| what | chosen | turned down |
| --- | --- | --- |
| An optional listener fails | One rule for both: report it, and try again | Putting outside certificates in backups mends one cause of many |
| A certificate for phones | An authority that is limited to the one name, and whose key is never saved. `https.crt` is the usual chain, so 0.2.0 can still serve it | One certificate with `CA:TRUE` is refused as a server's by Firefox and rustls. Keeping the authority's key would allow renewal, but not every device enforces limits on names |
| Root in another user's folder | Files that commands replace go to the folder's owner. A peer refuses to run as root if its lock file is another user's | Dropping to that user breaks a root key that only root can read. Walking the folder as root could be steered by links. Refusing by the folder's owner would stop containers that work today |
| SIGHUP | A peer ignores it, but for those of `dev`, which end with their terminal as `dev` does | An orderly stop would end a peer under `nohup`, and systemd would not start it again |
| A proxy for webhooks | A setting | The environment's proxy could read loads without anyone having chosen that |
| Days left | The fall from the most that was left in the past week, over at least a day | The slope from the week's first note says "never" for days after any clean-up. The peer's own growth misses whatever else fills the disk |

A root key used to be written by the function that now gives files away. It is now written as a user's own file, which never is.

## What is left

- The peer's own certificate is not renewed, since every device would have to trust a new authority. It lasts 820 days, and is warned of.
- The fallback for a share on macOS, and stopping at a shutdown of Windows, were compiled and never run.
- The forecast was tested on made-up notes, and not over real days.
- A program that trusts only the first certificate in `https.crt` must now be given `https-authority.crt`.
