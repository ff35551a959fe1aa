# Work that stopped at Ebb's own error was served in part

**Found by:** A tester, which is a model, at 8d8512fb.

**How it showed:** A handler left its loop when `Yield` failed for its own timeout, and returned success. All 98 such replies were enhanced. So it was with `ebb.Yield` and `Shared.Wait`.

**Cause:** They returned the context's error without noting it.

**Fix:** All three go through `extra.Interrupted`, which fails the plan or job. It is no call, so a goroutine that is still waiting after its plan has returned does not get the plan banned.

**Tests:** `TestAPlanThatIgnoresAnErrorOfEbbsOwnIsNotServed` in the root package, and `TestAHandlerThatStopsAtYieldsErrorFailsItsJob` in gate.

**Cost:** Work that cancels its own goroutines while they yield, such as a race between two searches, fails.
