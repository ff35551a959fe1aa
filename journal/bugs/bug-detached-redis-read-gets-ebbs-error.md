# A detached Redis read got Ebb's error, though it had its answer

**Found by:** A model, reading [the fix for Rings](bug-ring-serves-plans-without-a-shard.md), and another that wrote the test.

**How it showed:** A plan starts a read that baseline shares, such as a cache's fill, on a detached context. It got `context canceled` while the two Rings differed, and Ebb's own error if they came to differ during the read. It also got `context canceled` when a hook had retried, or answered from a fallback. Every request that shared the read got the same.

**Cause:** Two. Whenever a read failed its plan with no error of its own, the caller was given one, even a caller that outlives the plan. And the Rings were compared again only after the read, when nothing showed which shard had answered.

**Fix:** A read that was made on a context that outlives the plan's failure keeps its answer, as in `ebbhttp`. The Rings are also compared as a command reaches its shard, at each try and before it is sent. If they differ there, a detached command goes to baseline's Ring. The plan fails in every case in which it did.

**Not done:** Sending the read again on baseline's Ring after the last comparison. That would run a write twice.

**Wrong guess:** That a read was already safe while the Rings differed from the start. Its test read the value and not the error.

**Tests:** `TestADetachedReadIsAnsweredWhileTheRingsComeToDiffer`, whose nine cases all failed, and `TestAHookThatHidesAnErrorFailsThePlanAndStillAnswersDetachedWork`.

**Cost:** Six hashes for each argument of a plan's command on a Ring, where there were four. It was not timed.
