# Baseline waited for extra work while slots counted as free

Also found as `slow-streams-look-idle`.

**Found by** a tester, which is a model.

**How it showed.** Before four processes that each keep their own connections, 40 of 290 baseline calls waited and p99 doubled. Beside streams that were silent while they held workers, 23 of 200 did. The proxy saw no wait in either.

**Cause.** It inferred waits from its count of slots, which is right only if the workers share one queue and silence means idleness.

**Fix.** It also goes by baseline's times (`pace.go`). Calls that come with no extra work in the backend give baseline's own p99. A call that comes beside extra work and takes 1.05 times that is a wait, and is rationed as before.
With little known, a wait costs a short rest, which shows more. So it needs no setting, and no knowledge of the server.

**Rejected on paper.** Counting every overlap as a wait ends nearly all harvest on backends that do share a queue. Counting a silent stream as busy does so wherever idle watches hold no worker.

**Tried.** In the test's model, with a long tail (log-normal, σ 0.7) and four calls in ten blocked:

| Rule | p99 over its own | Extra work beside calls, where it does no harm |
|---|---|---|
| At most one call in 100 may be late | 1.18 | 0.89 |
| One in 200, beyond those that are late by themselves | 1.12 to 1.17 | 0.88 to 0.94 |
| As few as one in 400, the more are late by themselves | 1.08 to 1.09 | 0.69 to 0.76 |
| As few as one in 600 (chosen) | 1.06 | 0.62 |
| As few as one in 800 | 1.05 to 1.07 | 0.52 to 0.59 |

The wrong guess was that one wait in 200 always stays beyond p99. On a long tail it moves p99 to what was p99.5.

**Tests.** `TestP99IsKeptWhereSlotsShowNoWait`, `TestBaselinesOwnPaceIsLearnedAfresh` and `TestBaselineThatIsSlowerBesideExtraWorkBringsARest` in `internal/host/proxy`.
`TestExtraWorkRestsOnceItHasKeptBaselineWaiting` left its four pretended calls in the backend for ever, which hides baseline's own pace; they end at the withdrawal.

**Cost.** Nearly all harvest where workers have their own queues. Where extra work does no harm, nothing in the model with even calls, and over a third with the long tail (`go test ./internal/host/proxy -run P99IsKept -v`).
On real sockets, `go run -C bench ./bursts steady` gave 31, 71 and 71 enhanced replies a second, with p99 at 1.03, 1.01 and 1.03 times its own. Before, it gave 75, 78 and 60, at 1.05, 1.00 and 1.04.
`bursty` gave 1.22, 1.01 and 1.02, against 1.14, 1.01 and 1.10, with 1 or 2 replies a second in all. Four runs shared four cores of a busy VM. These figures include a new connection for each call.

**Later runs,** four at a time on three cores of a busy VM, beside builds. In ten runs of each script, this one reported the bug in 4, and `slow-streams-look-idle` in 1 and could not test in 6.
The scripts go by time alone, so for ten more of each the backend also counted the calls that it had kept behind extra work. The four reports of the bug had 7 to 10 slow calls each, of which 0 to 2 had been kept so.
The others were the machine's. Over those runs the backend kept 15 of 2,952 and 16 of 2,000 calls, and at worst 5 of 200: the ration lets a calm time pay for four waits ahead, and does not count one that stays under baseline's own p99.
