# A member's limit, with instalments

## The question

Since [the last run on many machines](where-the-time-goes.md), Harborline has gained [a read index](../decisions/read-index.md), [payloads in instalments](../decisions/instalments.md), [dense proofs](../decisions/dense-forms.md) and [near proxies](../decisions/a-shorter-path.md).
What do they give members that have cores, a disk and a line of their own, and what limits such a member now?

One machine cannot say. Its members share cores and one disk, and their bytes cross no line, so receiving and checking a payload take either a few milliseconds or as long as the queue for a core.
68 voters are about the smallest pool that relays shreds and forwards reads, and each decides as much as one of 200 does. With a machine for each, and 32 for gateways and load, that is 100 machines of four cores.
