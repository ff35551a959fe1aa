# A plan whose goroutine called after the first hold was served in part

**Open. The look for a plan's goroutines, described below, was undone**, and is `bench/patches/goroutine-profiles.patch`. A tester, which is a model, gave a sound plan a goroutine that lingers and makes no call. A new front end with 10,000 goroutines then took about 450 profiles in 18 s, served no plan, and shed 64 to 76 requests, where 0.4 shed none. Each run queued its own profiles, and the wait for them was outside the bound on holds. The look had covered only a plan's first run in a process.

**Found by:** Models, in earlier rounds. It was what [an earlier fix](bug-late-call-served-again.md) left.

**How it showed:** A plan left its call to a goroutine, and returned. If the call came over 20 ms later, every reply until then was labeled enhanced.

**Cause:** Ebb knew of a goroutine only once it had called.

**Fix:** Until a plan's first result in a process, its runs have a profiler label, which their goroutines inherit. A result waits while a profile shows such a goroutine in code of the plan's own package. If one is still there after 155 ms, results are withheld for 5 s, in which its call would start the ban. A result whose reply cannot wait is `late`.
Goroutines in other packages do not count, since a library starts some for each new connection.

**Tests:** `TestAPlanThatReturnsBeforeItsGoroutineHasCalledIsNotServed`, `TestGoroutinesThatEndSoonOrAreALibrarysCostAPlanNothing` and `TestAPlanWhoseGoroutineNeverCallsIsDoubtedOnce`.

**Also:** Under `testing/synctest`, instants are negative, so a ban that was never set had not yet ended. Every result was withheld there, and `TestAPlanThatAlwaysReturnsJustBeforeItsCallIsNeverServed` passed for that reason alone. The second test above shows it.

**What failed:** Following the first 8 runs in each client. In 20 s of `ebb lab run steady --work timed` on four overloaded cores, that made 385 looks of up to 22 ms. Two whole runs there had 14,975 and 37,324 `starved` requests and harvests of 0.026 and 0.227, where two of an earlier commit had at most one, and 0.419 and 0.519. A sound plan now costs its process one look (`TestASoundPlanCostsItsProcessOneLook`). Two runs then had no `starved` request, and 0.524 and 0.461. One with no look at all had 369 and 0.081, after the governor cut its plans, so harvest varies widely on those cores. Latency was inconclusive in all of them.

**Cost:** One look takes 0.2 ms with 100 goroutines, 1.4 ms with 1,000 and 19 ms with 10,000, and briefly stops the world: `go test -run xx -bench Offspring ./internal/base/extra`. A sound plan that leaves a goroutine running loses 5 s of results, once in each process.

**What remains:** That cost rules out a look for every reply, so a plan that first does it after its first run is served until the call is seen. A pool's worker has no label, and [no design sees it](bug-what-the-sdk-cannot-see.md): `TestAPlanThatReturnsBeforeAWorkerHasCalledIsNotServed` is expected to fail.
A gate's handlers are not followed. Most make no calls, so their goroutines would only be suspected wrongly, and a gate does not know the package of an HTTP handler.

**Why a cheaper look would not do:** Suppose that Ebb knew for nothing which goroutines a plan had left. One that will write a log line and one that will make a call look alike until they do, and that may be after any wait. The first plan is sound and the second is not, so a rule either serves both or neither. Serving neither is what the undone look did to the tester's sound plan.
