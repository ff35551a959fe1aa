# Holds on one route made a pool reconnect for ever, and a quicker route paid

- **Found by:** a tester, which is a model, while checking the tests that [an earlier fix](bug-grown-pool-keeps-workers.md) had removed.
- **How it showed:** One pool called a route with a plan and one of 8 ms without. It dialled 16 to 45 times a second, against 0.2, and the quick route's p99 was 1.9 times its own.
- **Cause:** The reconnects that holds caused counted as new connections, which made the next holds close theirs. And a slow reconnect was excused by the last hold on any route.
- **Fix:**
  - Only a recent hold on the same route excuses a reconnect.
  - A reconnect adds no connection, up to the number that callers have kept through 3 s with no new one.
  - A front that starts under load never sees that number. So plans pause for 3 s after 9 s of closes, then after 36 s, and so on up to 10 minutes.
- **Result:** The case's p99 was 0.96 times its own, with under one dial a second. The four earlier cases of holds still pass (one run each, side by side on three cores).
- **Tried first:** Ending a pause at a connection that replaces none. The count of those that are owed runs short while a pool first fills, so pauses ended at once. A connection that ends young shows the same, and surely.
- **Rejected, by reasoning:** Not counting any reconnect, which lets a pool grow to what its holds need. Taking the most calls in progress at once for the pool's size, which calls that wait for a worker inflate.
  No simpler rule was found that keeps all five cases: a fixed pool and one that grows on demand look the same while holds go on.
- **Tests:** `TestOneRoutesCutoffExcusesNoWaitOnAnother`, `TestAPoolOfASteadySizeIsSoonLeftAlone`, `TestAReconnectClosesNoHold`, `TestHoldsTakeNoMoreConnectionsThanCallersWould`, `TestAPoolThatHasIdledOutIsNotGrownAgain`
  and `TestACallerThatKeepsItsConnectionComesToBeLeftIt` in `internal/client/front`.
- **Cost:** A pool that grows on demand has two such pauses in its first minute, and loses under 2% of its plans over 20 minutes (the tests' model). A route whose p99 a dial exceeds now rations the holds of all routes: in the case, 726 of 2,245 answers were enhanced.
  One more connection each second still makes every hold close its own.
