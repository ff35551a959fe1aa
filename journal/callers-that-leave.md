# Learning a timeout from callers that leave

**Problem.** A caller's timeout reaches `Do` only through gRPC or by hand. An HTTP caller with a timeout under the cutoff lost nearly every held reply, though baseline had it ready.

**Options.** Ending holds before the earliest time at which any caller has left is enough for timeouts. But people close pages at any time, so it would soon end every hold.
A fixed time after each leaver fails the same way in a busy process. Neither was built.

**Choice.** Callers that time out all leave at one age. Those that leave for their own reasons are at least as likely to leave at any earlier age, since more requests are then in progress.
So each endpoint keeps its last 128 leavers, and asks how likely it is that so many are within 8% of this one's age, and so few earlier. The less likely, the longer that age counts as a timeout: 8 s for a first leaver, and up to an hour.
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
