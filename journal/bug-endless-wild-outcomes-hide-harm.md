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
