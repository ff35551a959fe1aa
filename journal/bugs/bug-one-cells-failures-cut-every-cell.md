# One cell's failures can cut every cell

A tester, which is a model, ran a plan that fails baselines in one of two cells, and restarted both relays. In 2 of 3 runs the leader cut the plan in the healthy cell too, for 45 s or more.

A cell tells of trouble only after it has seen some, so its first failures reach the leader's signal. `TestFailuresFromJustBeforeACellNoticedThemAreNotTheFleets` showed that a few such bursts brought a probe of every cell.

**What failed.** The leader was made to forget the last moments' failures whenever a few cells newly told of trouble, and to wait for such word before it probed. That passed the test.
On real processes the healthy cell was still cut for good in 2 of 4 runs, against 0 of 4 without the change. Three of those four had a passing dip instead. So the change was dropped, and the test shows only a part of the cause.

**The rest of the cause.** The leader took trouble for the fleet's if over 60% of *one step's* requests were in troubled cells. With few clients, a step often has the reports of only one cell.

**Fix.**

- That share is now taken over the last moments (`TestAStepWithOnlyOneCellsReportIsNotTheFleet`).
- A client marks its whole report once it has heard of trouble, and the leader forgets the moments before such word.
- The leader waits 2.5 s for that word wherever there are cells to give it. It comes with later requests, which may be slow.
- A cell keeps its cuts when it [moves to another relay](bug-harm-that-cells-cannot-test.md).

On real processes, with all but the first of these, the healthy cell had a passing dip in 2 of 4 runs. With all, it had none in 4. One run in which a new cell began by failing requests still had a dip of some seconds.
`TestANewCellsFirstFailuresStopNoOtherCell` shows that, and is expected to fail.
