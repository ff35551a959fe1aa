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

## It still needed spare cores

**How it showed.** In `go test ./...` on two cores it failed after 189 s, and so it did beside eight spinning processes on six cores. Alone on two cores of a busy machine, under `-race`, it failed too. In those waits about 85% of requests were `starved`.

**Cause.** The test owed Ebb spare cores and did not check that it had them. It also starved its own client, by parsing the whole history five times a second in the client's process.

**Fix.** It reads only new lines. Load, faults, limits and checks are the same. If a minute passes with no service and over a quarter of requests `starved`, it plays the remaining faults, waits for an acknowledged record after each, and checks every promise but recovery and takeover. It then ends as skipped, unless one was broken. It runs only with `EBB_TEST_ALONE`, which CI sets for a plain run and one under `-race`.

| On two cores | Ended |
|---|---|
| Plain, one spinning process | Passed in 39 s |
| `-race`, alone | Passed in 128 s |
| `-race`, one spinning process | Skipped in 291 s, with no breach |
| `-race`, four | Skipped in 97 s, with no breach |

**What failed.** Ignoring the client's stalls, with a cutoff of 100 or 600 ms: 2 of 4 runs failed beside two spinning processes. A gate gives its core away at each `Yield`, as it should.

**Cost.** `go test ./...` no longer runs it.
