# Replaced offices, and smaller faults of the operator's tools

Found by a separate test of the operator's tools, on real peers. Causes are by reading. None is fixed.

| how it showed | cause |
| --- | --- |
| Two firms replaced their offices, and the log was recovered while the old ones still had seats. A booking's history and receipt were lost, though the old disks had its block, and the draft named no such loss | `accept` refuses a peer that is out of the registry, so it hands nothing over |
| After an office was replaced by an invitation with no `--voter`, the next laptop got all of its firm's seats | `stand_newest_by` counts the dead office as a regular voter |
| A recovery dropped a forced switch | `forget_readiness` resets a switch that is fixed |
| A restored office gave laptops no sealing key, and did not start without its socket's folder | A backup lacks `inviting`, and the folder is not made |
| A resolution that had become impossible stayed `open` | Not traced |
