# What still limits records and value in 0.5

A model went through the limits that earlier entries had left. "By reading" means that nothing was built or run for it.

## Records

| Limit | What came of it |
|---|---|
| Forks are ordered by wall clocks | [Fixed for one wrong clock](bugs/bug-slow-clock-loses-a-rebuild.md). No fix is possible if the operator's is as wrong. |
| Damaged databases at different entries, or damaged in one key, cannot mend each other | [Fixed where either is damaged only in older records](bugs/bug-damaged-databases-apart.md). Otherwise neither copy may hold the missing value. `ebb import --folder` now rescues the records of a folder that does not load, from each folder in turn. |
| Wrong clocks and a prune by age | [Two causes are fixed](bugs/bug-age-prune-deletes-hours-too-many.md). If every clock is ahead, a prune can still delete a day too many, since that looks like a day with no traffic. |
| A leader that starts behind the last prune | [Fixed](bugs/bug-slow-clock-after-prune-refuses-outcomes.md), but for tokens from before it first hears the ledger. By reading, waiting for the ledger would let its outage stop all extra work. Those outcomes are refused, and never acknowledged. |
| A bind mount passes for an empty disk | [Reproduced, and fixed on Linux](bugs/bug-bind-mount-passes-for-empty-disk.md). |
| A restored block with many names passes the limit on a proposal | [Reproduced and fixed](bugs/bug-block-with-many-names-is-not-restored.md). |
| A backup counts more outcomes than assignments | [Only its wording was wrong](bugs/bug-backup-counts-more-outcomes-than-assignments.md). |
| In a group of five, a leader that is wrongly blamed deletes its data | By reading, gone: [only a node's own reads condemn it](bugs/bug-bad-disk-condemns-sound-members.md). |
| A spent quota is not taken for a full disk | By reading, the one place that looks for `ENOSPC` takes `EDQUOT` too. |
| Very many names and segments take over 700 MiB | [Reproduced, and open](bugs/bug-guardrails-overrun-ledgers-memory.md). |

## Value

| Limit | What came of it |
|---|---|
| `--scan --since` left out a slow core's requests | [Fixed](bugs/bug-scan-drops-requests-at-its-edges.md). |
| An outage inflated the running estimate | [Fixed](bugs/bug-ledger-outage-inflates-running-estimate.md). One in 64 of its clicks still counts in reports: the first ID of a block has no neighbor before it. |
| Wrong, large outcomes hide harm | Its test still shows it. No fix is possible: real purchases give the same records. |
| A plan changes only which outcomes go missing | Likewise: a true gain gives the same records. |
| Large outcomes that neither arm has had | Likewise: outcomes with none give the same records. |
| What a prune of 0.2 left, and a backup of 0.2 that has lost its file time | Their tests still show them. Those files lack what would tell them from sound ones. |
| One plan's late outcomes, and late uploads | `TestAfterALargeLateUploadOnlyWaitingTellsHarmFromDelay` gives a harmful and a harmless plan the same records. No new attempt. |
| A slightly harmful plan can return by luck | Not tried. The bound that proves harm could be mirrored, but a mended plan has only exploration to prove itself by, so it would stay out several times as long. One that returns is withdrawn again. |
| Gains rarer than 1 in 2,000 are clipped | Not tried. By reading, they cannot be told from wild numbers until they have repeated. |
| Segments past 128 are judged together | Not tried. They are also decided together, so a verdict on one could not be acted on. |
| A kept tally and restored records of one hour | No fix is possible: a tally has no request IDs. |
| SDKs of 0.3 hash users anew after an import | They are released. The lost note of a prune was not looked at. |
| A killed gate's last half second | Not looked at again. |
| A hung node shown as a second leader | [Fixed](bugs/bug-hung-read-keeps-callers.md). |
