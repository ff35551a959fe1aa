# A job with hundreds of goroutines left baseline unread for a slice of each

**Found by** a tester, which is a model, checking [an earlier fix](bug-more-goroutines-than-cores-never-poll.md).

**How it showed.** A two-core server scored on 220 goroutines, which called `Yield` after each 50 µs. Baseline's p99 was 1.9 times that with no extra work.

**Cause.** Go polls once nothing is runnable, so a poll waits for one slice of every runnable goroutine. They were all runnable at three times:

1. After a poll. They waited on the poller's mutex, which lets everyone through once they have waited 1 ms. No poll could begin meanwhile.
2. After a pause, which ends for all at once.
3. At their start, if they compute before their first `Yield`.

**Fix.** For the first two, the last thing that `Yield` does is to look for a poll or a pause, and it looks again after each wait. A poll's waiters wake one another, until the next poll begins.
Nothing can stop the third. But such a poll now counts as a long slice, so the gate holds back as it does for a handler that does not yield.

With one processor and 220 goroutines of four slices each, a message lay unread for this many slices (the worst in each job, and the median of 21 jobs):

| Each goroutine | Before | After |
|---|---|---|
| Yields first | 201 | 4, as with two goroutines |
| The same, and the job is paused once | 221 | 4 |
| Computes first | 221 | 221, and the share falls |

The tester's script computes first. It gave 1.66 before, and 1.18 and 1.37 after, so it still shows. With a `Yield` first it gave 0.92. The scripts of the two earlier bugs gave 1.01 and 0.91.
Those are single runs on a busy machine that lost up to 15% of its time to a hypervisor. Others were too noisy to count.

**Tests.** `TestAPollDoesNotWaitForASliceOfEachOfHundredsOfGoroutines` and `TestManyGoroutinesThatComputeBeforeTheyYieldCountAsALongSlice` in `gate`.

**Cost.** A gate whose jobs compute first on so many goroutines harvests little, for any plan: 30 enhanced replies against 97, and 222 with a `Yield` first.

**Wrong guesses.** That only the first slices mattered: counting slow polls alone also starved jobs that yield first. That looking again was enough while the waiters shared the poller's lock: under `-race` on a busy core, messages lay for over 300 slices.

**Left.** The jobs that a gate still admits keep their first slices: its share recovers between them, so it admitted 1.5 a second. A wait of under 2 ms is not counted. `TestGoroutinesThatComputeBeforeTheyYieldLeaveNoMessageUnread` is expected to fail.
