# An endless stream of wild outcomes hid a plan's harm

**Found by** a tester, which is a model.

**How it showed.** One outcome in 11 was a timestamp, without end. A harmful plan was never withdrawn.

**Cause.** The usual range is the median of recent windows' extremes, and every window held a wild outcome.

**Fix.** A number over a million times the median one, and over a million, never enters the range. It then counts as any other wild number does. If most numbers move, the median follows them by 2% for each.

**Test.** `TestAnEndlessStreamOfAbsurdOutcomesHidesNoHarm` in `internal/value/uplift`.

**Cost.** Real outcomes that far above the median are undervalued by the controller. `ebb value` takes them as they are.

**Left.** An endless stream of 86,400 among fives still hides harm (`TestAnEndlessStreamOfLargeOutcomesHidesNoHarm`, expected to fail), and so does one that is most of the outcomes that are not zero.
Purchases among small rewards give the same records. Clipping those [withdrew good plans](bug-rare-gain-withdraws-good-plan.md), which takes no bad input and so is worse.
Judging callers apart needs their names: a token names who issued it, and a record does not name who posted it.

**Why no rule on the records can mend that.** In the test, 1 outcome in 11 is 86,400 in both arms, and the plan loses 1 on the others. Now take a plan that loses the same 1, where those outcomes are real, and that raises their chance by 2 in 86,400. It gains about as much as the first one loses.
The records of the two differ only in that chance, p = 1/11 against p + d. One enhanced record then carries d²/(2p(1-p)) = 3.2e-9 nats, and by Pinsker's inequality a million of them move the chance of any decision by at most 0.04.
So a rule that withdraws the harmful plan within a million enhanced replies withdraws the good one nearly as often, whether it uses ranks, medians, clipping or the small outcomes alone. Telling them apart takes about a billion.
Only the application knows that 86,400 is no outcome, and it must leave those out.
