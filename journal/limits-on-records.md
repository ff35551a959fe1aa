# Four limits on records that stay, and one that went

Each was a known issue. The question was whether another design would remove it.

## Removed: one bad token failed its whole HTTP batch

While no controller led, nobody could say whether an unknown key was the cluster's new one, and the batch got a 503. The other entries had already been stored.
They now get their answers, and the doubtful ones get `foreign` with `"retry": true`. A batch with nothing else in it still gets the 503, which asks for the same retry.

## What an interrupted prune of 0.2 left

Two histories leave rows from before the stored prune time. In one, 0.2 was interrupted in a prune, and the rows are a biased remnant. In the other, 0.1 restored a backup, which set that time and deleted nothing, and the rows are whole.
Neither version stored which happened. Hiding the rows [hid acknowledged records](bugs/bug-upgrade-hides-restored-records.md).
Gaps in the block numbers do not tell the two apart, since an earlier, finished prune leaves the same gaps. Outcomes that lack their notices would show a remnant, but a ledger that got no notices has none either way.

So no reader can always choose rightly. It can refuse to be silent: `ebb value` now says when it has used such rows, and gives the `--since` that leaves them out
(`TestAReportSaysThatItHasRecordsFromBeforeAPrune`). A ledger that was restored from such a backup has had no prune of its own, and does not say so.

## A late copy of a backup of 0.2

Such a file has no date of its own. Take one that was made at noon, with a token dated 15:00, and is copied at 16:00. Take another that was made at 16:00 with a right token of 15:00.
They can be the same bytes with the same file time, and only the first is older than a backup of 14:00. No rule can order both rightly.
No record is at stake, and no report: the order picks only the running estimates that a new ledger starts from. The operator can pick by restoring the wanted backup first, and recording one outcome before the other.

## Tokens that stay dated ahead

Every server's clock is set back a month by hand. Either they all started ahead, or the operator has just made a mistake. The servers see the same readings in both cases.
Following the clocks is right in the first. In the second, once the mistake is undone, every token of that time is past the horizon, so its outcome is refused for good, and a scheduled prune deletes the acknowledged ones a month early.
Not following costs only wrong dates. A time service or a restart is the outside word that settles it, and both are honored.

## A large backlog takes over 30 s

The backlog is in the application, which calls `Record` once for each outcome. A call costs its process about 20 µs. So whatever the design, some backlog takes over 30 s: one of 1.5 million for each core would take the whole CPU.
The promise on latency leaves far less than that, since [an unpaced backlog](pacing-a-backlog.md) raised p99 by a quarter to a half.

That a bound exists is beyond design. Where it lies is not: a tenth of the CPU is a choice. Pacing by idle CPU could raise it on quiet front ends, but callers that wake together delay baseline even on an idle core. It was not built or measured.
An application that needs more can post its backlog to `/v1/outcomes`, 10,000 at a time, which is not paced.
