# One cell's failures can cut every cell

**This bug is open.** A tester, which is a model, ran a plan that fails baselines in one of two cells, and restarted both relays. In 2 of 3 runs the leader cut the plan in the healthy cell too, for 45 s or more.

A cell tells of trouble only after it has seen some, so its first failures reach the leader's signal. `TestFailuresFromJustBeforeACellNoticedThemAreNotTheFleets` shows that a few such bursts bring a probe of every cell.

**What failed.** The leader was made to forget the last moments' failures whenever a few cells newly told of trouble, and to wait for such word before it probed. That passed the test.
On real processes the healthy cell was still cut for good in 2 of 4 runs, against 0 of 4 without the change. Three of those four had a passing dip instead. So the change was dropped, and the test shows only a part of the cause.

A cell that moves to another relay also loses its cuts, and takes its first seconds for usual. Mend that next.
