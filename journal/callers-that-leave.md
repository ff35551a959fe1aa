# Learning a timeout from callers that leave

**Problem.** A caller's timeout reaches `Do` only through gRPC or by hand. An HTTP caller with a timeout under the cutoff lost nearly every held reply, though baseline had it ready.

**Options.** Ending holds before the earliest time at which any caller has left is enough for timeouts. But people close pages at any time, so it would soon end every hold.
A fixed time after each leaver fails the same way in a busy process. Neither was built.

**Choice.** Callers that time out all leave at one age. Those that leave for their own reasons are at least as likely to leave at any earlier age, since more requests are then in progress.
So each endpoint keeps its last 128 leavers, and asks how likely it is that so many are within 8% of this one's age, and so few earlier. The less likely, the longer that age counts as a timeout: at first 8 s for one leaver ([now less](#findings-in-proportion-to-their-cost)), and up to an hour.
The time is a share of the mean gap between leavers, so chance costs about the same share of the time at any rate. A timeout is then treated as a context's is: half of it is left for the way back, since a reply that is lost on that way shows nothing.

The logic is in `room/leavers.go`. Go, ebbhttp and ebbgrpc bring it cancelled contexts. The front marks the holds that it ends itself, and the agent reads it from an `END` with no token number, so clients of 0.5 have it too.

In the queueing model, with a timeout of 40 ms, a plan of 50 ms and 50,000 requests at 10 and 200 a second, on three seeds. These are of the first version, whose findings lasted in proportion to the odds:

| Callers that time out; that leave at random | Replies lost in holds | Enhanced |
|---|---|---|
| All; none | 1 to 14, of about 43,000 that would be | 0% |
| 2%; none or 2% | 0 to 6, of about 870 | 6 to 7% |
| 2%; 30% | 324 to 630 | 34 to 65% |
| None; 0.1% or 2% | | 78 to 99% |

Random leavers cost it up to a fifth of the plans, since the mean of those odds has no bound. Findings now last as the odds to the power 0.8, and a shorter share of the gap. `TestCallersThatLeaveAtRandomCostFewPlans` allows 15%.

**What remains.** Holds that have begun when the first caller leaves are not shortened. A few hasty callers among many random ones are not found, and where they are found they shorten everybody's holds, so give them their own endpoint.
Each process learns for itself. A blocking Python worker never sees its caller leave.

## Findings in proportion to their cost

A tester (a model) gave one caller in 100 a patience of 20 to 300 ms, and the enhanced share fell from 79% to 1 to 17%, for minutes. Through `ebb front`, one cancelled gRPC call stopped all plans for 7 s. There were three causes:

- Findings lasted for a share of the gap between leavers, so the rarer those were, the longer each counted.
- Nobody left before 20 ms, and the test took that for a spike at 20 ms. Its odds then grew with each leaver.
- Cancelled baselines renewed a finding, though no hold had lost anyone.

No other law of leaving would mend the second: a step and a spike look alike from the left, and holds end before the right is seen. So the test stays, and its result is bounded.
Findings are counted in requests, with a gap of 2,500 at most, and only a caller that a hold has lost makes one. It lasts for at most 32 + `s`/0.001² requests, where `s` is the share of unshortened requests that were lost at that age.
So about `s²/(s² + 0.001²)` of holds are shortened, and a timeout costs at most about one caller in 2,000, whatever its share. The three changes were not measured apart.

With a real server, gate and client on virtual time, at 100 requests a second for 8 minutes:

| Callers that leave | Enhanced before (seed 1) | After (seeds 1 and 2) | Lost in holds, of 48,000: before; after |
|---|---|---|---|
| 1%, evenly from 20 to 300 ms | 14% | 78%, 78% | 5; 14, 16 |
| 2%, lognormal about 200 ms | 50% | 77%, 77% | 12; 20, 18 |
| Exponential, with a mean of 200 s | 71% | 80%, 81% | 4; 3, 5 |

`TestRareCallersThatLeaveAtRandomAfterAWhileCostFewPlans` keeps it in the queueing model. The price is that a true timeout of one caller in 2,000 is no longer served: `TestARareTimeoutIsFoundToo`.
A plan that does not fit a shortened cutoff is still `refused`, as under any short deadline. No new reason was added.

## A timeout that strikes after `Do`

The same tester had holds end in time, and the work after `Do` pass the timeout: 72% of callers left, against 9% without Ebb. A stated timeout did it too, once that work took over half of it.

The longest of that work is now taken from every timeout before it is halved. That was the easy part. After `Do`, a caller's leaving and the handler's return cancel the same context, and the shortened work was taken for the true one.

Ends that pile up at one age do not show a timeout, since an even plan and even later work give the same. Nor does shorter work after holds, since held requests are the quick ones, such as cache hits.
`room/ends.go` asks for both, and that nearly no request passes that age. Requests that were not held show how long the work takes.

With 2% held out, the first version found little, for three reasons. One timer served all requests, so it seldom met one that was not held; each kind now has its own. Most that are not held have slow baselines, and are cut short themselves; they are now left out. And the model timed contexts that had ended already.
It then took up to 2.5 s at 200 a second, so a suspicion now has requests timed ten times as often.

| `TestHoldsEndBeforeATimeoutThatStrikesAfterTheCall`: 20,000 requests, a timeout of 90 ms | Lost before | After |
|---|---|---|
| 45 ms of later work, at 10 and at 200 a second | 88% | 0.6% and 0.7% |
| 22 to 68 ms | 52% | 1.8% |
| About 30 ms, with a tail | 23% | 0.6% |

The tester's three cases now lose at most one more caller in 6,000 than without Ebb, after 20 s of warm-up, and serve almost no plan.
If only some callers have the timeout, others pass it and nothing is found: `TestNoHastyCallerAmongPatientOnesIsLostAfterTheCall`. Python and Java report no such ends. None of this was measured on real processes, where stalls blur the ages.
