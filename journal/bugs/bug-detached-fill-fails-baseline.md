# A plan's detached fill was refused, and failed the baseline that shared it

**Found by:** A tester, which is a model.

**How it showed:** A plan filled a `singleflight` cache on `context.WithoutCancel(ctx)`, as the docs asked, through a connection with `ebbgrpc.Client`. The call was refused, and so every baseline request that had joined the fill failed.

**Cause:** A detached context keeps its values, and so the mark of extra work. The guard refused by the mark alone.

**What is possible:** Nothing tells Ebb who waits for a fill, and baseline may join it at any moment. To refuse the call can fail baseline, and to hold it can hang baseline. So it must be made, whatever the cutoff or a stop says. What can be bounded is the work that starts such calls.

**Fix:** `extra.Trespass`. A call on a baseline connection fails its plan or job, as before, and now ends a job's context too. If the call's context ends with that, it is refused. If it does not, it was detached, and the call is made.

- The plan or job is over from that moment, and its result is never served. Its error names the method.
- Each client and gate lets one start of that plan in 100 do so, after the first five, and fails the rest before they run. So the work that no cap counts is 1% of the plan's starts.
- A stop starts no plan, and `ebb stop --wait` waits for a job's detached unary call.

**Rejected:** Telling a detached context by its nil `Done` or its deadline, since a fill usually adds a timeout of its own. Letting the plan go on, since it could then have all its calls uncapped, and be served.
Refusing while no baseline is in flight, since one may join before the fill returns. A limit on one fill's calls, since a refresher that a plan happened to start serves baseline for good.

**Not the same mistake:** A fill on the plan's own context gets the plan's errors, with or without the guard. `Stage` and `Forward` give extra work's answers, which baseline must not share.

**Tests:** `TestAPlansDetachedFillDoesNotFailTheBaselineThatSharesIt` and `TestAPlanThatKeepsDetachingCallsIsRationed` in the root package; `TestADetachedCallEndsItsJobAndHoldsUpAStop` and `TestJobsThatKeepDetachingCallsAreRationed` in `gate`.

**Cost:** A plan that is the first to miss the cache in over 1% of its starts loses harvest: at 5% it runs a fifth as often. A fill on `context.Background()` avoids that. Each start pays one lookup in a map.
