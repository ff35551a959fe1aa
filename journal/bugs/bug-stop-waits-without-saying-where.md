# A hung call held up `ebb stop --wait`, which did not say where

**Found by:** A tester, which is a model.

**How it showed:** A backend never ended a call. Its proxy kept the slot, and each `ebb stop --wait` ran out of time with "1 of 12 gates still run extra work".

**Judgement:** The wait is the truth. The backend may still be at work, and [hanging up](bug-hung-extra-calls-take-every-worker.md) neither stops it nor shows that it has stopped. The bug was that the operator could not find the call.

**Fix:** The leader names the first five gates that say they still run a call, by address and pool, and the command says to restart the server or the backend. The proxy's warning names its backend. A restart closes the connection, which frees the slot.

**Test:** `TestStopIsNotConfirmedWhileAHandlerRuns` in `cmd/ebb`.

**Cost:** A new field in `Confirmation`, which older programs ignore. The leader reads its list of gates for each answer while a stop waits.
