# Held replies got a service's requests refused

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A Go service answered 503 past 24 requests at once, and usually had 10. With a plan of 50 ms it refused 5% of them, and `ebb status` showed no trouble.

**Cause:** Each hold had a bound, but their number had none. A held reply keeps its place under the limit, and a refused request never reaches `Do`.

**Fix:** Package `internal/client/room`, which the SDK, the agent, the front and the simulator all run.

- Replies are held only while the requests in progress are under baseline's own peak, less its square root. The limit is met before `Do` is, so a place must be free for the arrival that ends a hold.
- Time spent holding must be paid for by arrivals during holds, or else by idle time: see [the workers](bug-held-replies-fill-the-workers.md).
- A request that could not be held gets no plan, as `crowded`, except as far as plans finish before baseline. That is settled before the coin is tossed, so it is in neither arm. One whose hold is ended stays in the treated arm, as `late`.

**Tests:** `TestHoldsNeitherShedNorQueueRequests` and `TestFewPlansStartOnlyToLoseTheirPlace` in that package, `TestAnArrivalPastBaselinesOwnPeakEndsAHold` in internal/client, `TestACrowdedRequestIsInNeitherArm` in choose, and `TestCallsThatAreCancelledPartWayAreNotTakenForAQueue` in internal/host/sched.

**The rivals:** `go run -C bench ./holds` is a queueing model with a plan of 50 ms. `peak` allows baseline's whole peak, and `time` lets a process be full and holding for a tenth of the time. Neither is safe alone. Each entry is the harm, and then the share enhanced.

| Service | No rule | `peak` | `time` | Shipped |
|---|---|---|---|---|
| No limit, 20/s | none, 100% | none, 100% | none, 98% | none, 88% |
| Sheds past 24 | 7.4% refused, 93% | 2.8%, 81% | 0.5%, 41% | none, 59% |
| Sheds past 8, and 1.0% with no plan | 15.9% refused, 84% | 15.9%, 84% | 4.8%, 38% | 1.0%, 41% |
| Four half-busy threads | p99 × 174, 100% | × 174, 100% | × 1.02, 12% | × 1.00, 17% |
| Four half-busy workers | p99 × 174, 100% | × 174, 100% | × 1.04, 15% | × 1.01, 9% |
| Eight workers, 80% busy | p99 × 1,373, 100% | × 1,373, 100% | × 1.46, 9% | × 1.04, 3% |

The rivals were not run in the lab's scenarios, since they fail here.

**What failed:**

- On real processes, coverage first fell to 3%. The machine's load was blamed, wrongly. Ended holds cancel calls at random times, and a gate with `Slots` took those short times for a queue, and so for few workers. A call that fails within 5 ms of being given up now teaches it nothing.
- A plan of 300 ms at 100/s started for 47% of requests only to lose its place. A fixed margin for starting halved waste, but cost a third of what was served. The room now learns how many plans are lost at each number of spare places, which leaves 25%, and costs a thirteenth.
- Letting the peak grow by trial was not built. The trial that finds a limit is a refused request.

**Cost:** The tester's case enhances 56% of requests, where it had about 75%. A plan that takes many times baseline's mean loses most of its coverage: one of 150 ms, beside a mean of 37 ms in ten threads, fell from 82% to 25%, and one of 300 ms beside 17 ms to 2%.
With `ebb lab sim NAME --pairs 1 --no-more-pairs`, the first two rules alone took harvest from 0.629 to 0.633 in `steady`, from 0.513 to 0.547 in `mass-reclaim`, and from 0.792 to 0.736 in `thin-traffic`.

**What it does not bound:** An endpoint whose cutoff `allow_slower_p99` sets, which [has a looser bound](bug-slower-p99-lifts-bound-on-holds.md). Nor a limit that several processes share, since each goes by its own peak.
