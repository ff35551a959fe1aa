# Replies were held too long when baseline got quicker at once (K7)

**Who found it.** A model, reviewing the lab. [The cutoff's entry](../falling-tail.md) left it open. A second model found `random-7710125` among 400 new schedules.

**How it showed.** `bench/scenarios/light-speedup.yaml` had 1.10% of a window over the limit in nine pairs, where 1% may be.
It was taken for a gap between two defenses. But under a light load every fall of over a sixth broke the promise, and the deeper ones were the worse.

**Cause.** Sizes and queues spread baseline's times so widely that a client's pace needs several requests, which is most of a second. Meanwhile up to a third of replies are held past the new p99.

**Fix.** A baseline that meets no queue takes a nearly fixed time for its `Size`, and one such time is enough to show a fall (`choose/floor.go`). It shortens that request's own hold, and the client's next few cutoffs.
Times are kept relative to the leader's median, so the floor moves as the cutoff does.

**The race.** The share over the limit in the worst window, with three simulated pairs. Hosts return from the given speed to 1 in an instant. The first column is `light-halving`; the next three are at half of peak load.

| Design | 0.5 | 0.55 | 0.7 | 0.8 | Harvest, `steady` | `deep-rich` |
|---|---|---|---|---|---|---|
| Before | 5.31% | 2.26% | 2.45% | 1.28% | 0.652 | 0.543 |
| [A flat margin of a fifth](../../bench/patches/flat-margin.patch) | 4.13% | 1.57% | 1.04% | 0.65% | 0.624 | 0.474 |
| The floor, with the square of the fall | 0.97% | 1.20% | 1.21% | 0.82% | 0.653 | 0.535 |
| The same, to the power 3.5 | 0.88% | 0.97% | 0.93% | 0.60% | 0.654 | 0.527 |
| **The cube, from 7% above the floor** | 0.77% | 0.83% | 0.65% | 0.61% | 0.642 | 0.526 |

Holding a cut for longer did not help: the replies that were left came before a client's first telling baseline.

**`random-7710125` was no fall.** Its broken second holds the healing of a cut, with no extra work running. The simulator charged each held message to the client's core when it was sent, and again when the cut released it.
That added 12 ms to baseline. With one charge it adds 3.6 ms for a tenth of a second, from dispatchers' answers to stale orders and dials, and nine pairs hold. Ebb was not changed for it.
With three pairs it passed before that, by chance. It stays in `bench/scenarios`. The older seeds (5169, 930494, 930606, 930856 and 930909) hold.

**Tests.** `TestOneBaselineThatIsQuickForItsSizeShortensItsOwnHoldAndTheNext`, `TestLatencyHoldsWhenHostsGetQuickerAtOnce` (2.98% without the fix) and `TestAHeldMessageTakesItsSendersMachineOnce`.

**What is left.** The floor needs a baseline whose unqueued time is about proportional to `Size` (or constant, if none is given), and 30 requests. Where its own work varies widely, or over 3% of requests hit a cache, the floor is too low to tell, and only the pace is left.
No rule can mend that: a fall that lies inside the usual spread takes several requests to show, and each reply held meanwhile counts. Only holding fewer replies would, by `max_added_wait` or a shorter `cutoff`.
`TestAFallInsideTheUsualSpreadTakesSeveralRequestsToSee` is expected to fail.
