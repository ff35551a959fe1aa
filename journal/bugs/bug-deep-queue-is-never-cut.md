# A plan kept a deep queue full, and was never cut: mended in part

**Found by** a tester, which is a model, as `deep-queue-is-never-cut`. Only the name was kept, so the case was built anew, and may differ from the tester's.

**How it showed.** Baseline and a plan each query a store that has no gate and serves in order. It has room for baseline, and not for both. On real processes the median went from 20 ms to 11 s in 90 s at 120 requests/s, and to 25 s in 110 s at 300, with the plan whole. It did not show in three of seven loads, where quiet periods or the safe start acted while the queue was short, nor in a fourth, whose plan was already held back.

**Cause.** A quiet period takes little off a deep queue, and the spans before and after it average to its own level. A dip is too short as well, so the safe start took the slowdown as the fleet's own. Under 200 requests/s nothing watched at all.

**Fix.** An endpoint that stays far slower than its usual p99 [holds all plans](../../docs/policy.md#the-governor) until it is quick again or has stopped changing (`policy/queues.go`). The usual p99 is saved.

**Result.** At 120 requests/s the median was over 100 ms in 1 to 3 of the last 12 windows of three runs, against all 12.

**Tests.** `queues_test.go`. In its model the queue is deep for 10 to 41 s of 400, against 329 to 400.

**What failed.** Regrowth at the safe start's least pace made a thin service's plan whole in seconds, and a store that was 96% full stayed deep for 83 to 107 s of 400. Counting only the steps that had a report doubled every wait for a lone client.

**Cost.** Such a slowdown of any cause stops plans for 10 s or more, and they take up to 20 s to return. One that lasts takes 9% of the attempts of its first ten minutes, and 10 s in each minute take 31%.
The script `slow-spell-kills-plan` needs a plan to be served 17 to 20 s into such a slowdown, and could not test in one run of two. With a spell of 30 s it passed in both.
Plans get next to nothing in a rest, though a part might do no harm. Where quiet periods would have found a harmless share, a hold can come first, and the queue then fills again at the next tries.

**Left.** Each try breaks the promise for 10 s or more, and for as long as the queue takes to drain. `TestNoQueueIsDeepBeforePlansAreHeld` is expected to fail. A queue that adds less than the usual p99, or that under a fifth of an endpoint's requests meet, is left to quiet periods.
