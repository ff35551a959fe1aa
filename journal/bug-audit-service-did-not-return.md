# The live audit failed now and then with "service did not return" (K12)

**Found by** a run under `-race` before the release. Its cause was not known.

**How it showed.** Two ways, and both at 48a21cb too.

| How to bring it about | What the failure printed | Cause |
|---|---|---|
| Two copies on two cores: 1 of 2 runs at 48a21cb | Both groups leaderless, with the emptied node a learner | The test killed a second node before the first had its vote back. It waited only until that node's ledger could be read. That stops a group of three by design. |
| Three copies on two cores, or two on one: 16 of 17 runs, over three commits | Whole groups, and 75% of requests `late` | No plan ends by its cutoff on starved cores. Ebb rightly serves baseline. |

The first eight runs of this round, two at a time on two busy cores, all failed in the second way, and so did one CI run on nine shared cores. Twenty runs in a row, alone on two cores, all passed (`go test -race ./lab/audit`, b60687f).
Which of the two the first failure was cannot be told, since it printed nothing.

**Fix.** The test waits until `ebb members` shows six voters before each kill, and fails if that takes a minute. CI runs it under `-race` with nothing beside it. No limit or load changed, and no product code.

**Wrong guess.** That the audit's new large requests had crowded its other plans out. The release fails in the same way.

**Test.** `TestRealServersKeepEveryPromiseThroughKillsAndALostDisk` itself.
