# Replica advice leaves out the time of attempts that overrun (open)

**Found by:** A model, by reading. A fixer, a model too, confirmed it on virtual time.

**How it shows:** One attempt in 20 ran on for 20 times its cost, and gave no answer. The plan kept 8.4 cores busy, and the advice for all demand was 5.

**Cause:** The advice goes by stages' costs, which are learned from finished work alone. Limits and shares add the overruns of unfinished attempts, but `Market.Forecast` clears those, and its queue knows nothing of them.

**Tried:** Nothing. Prices and the queue must count them alike, and [the advice's accuracy](../replica-advice.md) must then be measured again.

**Test:** `TestAdviceCountsTheTimeOfAttemptsThatOverrun` is expected to fail.
